package resolver

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestConcurrentQueriesOverTCPFitTheConnectionsOfAStockUnbound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// queryCount is the parallelism of a transfer, and maxConnectionCount is Unbound's incoming-num-tcp.
		const queryCount, maxConnectionCount = 32, 10
		var connectionCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		client, err := New(Config{
			Lifetime: ctx, Store: directory.NewStore(&directory.Link{Bootstrap: &directory.Directory{}}, nil, nil),
			DialFallback: func(context.Context, string, string) (net.Conn, error) {
				connectionCount.Add(1)
				clientEnd, serverEnd := net.Pipe()
				go func() { _, _ = io.Copy(io.Discard, serverEnd) }() // The gateway holds a fetch until it has the reply.
				context.AfterFunc(ctx, func() { _ = serverEnd.Close() })
				return clientEnd, nil
			},
		}).OpenClient(ctx, NameServer{Source: SourcePublicTCP, Address: "192.0.2.53:53"})
		require.NoError(t, err)
		var lookups sync.WaitGroup
		for index := range queryCount {
			lookups.Go(func() { _, _ = client.LookupText(ctx, fmt.Sprintf("%d.gateway.example.", index)) })
		}
		time.Sleep(100 * time.Millisecond)
		count := connectionCount.Load()
		cancel()
		lookups.Wait()
		client.Close()
		knownbug.ExpectFailure(t, "dns-over-tcp-opens-a-connection-per-query", func() error {
			if count > maxConnectionCount {
				return fmt.Errorf("%d queries opened %d connections, expected at most %d", queryCount, count, maxConnectionCount)
			}
			return nil
		})
	})
}
