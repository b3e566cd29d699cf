package standbyserver

import (
	"net/netip"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

func TestSourceHashIsEqualOnlyForOnePrefixDayAndKey(t *testing.T) {
	key, address, now := &sourceKey{1}, netip.MustParseAddr("198.51.100.1"), time.Now()
	hash := key.hashSource(address, now)
	if key.hashSource(address.Next(), now) != hash || key.hashSource(netip.MustParseAddr("10.0.0.1"), now) != (standby.SourceHash{}) {
		t.Error("expected one hash for a prefix, and zero for a private address")
	}
	for name, other := range map[string]standby.SourceHash{
		"prefix": key.hashSource(netip.MustParseAddr("198.51.101.1"), now), "day": key.hashSource(address, now.Add(24*time.Hour)), "key": (&sourceKey{2}).hashSource(address, now),
	} {
		if other == hash {
			t.Errorf("another %s gives the same hash", name)
		}
	}
}
