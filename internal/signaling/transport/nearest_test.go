package transport

import (
	"testing"
	"testing/synctest"
	"time"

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
