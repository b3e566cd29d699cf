package runner

import (
	"net/netip"
	"testing"
	"time"
)

func TestRelayOfAnIdleClientKeepsItsShareBetweenProbes(t *testing.T) {
	relay, formerRelay, stunServer := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
	isRelay := func(address netip.Addr) bool { return address != stunServer }
	for silence, isActive := range map[time.Duration]bool{0: true, 9 * time.Second: true, 12 * time.Second: true, 20 * time.Second: false} {
		meter, now := newPeerMeter(), time.Now()
		meter.counts[relay] = decayingCount{200, now.Add(-silence)}
		meter.counts[formerRelay] = decayingCount{200, now.Add(-silence - 5*time.Second)}
		meter.counts[stunServer] = decayingCount{200, now}
		if share := meter.getLastShare([]netip.Addr{relay}, isRelay); (share > 0.9) != isActive {
			t.Errorf("after a silence of %v the relay has share %v, expected it to be active: %v", silence, share, isActive)
		}
		if share := meter.getLastShare([]netip.Addr{formerRelay}, isRelay); share > 0.01 {
			t.Errorf("after a silence of %v the former relay has share %v, expected at most 0.01", silence, share)
		}
	}
}
