package bridge

import (
	"net"
	"runtime"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/cputime"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

const (
	// maxTurnWait lets 500 connections a second pass an event loop that is behind.
	maxTurnWait = 2 * time.Millisecond
	// gateRetryInterval is how often a waiting connection is offered again.
	gateRetryInterval = 50 * time.Millisecond
	// A connection that has waited maxGateWait is closed: its relay would give up before
	// the handshake ends.
	maxGateWait = 4 * time.Second
)

// gatedListener takes the relays' connections that its gate admits at once. It leaves the others in the kernel's queue
// until a core is free for them, and takes none of those while the node is short of CPU.
type gatedListener struct {
	net.Listener
	node *node
	gate overload.ConnectionGate
}

// Accept is called by one goroutine.
func (l *gatedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// Relays cancel their redials when their bridge answers after all. A node that is behind has many such hellos queued.
		if counters, _ := tcpinfo.ReadCounters(conn); !counters.IsClosedByPeer {
			if l.waitForAdmission(conn) {
				return conn, nil
			}
			l.node.metrics.countRefusal(refusalOverloaded)
		}
		_ = conn.Close()
	}
}

func (l *gatedListener) waitForAdmission(conn net.Conn) bool {
	for {
		if counters, _ := tcpinfo.ReadCounters(conn); counters.Silence >= maxGateWait {
			return false
		}
		if l.gate.AdmitConnection(time.Now(), cputime.Read(), int(l.node.owner.pathlessCount.Load())) {
			return true
		}
		if !l.node.isShortOfCPU() {
			// The handshakes accepted so far and the established sessions go first.
			runtime.Gosched()
			l.node.loop.WaitForTurn(maxTurnWait)
			return true
		}
		if backoff.Sleep(l.node.ctx, gateRetryInterval) != nil {
			return false
		}
	}
}
