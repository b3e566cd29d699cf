package direct

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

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

func TestLookupsLeaveDescriptorsToTheTunnel(t *testing.T) {
	const limit, expectedFreeCount = 120, 30
	silentServer := listenUDP(t)
	resolve := newResolveFunc(&net.Resolver{Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", silentServer.LocalAddr().String())
	}})
	filelimit.Lower(t, limit)
	var lookups sync.WaitGroup
	t.Cleanup(lookups.Wait)
	for range limit {
		hasEnded := make(chan struct{})
		lookups.Go(func() {
			defer close(hasEnded)
			resolve(t.Context(), "silent.example", dns.TypeA)
		})
		// Each lookup either fails or sends its query before the next starts.
		require.WaitUntil(t, time.Minute, "the lookup has a socket or has failed", func() bool {
			_ = silentServer.SetReadDeadline(time.Now().Add(time.Millisecond))
			_, _, err := silentServer.ReadFrom(make([]byte, 512))
			select {
			case <-hasEnded:
				return true
			default:
				return err == nil
			}
		})
	}
	if freeCount := filelimit.CountFree(); freeCount < expectedFreeCount {
		t.Errorf("the lookups left %d descriptors, expected at least %d", freeCount, expectedFreeCount)
	}
}
