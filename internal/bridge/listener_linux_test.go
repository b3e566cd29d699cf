package bridge

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// queuedListener returns connections that were accepted earlier.
type queuedListener struct {
	net.Listener
	conns chan net.Conn
}

func (l queuedListener) Accept() (net.Conn, error) { return <-l.conns, nil }

// newIdleGatedListener returns the listener of a node that is not short of CPU, and whose loop runs no task.
func newIdleGatedListener(conns ...net.Conn) *gatedListener {
	queued := queuedListener{conns: make(chan net.Conn, len(conns))}
	for _, conn := range conns {
		queued.conns <- conn
	}
	n := &node{nodeState: &nodeState{loop: new(eventloop.Loop), isStarved: overload.IsStarved}, owner: new(sessionOwner)}
	n.metrics = &nodeMetrics{refusals: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total"}, []string{"reason"})}
	return &gatedListener{Listener: queued, node: n}
}

func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

// requireSkipped checks that a listener passes over skipped, and takes a new connection behind it.
func requireSkipped(t *testing.T, skipped net.Conn) {
	_, open := connectPair(t)
	if conn, err := newIdleGatedListener(skipped, open).Accept(); err != nil || conn != open {
		t.Errorf("Accept returned the connection from %v and the error %v, expected the one from %v", conn.RemoteAddr(), err, open.RemoteAddr())
	}
}

func TestConnectionThatItsRelayHasClosedGetsNoHandshake(t *testing.T) {
	cancelled, closed := connectPair(t)
	require.NoError(t, cancelled.Close())
	_, err := io.ReadAll(closed)
	require.NoError(t, err)
	requireSkipped(t, closed)
}

func TestStaleConnectionGetsNoHandshakeWhileInputIsTimely(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	_, stale := connectPair(t)
	time.Sleep(maxGateWait + 100*time.Millisecond)
	requireSkipped(t, stale)
}

func TestOnlyConnectionsBeyondTheGatesAllowanceWaitForTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, minPromptCount = 1000, 10
		conn, _ := net.Pipe()
		gated, startTime := newIdleGatedListener(slices.Repeat([]net.Conn{conn}, connectionCount)...), time.Now()
		for index := range connectionCount {
			_, err := gated.Accept()
			require.NoError(t, err)
			if index < minPromptCount && time.Since(startTime) > 0 {
				t.Fatalf("connection %d waited for the loop", index)
			}
		}
		if time.Since(startTime) == 0 {
			t.Errorf("none of %d connections waited for the loop", connectionCount)
		}
	})
}
