package bridge

import (
	"io"
	"net"
	"testing"

	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// queuedListener returns connections that were accepted earlier.
type queuedListener struct {
	net.Listener
	conns chan net.Conn
}

func (l queuedListener) Accept() (net.Conn, error) { return <-l.conns, nil }

func TestConnectionThatItsRelayHasClosedGetsNoHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connectPair := func() (dialed, accepted net.Conn) {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted, err = listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		return dialed, accepted
	}
	cancelled, closed := connectPair()
	require.NoError(t, cancelled.Close())
	_, err = io.ReadAll(closed)
	require.NoError(t, err)
	_, open := connectPair()
	queued := queuedListener{conns: make(chan net.Conn, 2)}
	queued.conns <- closed
	queued.conns <- open

	loop, err := eventloop.New()
	require.NoError(t, err)
	defer loop.Close()
	gated := &gatedListener{Listener: queued, node: &node{nodeState: &nodeState{loop: loop, isStarved: overload.IsStarved}}}
	if conn, err := gated.Accept(); err != nil || conn != open {
		t.Errorf("Accept returned the connection from %v and the error %v, expected the one from %v", conn.RemoteAddr(), err, open.RemoteAddr())
	}
}
