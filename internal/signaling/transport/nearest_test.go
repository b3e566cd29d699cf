package transport

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestRelayMovesToItsNearestFrontWithoutLosingAHeldPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		distant, nearest := network.addFront("a.front.example", "h2"), network.addFront("b.front.example", "h2")
		distant.setHandler(delayEcho(20 * time.Second))
		transport, results := network.newTransport(NewRelay, ""), make(chan error)
		go func() { results <- postNonce(t.Context(), transport) }()
		time.Sleep(time.Second)
		post, closeConnection := transport.dialForMeasurement(network.directory.Fronts[1])
		require.NoError(t, post(t.Context(), network.directory.Fronts[1], []byte("measurement"), func([]byte) error { return nil }))
		closeConnection()
		transport.moveToFront(network.directory.Fronts[1])
		require.NoError(t, <-results)
		for range 2 {
			require.NoError(t, postNonce(t.Context(), transport))
		}
		synctest.Wait()
		if distant.requestCount.Load() != 1 || nearest.requestCount.Load() != 3 || transport.countConnections() != 1 {
			t.Errorf("the fronts got %d and %d requests, and %d connections are open; expected 1, 3 and 1", distant.requestCount.Load(), nearest.requestCount.Load(), transport.countConnections())
		}
	})
}

func TestClientsStartAtTheFirstFrontOfEachRegion(t *testing.T) {
	for _, test := range []struct {
		regions  []uint8
		expected []string
	}{{[]uint8{0, 0, 0, 0}, []string{"a.example"}}, {[]uint8{1, 2, 2, 3}, []string{"a.example", "b.example", "d.example"}}} {
		synctest.Test(t, func(t *testing.T) {
			network, firstFronts := newTestNetwork(t, time.Now()), map[string]bool{}
			for index, region := range test.regions {
				network.addFront(string(rune('a'+index))+".example", "h2")
				network.directory.Fronts[index].RegionNumber = region
			}
			for range 100 {
				firstFronts[network.newTransport(NewClient, "").CurrentFront()] = true
			}
			if actual := slices.Sorted(maps.Keys(firstFronts)); !slices.Equal(actual, test.expected) {
				t.Errorf("with regions %v, clients start at %v, expected %v", test.regions, actual, test.expected)
			}
		})
	}
}

func TestHeldStandbyAvoidsTheOwnersRegionWhileAnotherFrontWorks(t *testing.T) {
	for _, isDistantBlocked := range []bool{false, true} {
		runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, near, distant *testFront) {
			_ = requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil).Close()
			current := transport.store.Current()
			current.Fronts[0].RegionNumber, current.Fronts[1].RegionNumber = 1, 2
			current.Bridges = []directory.Endpoint{{Name: "bridge-1", RegionNumber: 1}}
			if isDistantBlocked {
				distant.dialDelay.Store(int64(time.Minute))
			}
			require.NoError(t, echoDatagram(transport.OpenStandby(t.Context(), standby.Request{Owner: "bridge-1", HasRelay: func() bool { return true }})))
			if usesDistant := distant.requestCount.Load() > 0; usesDistant == isDistantBlocked || usesDistant != (transport.GetStandbyRegion() == 2) {
				t.Errorf("with isDistantBlocked %v, the near front got %d requests and the distant one %d", isDistantBlocked, near.requestCount.Load(), distant.requestCount.Load())
			}
		})
	}
}
