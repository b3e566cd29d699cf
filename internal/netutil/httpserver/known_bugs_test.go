package httpserver

import (
	"fmt"
	"net/netip"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestForwardedAddressTakesCloudFrontsIPv6Form(t *testing.T) {
	checkAddress := func(host string) error {
		if address := (TrustedProxies{}).GetForwardedAddress([]string{host + ":46532"}); address != netip.MustParseAddr(host) {
			return fmt.Errorf("the address is %v, expected %s", address, host)
		}
		return nil
	}
	if err := checkAddress("198.51.100.10"); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "legal-server-settings-fail", func() error { return checkAddress("2001:db8:85a3:0:0:8a2e:370:7334") })
}
