package discovery

import (
	"net/netip"
	"testing"
)

func TestAlternateAddressIsInTheScopeOfItsServer(t *testing.T) {
	server := netip.MustParseAddrPort("198.18.0.1:3478")
	for other, expected := range map[string]bool{"198.18.0.2:3479": true, "10.0.0.1:3479": false, "100.64.0.1:3479": false, "127.0.0.1:3479": false} {
		if actual := hasAlternate(binding{server: server, other: netip.MustParseAddrPort(other)}); actual != expected {
			t.Errorf("OTHER-ADDRESS %s: hasAlternate is %t, expected %t", other, actual, expected)
		}
	}
}
