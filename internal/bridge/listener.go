package bridge

import (
	"net"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

const (
	// connectionCost is the CPU time of a relay's TLS handshake and upgrade.
	connectionCost = 750 * time.Microsecond
	// For each session that is about to break, one connection in resumeInterval counts as 1/resumeCostDivisor
	// of that. Such connections then get as much of the CPU as the carriers' input. With more, their tokens would stay unread.
	resumeInterval, resumeCostDivisor = 3 * time.Second, 6
	// A connection that has waited maxGateWait is refused: its relay would give up before
	// the handshake ends.
	maxGateWait = 4 * time.Second
	// The queue then holds more than the node can serve, and minGateWait applies until none has been refused for maxGateWait.
	// A client near the end of its resume window gives each relay under maxGateWait.
	minGateWait = time.Second
	// A refused connection is closed at the age of refusalDelay, just before its relay's timeout. A relay whose dials fail
	// sooner makes more of them, leaves the pool, and takes a handshake for each check of the bridges.
	refusalDelay = 9 * time.Second
)

// gatedListener leaves relays' connections in the kernel's queue until they have their share of the CPU. Clients take
// a late node for the loss of their relays and all get new ones, whose handshakes would otherwise keep it late.
type gatedListener struct {
	net.Listener
	node *node
	// hasShare is true if the last turn has not been used.
	hasShare bool
	// resumeTime is up to when the allowance for resumes has been used.
	resumeTime time.Time
	// refusalTime is when refusesConnection last returned true.
	refusalTime time.Time
	// acceptTime is when Accept last returned a connection.
	acceptTime time.Time
	// refusedCount counts the refused connections that are open.
	refusedCount atomic.Int64
}

// refusesConnection reports whether a connection that has waited for delay is too old for a handshake.
func (l *gatedListener) refusesConnection(now time.Time, delay time.Duration) bool {
	isRefused := delay >= maxGateWait || delay >= minGateWait && now.Sub(l.refusalTime) < maxGateWait
	if isRefused {
		l.refusalTime = now
	}
	return isRefused
}

// chargeConnection returns the cost of the next connection. Only its handshake would show whether it is a resume.
func (l *gatedListener) chargeConnection(now time.Time) time.Duration {
	count, unused := l.node.owner.disconnectedCount.Load(), min(now.Sub(l.resumeTime), resumeInterval)
	if count == 0 || unused < resumeInterval/time.Duration(count) {
		return connectionCost
	}
	l.resumeTime = now.Add(resumeInterval/time.Duration(count) - unused)
	return connectionCost / resumeCostDivisor
}

// Accept is called by one goroutine.
func (l *gatedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if !l.hasShare {
			l.node.loop.WaitForShare(l.node.ctx, eventloop.ClassAccept, l.chargeConnection(time.Now()))
		}
		switch counters, _ := tcpinfo.ReadCounters(conn); {
		case counters.IsClosedByPeer: // Relays cancel their redials when their bridge answers after all.
			_ = conn.Close()
		case counters.Silence >= maxGateWait && time.Since(l.acceptTime) >= maxGateWait:
			// The queue grew in a pause of the process, and a new dial can be served at once.
			l.node.metrics.countRefusal(refusalOverloaded)
			_ = conn.Close()
		case l.refusesConnection(time.Now(), counters.Silence):
			l.node.metrics.countRefusal(refusalOverloaded)
			l.closeAfter(conn, refusalDelay-counters.Silence)
		default:
			l.hasShare, l.acceptTime = false, time.Now()
			return conn, nil
		}
		l.hasShare = true
	}
}

// closeAfter closes conn at once if descriptors are short, or if too many refused connections are open.
func (l *gatedListener) closeAfter(conn net.Conn, delay time.Duration) {
	capacity := l.node.capacity
	closeConnection := func() {
		_ = conn.Close()
		l.refusedCount.Add(-1)
		capacity.releaseDescriptor()
	}
	isAdmitted := capacity.acquireDescriptor(refusedConnectionThreshold)
	if l.refusedCount.Add(1) > capacity.getMaxPendingCount() || !isAdmitted {
		closeConnection()
		return
	}
	time.AfterFunc(delay, closeConnection)
}
