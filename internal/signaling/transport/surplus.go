package transport

import (
	"slices"
	"time"
)

// Slow fronts must not make a client open more connections, since that makes them slower. So it keeps
// few, prefers those to new ones, and waits longer once waiting has proved right (roundTripEstimate).
const (
	// maxConnectedFronts is the front in use and one to hedge with.
	maxConnectedFronts = 2
	// surplusIdleTimeout closes an unused connection to a further front. It exceeds the longest backoff
	// of a client whose requests fail at every front, which would otherwise dial them all each time.
	surplusIdleTimeout = 30 * time.Second
)

// hasConnectionThat reports whether an open connection of f satisfies condition.
func (f *front) hasConnectionThat(condition func(*connection) bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(f.connections, func(c *connection) bool { return !c.isClosed() && condition(c) })
}

// isConnected also counts a connection whose PING is late.
func (f *front) isConnected() bool {
	return f.hasConnectionThat(func(*connection) bool { return true })
}

// isBackup reports whether f costs a request no handshake, and has not failed one. It needs transport.mutex.
// Only HTTP/2 shows soon whether a connection is dead.
func (f *front) isBackup() bool {
	return !f.hasFailed && f.hasConnectionThat(func(c *connection) bool { return c.http2 != nil && c.isAvailable() })
}

func listConnectedFronts(fronts []*front) []*front {
	return slices.DeleteFunc(slices.Clone(fronts), func(f *front) bool { return !f.isConnected() })
}

// retireReplacedConnections retires each HTTP/2 connection but the newest. It needs f.mutex.
func (f *front) retireReplacedConnections() {
	for _, replaced := range f.connections[:max(len(f.connections)-1, 0)] {
		if replaced.http2 != nil {
			replaced.retire()
		}
	}
}

// scheduleSurplusCheck follows each new connection.
func (t *Transport) scheduleSurplusCheck() {
	if !t.isSurplusCheckScheduled.Swap(true) {
		time.AfterFunc(surplusIdleTimeout, t.closeSurplusConnections)
	}
}

// closeSurplusConnections closes the unused connections of the least preferred fronts, until maxConnectedFronts remain.
func (t *Transport) closeSurplusConnections() {
	t.isSurplusCheckScheduled.Store(false)
	connected := listConnectedFronts(t.getFronts())
	// A canceled stream counts as active until the peer confirms its reset, and that closes no retired connection.
	for _, f := range connected {
		f.mutex.Lock()
		f.retireReplacedConnections()
		f.mutex.Unlock()
	}
	surplusCount := len(connected) - maxConnectedFronts
	for index := len(connected) - 1; index > 0 && surplusCount > 0; index-- {
		if !connected[index].hasConnectionThat((*connection).isInUse) {
			connected[index].retireConnections()
			surplusCount--
		}
	}
	if surplusCount > 0 {
		t.scheduleSurplusCheck()
	}
}
