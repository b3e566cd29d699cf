package stunsocket_test

import (
	"net/netip"
	"testing"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

// Each row is a record of ipv4only.arpa, and 192.0.2.33 in its prefix as RFC 6052, section 2.4 has it.
func TestNAT64PrefixOfEveryLength(t *testing.T) {
	ipv4, native := netip.MustParseAddr("192.0.2.33"), netip.MustParseAddr("2001:db8:122:344::1:2")
	for record, embedded := range map[string]string{
		"2001:db8:c000:aa::":           "2001:db8:c000:221::",
		"2001:db8:1c0:0:ab::":          "2001:db8:1c0:2:21::",
		"2001:db8:122:c000:0:aa00::":   "2001:db8:122:c000:2:2100::",
		"2001:db8:122:3c0:0:aa::":      "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344:c0:0:aa00:0": "2001:db8:122:344:c0:2:2100:0",
		"64:ff9b::192.0.0.171":         "64:ff9b::192.0.2.33",
	} {
		prefix, isFound := stunsocket.FindNAT64Prefix(netip.MustParseAddr(record))
		expected := netip.MustParseAddr(embedded)
		if !isFound || prefix.Embed(ipv4) != expected || prefix.Extract(expected) != ipv4 {
			t.Errorf("record %s: found %v, embedded %v, extracted %v; expected %v", record, isFound, prefix.Embed(ipv4), prefix.Extract(expected), expected)
		}
		if prefix.Embed(native) != native || prefix.Extract(native) != native || prefix.Extract(ipv4) != ipv4 {
			t.Errorf("record %s: an address outside the prefix was changed", record)
		}
	}
}

func TestForgedRecordGivesNoNAT64Prefix(t *testing.T) {
	for _, record := range []string{"192.0.0.170", "::ffff:192.0.0.170", "2001:db8::1", "ff02::192.0.0.170", "fe80::192.0.0.170"} {
		if _, isFound := stunsocket.FindNAT64Prefix(netip.MustParseAddr(record)); isFound {
			t.Errorf("record %s gave a prefix", record)
		}
	}
}
