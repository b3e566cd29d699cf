package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// A dial that began on a throttled link stays in TCP's backoff for seconds after the link has recovered. A
// parallel dial starts at each lead time before a resume deadline, unless one is younger than minStalledDialAge.
const (
	firstParallelDialLeadTime = 6500 * time.Millisecond
	lastParallelDialLeadTime  = 3500 * time.Millisecond
	minStalledDialAge         = 2 * time.Second
)

// front holds the connections to one route: one for HTTP/2, and one for each
// concurrent request for HTTP/1.1. Except just before a resume deadline it dials one at a time,
// because a burst of handshakes with one server name has been used to detect circumvention.
type front struct {
	route            route
	transport        *Transport
	handshakeTimeout backoff.RetryTimeout
	// lastMoveNumber is that of the last move from or to the front. transport.mutex guards it.
	lastMoveNumber uint64
	// hasFailed is set from a failed request until a valid reply. transport.mutex guards it.
	hasFailed bool
	standby   standbyHistory

	// mutex guards the fields below.
	mutex       sync.Mutex
	connections []*connection
	pendingDial *pendingDial
	// runningDials also has those that closeConnections has detached.
	runningDials []*pendingDial
	backoff      handshakeBackoff
	// hasFailedDial describes the last dial that has ended.
	hasFailedDial bool
}

// pendingDial outlives the requests that wait for it, so that a slow handshake
// is not started over by every retry.
type pendingDial struct {
	// ctx ends once the results are set, which cancels any parallel dial.
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	// stalled ends once a SYN or a ClientHello of the dial is overdue.
	stalled     context.Context
	markStalled context.CancelFunc
	// front.mutex guards the next eight fields.
	lastStartTime             time.Time
	runningCount, waiterCount int
	// activeWaiterCount omits the waiters whose requests have ended. It has been positive since waitStartTime.
	activeWaiterCount int
	waitStartTime     time.Time
	// ownRecovery is for the dial's last stall, and causeRecovery is that of the first waiter.
	ownRecovery, causeRecovery recoveryCheck
	// isSpeculative means that every waiter had dialWait.isSpeculative.
	isSpeculative bool
	// The results are set before done is closed.
	connection *connection
	err        *FrontError
}

// dialWait is how a request waits for a dial. The zero value is valid.
type dialWait struct {
	// resumeDeadline is that of signaling.Request.
	resumeDeadline time.Time
	// onStalled, if set, is called once the dial is stalled.
	onStalled func(recoveryCheck)
	// isSpeculative marks one of several dials at once. It outlives its requests by only two staggers.
	isSpeculative bool
	// causeRecovery is for the silence that has caused a speculative dial.
	causeRecovery recoveryCheck
}

// getConnection returns a connection that claim accepted, dialing if there is
// none. isFresh reports that its handshake ended during the call.
func (f *front) getConnection(ctx context.Context, wait dialWait, claim func(*connection) bool) (_ *connection, isFresh bool, _ *FrontError) {
	for {
		f.mutex.Lock()
		f.connections = slices.DeleteFunc(f.connections, (*connection).isClosed)
		if index := slices.IndexFunc(f.connections, claim); index >= 0 {
			defer f.mutex.Unlock()
			return f.connections[index], isFresh, nil
		}
		if f.pendingDial == nil {
			f.backoff.limitToDeadline(wait.resumeDeadline)
			f.pendingDial = &pendingDial{done: make(chan struct{}), isSpeculative: true, causeRecovery: wait.causeRecovery}
			f.pendingDial.ctx, f.pendingDial.cancel = context.WithCancel(f.transport.lifetime)
			f.pendingDial.stalled, f.pendingDial.markStalled = context.WithCancel(context.Background())
			f.runningDials = append(f.runningDials, f.pendingDial)
			f.startDial(f.pendingDial)
		}
		dial := f.pendingDial
		dial.waiterCount++
		if dial.activeWaiterCount++; dial.activeWaiterCount == 1 {
			dial.waitStartTime = time.Now()
		}
		dial.isSpeculative = dial.isSpeculative && wait.isSpeculative
		f.mutex.Unlock()

		if err := f.awaitDial(ctx, wait, dial); err != nil {
			return nil, false, newFrontError(StageConnect, err)
		}
		switch {
		case dial.err != nil:
			return nil, false, dial.err
		case claim(dial.connection):
			return dial.connection, true, nil
		case dial.connection.http2 != nil || dial.connection.isClosed():
			return nil, false, newFrontError(StageRequest, net.ErrClosed)
		}
		// Another request took the new HTTP/1.1 connection.
	}
}

// reserveLateConnection returns a connection whose PING is late, or nil. It is for a
// request that could not get a new one: an overloaded front answers late and refuses handshakes.
func (f *front) reserveLateConnection() *connection {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, existing := range f.connections {
		if existing.http2 != nil && existing.http2.ReserveNewRequest() {
			return existing
		}
	}
	return nil
}

// awaitDial returns nil once dial has its results, or the error of ctx.
func (f *front) awaitDial(ctx context.Context, wait dialWait, dial *pendingDial) error {
	for _, leadTime := range []time.Duration{firstParallelDialLeadTime, lastParallelDialLeadTime} {
		if timeLeft := time.Until(wait.resumeDeadline); timeLeft > leadTime {
			defer time.AfterFunc(timeLeft-leadTime, func() { f.startParallelDial(dial) }).Stop()
		}
	}
	if wait.onStalled != nil {
		select {
		case <-dial.stalled.Done():
		case <-dial.done:
		case <-ctx.Done():
		}
		if dial.stalled.Err() != nil && ctx.Err() == nil {
			wait.onStalled(func() bool { return f.hasDialRecovered(dial) })
		}
	}
	select {
	case <-ctx.Done():
		f.mutex.Lock()
		dial.activeWaiterCount--
		f.mutex.Unlock()
		time.AfterFunc(2*f.transport.roundTrip.getConnectStagger(), func() { f.releaseDial(dial) })
		return ctx.Err()
	case <-dial.done:
		return nil
	}
}

// releaseDial ends a speculative dial that has no waiter left.
func (f *front) releaseDial(dial *pendingDial) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if dial.waiterCount--; dial.waiterCount == 0 && dial.isSpeculative && f.pendingDial == dial {
		dial.cancel()
		f.pendingDial = nil
	}
}

func (f *front) cancelDial() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, dial := range f.runningDials {
		dial.cancel()
	}
	f.pendingDial = nil
}

func (f *front) markDialStalled(recovery recoveryCheck) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pendingDial != nil {
		f.pendingDial.ownRecovery = recovery
		f.pendingDial.markStalled()
	}
}

// mayBeReachable is false after a failed dial.
func (f *front) mayBeReachable() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.hasFailedDial
}

func (f *front) hasSpeculativeDial() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pendingDial != nil && f.pendingDial.isSpeculative
}

func (f *front) hasStalledDial() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pendingDial != nil && f.pendingDial.stalled.Err() != nil
}

func (f *front) startParallelDial(dial *pendingDial) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if dial.ctx.Err() == nil && time.Since(dial.lastStartTime) >= minStalledDialAge {
		f.startDial(dial)
	}
}

// startDial needs f.mutex.
func (f *front) startDial(dial *pendingDial) {
	dial.lastStartTime = time.Now()
	dial.runningCount++
	go f.completeDial(dial)
}

// completeDial sets the results of dial after its first success or its last failure.
func (f *front) completeDial(dial *pendingDial) {
	conn, err := f.dialWithBackoff(dial.ctx)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	dial.runningCount--
	if dial.connection != nil || err != nil && dial.runningCount > 0 {
		if conn != nil {
			conn.close()
		}
		return
	}
	defer close(dial.done)
	dial.connection, dial.err, f.hasFailedDial = conn, err, err != nil
	dial.cancel()
	f.runningDials = slices.DeleteFunc(f.runningDials, func(other *pendingDial) bool { return other == dial })
	if f.pendingDial == dial {
		f.pendingDial = nil
	}
	if dial.err != nil {
		return
	}
	f.connections = append(f.connections, dial.connection)
	f.retireReplacedConnections()
	f.transport.scheduleSurplusCheck()
	if f.transport.lifetime.Err() != nil {
		dial.connection.close()
	}
}

// retireStaleConnections stops new requests from using overdue or any connection
// that is older than it.
func (f *front) retireStaleConnections(overdue *connection) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, existing := range f.connections {
		// Idle HTTP/1.1 connections of any age have probably failed too.
		if existing.http1 != nil || index <= slices.Index(f.connections, overdue) {
			existing.retire()
		}
	}
}

func (f *front) retireConnections() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, existing := range f.connections {
		existing.retire()
	}
}

// closeConnections also detaches a dial in progress, which may have started on
// a network that is gone.
func (f *front) closeConnections() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, existing := range f.connections {
		existing.close()
	}
	f.connections, f.pendingDial, f.backoff = nil, nil, handshakeBackoff{}
}
