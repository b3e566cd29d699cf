package direct

import (
	"errors"
	"net"
	"sync"
	"testing"

	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/filelimit"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestDirectConnectionsLeaveDescriptorsToTheTunnel(t *testing.T) {
	const limit, expectedFreeCount = 120, 30
	router, destination := newTestRouter(t, "127.0.0.1"), udp.FromAddrPort(listenLoopback(t).Addr().(*net.TCPAddr).AddrPort())
	var runner sync.WaitGroup
	runner.Go(func() { router.Run(t.Context()) })
	t.Cleanup(runner.Wait)
	filelimit.Lower(t, limit)
	openCount := 0
	for range limit {
		stream, err := router.Dial(t.Context(), destination)
		if refusal, isRefusal := errors.AsType[*session.OpenError](err); !isRefusal || refusal.Code != session.CodeLimit {
			require.NoError(t, err)
			defer stream.Reset(session.CodeAborted)
			openCount++
		}
	}
	if freeCount := filelimit.CountFree(); openCount == 0 || freeCount < expectedFreeCount {
		t.Errorf("%d connections left %d descriptors, expected at least %d", openCount, freeCount, expectedFreeCount)
	}
}
