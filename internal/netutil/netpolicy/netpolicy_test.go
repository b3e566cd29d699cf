package netpolicy

import (
	"net/netip"
	"testing"
)

func TestIsPublic(t *testing.T) {
	for expected, addresses := range map[bool][]string{
		true: {"198.18.0.1", "203.0.113.9", "2001:db8::1", "::ffff:203.0.113.9", "64:ff9b::cb00:7109"},
		false: {
			"0.0.0.0", "0.1.2.3", "127.0.0.1", "10.0.0.1", "172.16.0.1", "192.168.1.1", "169.254.0.1", "100.64.0.1", "224.0.0.1",
			"255.255.255.255", "240.0.0.1", "::", "::1", "fe80::1%eth0", "fd00::1", "fec0::1", "ff02::1", "::ffff:10.0.0.1",
			"::10.0.0.1", "64:ff9b::7f00:1", "2002:c0a8:101::1", "2001::1",
		},
	} {
		for _, address := range addresses {
			if actual := IsPublic(netip.MustParseAddr(address)); actual != expected {
				t.Errorf("IsPublic(%s) = %v, expected %v", address, actual, expected)
			}
		}
	}
	if IsPublic(netip.Addr{}) {
		t.Error("the zero address is public")
	}
}

func TestGetPrefix(t *testing.T) {
	for address, expected := range map[string]string{
		"203.0.113.9": "203.0.113.0/24", "::ffff:203.0.113.9": "203.0.113.0/24", "2001:db8:1:2::3": "2001:db8:1::/48",
	} {
		if actual := GetPrefix(netip.MustParseAddr(address)).String(); actual != expected {
			t.Errorf("GetPrefix(%s) = %s, expected %s", address, actual, expected)
		}
	}
}
