package bridge

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// queuedListener returns connections that were accepted earlier.
type queuedListener struct {
	net.Listener
	conns chan net.Conn
}

func (l queuedListener) Accept() (net.Conn, error) { return <-l.conns, nil }

// newIdleGatedListener returns the listener of a node whose loop has no task.
func newIdleGatedListener(t *testing.T, conns ...net.Conn) *gatedListener {
	queued := queuedListener{conns: make(chan net.Conn, len(conns))}
	for _, conn := range conns {
		queued.conns <- conn
	}
	n := &node{nodeState: &nodeState{ctx: t.Context(), loop: startLoop(t), capacity: newCapacity(1000, 1<<30)}, owner: new(sessionOwner)}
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
	if conn, err := newIdleGatedListener(t, skipped, open).Accept(); err != nil || conn != open {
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

func TestStaleConnectionStaysOpenOnlyIfOthersWereAccepted(t *testing.T) {
	fulltier.Require(t)
	_, afterPause := connectPair(t)
	_, inOverload := connectPair(t)
	time.Sleep(maxGateWait + 100*time.Millisecond)
	fresh, _ := net.Pipe()
	gated := newIdleGatedListener(t, afterPause, fresh, inOverload, fresh)
	for expectedCount := range int64(2) {
		_, err := gated.Accept()
		require.NoError(t, err)
		if count := gated.refusedCount.Load(); count != expectedCount {
			t.Errorf("%d refused connections are open, expected %d", count, expectedCount)
		}
	}
}

func TestConnectionWaitsForItsShareOfABusyLoop(t *testing.T) {
	const connectionCount = 50
	conn, _ := net.Pipe()
	gated := newIdleGatedListener(t, slices.Repeat([]net.Conn{conn}, connectionCount)...)
	requireLimitedShare(t, gated.node.loop, connectionCount*connectionCost, func() {
		for range connectionCount {
			_, err := gated.Accept()
			require.NoError(t, err)
		}
	})
}

func TestEachDisconnectedSessionMakesOneConnectionCheaperInEachInterval(t *testing.T) {
	for _, disconnectedCount := range []int64{0, 1, 60} {
		gated, cheapCount := newIdleGatedListener(t), int64(0)
		gated.node.owner.disconnectedCount.Store(disconnectedCount)
		for elapsed := time.Duration(0); elapsed <= 3*resumeInterval; elapsed += time.Millisecond {
			if gated.chargeConnection(time.Unix(0, 0).Add(elapsed)) < connectionCost {
				cheapCount++
			}
		}
		// The first interval's allowance is there at the start.
		if cheapCount != 4*disconnectedCount {
			t.Errorf("%d connections were cheaper beside %d disconnected sessions, expected %d", cheapCount, disconnectedCount, 4*disconnectedCount)
		}
	}
}

func TestStandingQueueOfConnectionsIsKeptShort(t *testing.T) {
	gated, now := newIdleGatedListener(t), time.Unix(0, 0)
	for index, step := range []struct {
		elapsed, delay time.Duration
		isRefused      bool
	}{
		{0, 3 * time.Second, false}, {0, maxGateWait, true}, {0, minGateWait / 2, false},
		{3 * time.Second, minGateWait, true}, {3 * time.Second, minGateWait, true}, {maxGateWait, 3 * time.Second, false},
	} {
		if now = now.Add(step.elapsed); gated.refusesConnection(now, step.delay) != step.isRefused {
			t.Errorf("step %d: refusesConnection is %t for a delay of %v", index, !step.isRefused, step.delay)
		}
	}
}

func TestRefusedConnectionStaysOpenWhileDescriptorsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gated := &gatedListener{node: &node{nodeState: &nodeState{capacity: newCapacity(1000, 1<<30)}}}
		for _, test := range []struct {
			usedCount     int64
			expectedDelay time.Duration
		}{{0, refusalDelay}, {1000, 0}} {
			gated.node.capacity.descriptorCount.Store(test.usedCount)
			relay, refused := net.Pipe()
			startTime := time.Now()
			gated.closeAfter(refused, refusalDelay)
			_, _ = io.ReadAll(relay)
			synctest.Wait()
			if delay, count := time.Since(startTime), gated.node.capacity.descriptorCount.Load(); delay != test.expectedDelay || count != test.usedCount {
				t.Errorf("the connection closed after %v and left %d descriptors, expected %+v", delay, count, test)
			}
		}
	})
}

func TestRefusedConnectionsLeaveDescriptorsForStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		capacity := newCapacity(1000, 1<<30)
		gated := &gatedListener{node: &node{nodeState: &nodeState{capacity: capacity}}}
		maxCount := capacity.getMaxPendingCount()
		// The last case shows that closed connections no longer count.
		for _, test := range []struct{ usedCount, expectedCount int64 }{{0, maxCount}, {capacity.descriptorLimit * 60 / 100, 0}, {0, maxCount}} {
			capacity.descriptorCount.Store(test.usedCount)
			for range capacity.descriptorLimit {
				_, refused := net.Pipe()
				gated.closeAfter(refused, refusalDelay)
			}
			synctest.Wait()
			if openCount := capacity.descriptorCount.Load() - test.usedCount; openCount != test.expectedCount {
				t.Errorf("%d refused connections are open beside %d other descriptors, expected %d", openCount, test.usedCount, test.expectedCount)
			}
			time.Sleep(refusalDelay)
			synctest.Wait()
		}
	})
}
