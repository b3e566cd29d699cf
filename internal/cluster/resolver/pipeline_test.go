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

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/cluster/directory"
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
		if count > maxConnectionCount {
			t.Errorf("%d queries opened %d connections, expected at most %d", queryCount, count, maxConnectionCount)
		}
	})
}

// serveNames answers up to answerLimit queries with their own names, each after the milliseconds in its first label.
func serveNames(socket net.Conn, answerLimit int) {
	conn := &dns.Conn{Conn: socket}
	var answerCount atomic.Int64
	for query, err := conn.ReadMsg(); err == nil; query, err = conn.ReadMsg() {
		name, delay := query.Question[0].Name, 0
		_, _ = fmt.Sscanf(name, "%d.", &delay)
		time.AfterFunc(time.Duration(delay)*time.Millisecond, func() {
			response := new(dns.Msg).SetReply(query)
			response.Answer = []dns.RR{&dns.TXT{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeTXT, Class: dns.ClassINET}, Txt: []string{name}}}
			if _ = conn.WriteMsg(response); answerCount.Add(1) == int64(answerLimit) {
				_ = socket.Close()
			}
		})
	}
}

func TestPipelinedQueriesGetTheirOwnResponses(t *testing.T) {
	const queryCount = 32
	for _, answerLimit := range []int{1, queryCount} {
		synctest.Test(t, func(t *testing.T) {
			var openCount atomic.Int64
			client, err := New(Config{Lifetime: t.Context(), DialFallback: func(context.Context, string, string) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				openCount.Add(1)
				go func() {
					defer openCount.Add(-1)
					serveNames(serverEnd, answerLimit)
				}()
				return clientEnd, nil
			}}).OpenClient(t.Context(), NameServer{Source: SourcePublicTCP, Address: "192.0.2.53:53"})
			require.NoError(t, err)
			var lookups sync.WaitGroup
			for index := range queryCount {
				lookups.Go(func() {
					name := fmt.Sprintf("%d.gateway.example.", 100-index)
					if texts, err := client.LookupText(t.Context(), name); err != nil || len(texts) != 1 || texts[0] != name {
						t.Errorf("with %d answers on each connection, %s has texts %q and error %v", answerLimit, name, texts, err)
					}
				})
			}
			lookups.Wait()
			if time.Sleep(2 * pipelineIdleTimeout); openCount.Load() > 0 {
				t.Errorf("%d idle connections are still open", openCount.Load())
			}
		})
	}
}

func TestCancelledQueriesDoNotDelayTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := New(Config{Lifetime: t.Context(), DialFallback: func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			go serveNames(serverEnd, 0)
			return clientEnd, nil
		}}).OpenClient(t.Context(), NameServer{Source: SourcePublicTCP, Address: "192.0.2.53:53"})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		for range 2 * maxPendingQueries {
			go func() { _, _ = client.LookupText(ctx, "4000.gateway.example.") }()
		}
		synctest.Wait()
		cancel()
		startTime := time.Now()
		if _, err := client.LookupText(t.Context(), "100.gateway.example."); err != nil || time.Since(startTime) != 100*time.Millisecond {
			t.Errorf("the lookup ended after %v with %v, expected an answer after 100 ms", time.Since(startTime), err)
		}
		time.Sleep(time.Minute) // The server's timers expire.
	})
}

func TestQueriesLeaveAConnectionThatFallsSilent(t *testing.T) {
	for name, answerCount := range map[string]int{"before its first response": 0, "after a response": 1} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount atomic.Int64
			client, err := New(Config{Lifetime: t.Context(), DialFallback: func(context.Context, string, string) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				if dialCount.Add(1) == 1 {
					serverEnd = &frozenConn{Conn: serverEnd, remainingWriteCount: answerCount}
				}
				go serveNames(serverEnd, 0)
				return clientEnd, nil
			}}).OpenClient(t.Context(), NameServer{Source: SourcePublicTCP, Address: "192.0.2.53:53"})
			require.NoError(t, err)
			for index := range 2 {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				_, err = client.LookupText(ctx, "100.gateway.example.")
				cancel()
				if synctest.Wait(); index == 1 && err != nil {
					t.Errorf("the connection fell silent %s, and the second lookup failed with %v after %d dials", name, err, dialCount.Load())
				}
			}
			time.Sleep(time.Minute) // The server's timers expire.
		})
	}
}

// frozenConn discards all writes after remainingWriteCount. It takes one write at a time.
type frozenConn struct {
	net.Conn
	remainingWriteCount int
}

func (c *frozenConn) Write(data []byte) (int, error) {
	if c.remainingWriteCount--; c.remainingWriteCount < 0 {
		return len(data), nil
	}
	return c.Conn.Write(data)
}
