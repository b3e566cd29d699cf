package tunnel

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestSpoolOfferFollowsTheOwnersRequests(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		expectOffer := func(freeMiB uint32) {
			n.t.Helper()
			time.Sleep(time.Second)
			if offer := n.bridges[0].spoolOffer.Load(); offer != (control.SpoolOffer{FreeMiB: freeMiB}) {
				n.t.Fatalf("the last offer is %v, expected %d MiB", offer, freeMiB)
			}
		}
		n.manager.config.Pool.AddSpoolBytes(8 << 20)
		stream := n.openStream("bridge-1", 10*roundTrip)
		expectOffer(8)
		require.NoError(n.t, n.bridges[0].lastSession.Load().SendControl(control.Marshal(control.SpoolRequest{Stream: stream.GetID(), Size: 3 << 20})))
		expectOffer(5)
		require.NoError(n.t, stream.Close())
		time.Sleep(time.Second)
		n.openStream("bridge-1", 10*roundTrip)
		expectOffer(8)
	})
}
