package bridge

import (
	"errors"
	"testing"

	"pathfrost.org/pathfrost/internal/testutil/require"
	"pathfrost.org/pathfrost/internal/transport/session"
)

func TestLargestSessionIsEvictedAndOthersContinue(t *testing.T) {
	const budgetBytes = 2 << 20
	c := newCluster(t, 1)
	c.bufferLimit = budgetBytes
	c.startNode("bridge-1")
	small, large := c.newClient(), c.newClient()
	small.addPath("bridge-1")
	large.addPath("bridge-1")
	stream := small.openStream()

	// Data waits in the session while its stream dials. The total stays below three
	// quarters of the budget, where resets of single streams could end the shortage first.
	payload := make([]byte, session.InitialWindow/2)
	for range budgetBytes / 16 * 11 / session.InitialWindow {
		upload, err := large.StartStream(unansweredName + ":80")
		if err != nil {
			break // The session has already been evicted.
		}
		_, _ = upload.Write(payload)
		_, _ = upload.Write(payload[session.MaxDestinationLength:])
	}
	require.WaitUntil(t, waitTimeout, "the largest session is evicted", func() bool { return errors.Is(large.Err(), session.ErrPeerClosed) })
	startEcho(t, stream, 16<<10)()
	startEcho(t, small.openStream(), 16<<10)()
}
