package standbyserver

import (
	"net/netip"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

func TestNewSessionPrefersABridgeInTheRegionOfItsRelays(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		for range 10 {
			f.openClient(standby.Request{})
		}
		f.openClient(standby.Request{AvoidedBridges: []string{"b"}})
		time.Sleep(time.Second)
		if nearCount, otherCount := len(f.bridgeB.channels), len(f.bridgeA.channels); nearCount != 10 || otherCount != 1 {
			t.Errorf("%d sessions are in the region and %d outside, expected 10 and the one that avoids its bridge", nearCount, otherCount)
		}
	}, func(options *Options, _ *testFront) {
		options.GetClientRegion = func(netip.Addr) string { return "east" }
	})
}
