package httpserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// sendRequest returns once the response's header has arrived on the cleartext conn.
func sendRequest(t *testing.T, conn net.Conn, isHTTP2 bool, path string) {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	transport.Protocols.SetHTTP1(!isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	response, err := (&http.Client{Transport: transport}).Get("http://site.example" + path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
}

func TestConnectionsThatEndDuringARequestAreFreed(t *testing.T) {
	const connectionCount = 100
	var freedCount atomic.Int64
	server := startServer(t, Options{PlainListen: "127.0.0.1:0", MemoryBudget: 1 << 30}, func(writer http.ResponseWriter, request *http.Request) {
		runtime.AddCleanup(request.Context().Value(connKey{}).(*budgetConn).account, func(count *atomic.Int64) { count.Add(1) }, &freedCount)
		echoAndHold(writer, request)
	}, slog.New(slog.DiscardHandler))
	for range connectionCount {
		conn, err := net.Dial("tcp", server.PlainAddr().String())
		require.NoError(t, err)
		sendRequest(t, conn, true, "/hold")
		require.NoError(t, conn.Close())
	}
	// The runtime removes stopped timers lazily, and each of them refers to its connection.
	require.WaitUntil(t, time.Minute, "most closed connections are freed", func() bool {
		runtime.GC()
		return freedCount.Load() > connectionCount/2
	})
}

// pipeListener returns one in-memory connection.
type pipeListener struct {
	accepted chan net.Conn
	closing  sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if conn := <-l.accepted; conn != nil {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closing.Do(func() { close(l.accepted) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// startPipeServer returns the client's end of the server's only connection, for a test on a virtual clock.
func startPipeServer(t *testing.T, options Options, handler http.HandlerFunc) (*Server, net.Conn) {
	conn, accepted := net.Pipe()
	listener := &pipeListener{accepted: make(chan net.Conn, 1)}
	listener.accepted <- accepted
	options.PlainListen, options.MemoryBudget = "127.0.0.1:0", 1<<30
	options.OpenListener = func(string, string) (net.Listener, error) { return listener, nil }
	return startServer(t, options, handler, slog.New(slog.DiscardHandler)), conn
}

func TestIdleTimeoutStartsAfterTheLastRequest(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint(isHTTP2), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server, conn := startPipeServer(t, Options{}, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Minute) })
				isClosed := func() bool { return server.budget.GetUsage().UsedBytes == 0 }
				sendRequest(t, conn, isHTTP2, "/")
				time.Sleep(idleTimeout - time.Second)
				wasClosedEarly := isClosed()
				time.Sleep(2 * time.Second)
				synctest.Wait()
				if wasClosedEarly || !isClosed() {
					t.Errorf("closed before idleTimeout: %v, after it: %v; expected false and true", wasClosedEarly, isClosed())
				}
			})
		})
	}
}
