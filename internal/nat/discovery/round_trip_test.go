package discovery_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// A failed gathering starts a classification, whose retransmission 7.75 s later gets a response.
// The second outage drops the request that would correct the round trip.
func TestOutageDuringTheSecondMeasurementDoesNotExtendGatherings(t *testing.T) {
	const (
		expectedTimeout   = 2 * time.Second
		firstOutageEnd    = expectedTimeout + 5*time.Second
		secondOutageStart = expectedTimeout + 7750*time.Millisecond + roundTrip*5/4
	)
	synctest.Test(t, func(t *testing.T) {
		internet := nattest.New(t, roundTrip)
		discoverer := newDiscoverer(internet.AddHost(nat.PortRestricted), "", internet.AddProbe(true).ListSTUNServers(), internet.AddProbe(false).ListSTUNServers())
		internet.Start()
		go discoverer.Run(t.Context(), discovery.Callbacks{})
		time.Sleep(10 * time.Second)
		outageStartTime := time.Now()
		internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool {
			elapsed := time.Since(outageStartTime)
			return elapsed >= firstOutageEnd && elapsed < secondOutageStart
		})
		checkGather(t, discoverer, false, expectedTimeout)
		time.Sleep(30 * time.Second)
		socket, err := discoverer.OpenSocket()
		require.NoError(t, err)
		defer socket.Close()
		startTime := time.Now()
		discoverer.Gather(t.Context(), socket)
		if duration := time.Since(startTime); duration > expectedTimeout {
			t.Errorf("a gathering took %v on a link with a round trip of %v, expected at most %v", duration, roundTrip, expectedTimeout)
		}
	})
}
