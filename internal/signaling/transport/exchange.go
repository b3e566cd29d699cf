package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// connectStagger is how long a front may take to connect before the next one is
// dialed too. It covers DNS, TCP and TLS at a round trip of 300 ms.
const connectStagger = time.Second

// maxConnectStagger bounds it on a slow link, whose measured round trip may include an outage.
const maxConnectStagger = 3 * time.Second

// parallelDialCount further fronts are dialed at once for a stalled user, if one is silent. A censor
// that has blocked one has probably blocked most, and the dial of a blocked front costs the operator nothing.
const parallelDialCount = 3

// exchange is the failover of one Post or Preconnect. It starts the next attempt
// when the newest one fails, is not confirmed in time, or stays without a reply
// for the hedge delay. Earlier attempts that are confirmed keep running, and the
// first valid reply wins.
type exchange struct {
	transport *Transport
	request   *message
	events    chan event
	// nextStart fires when the newest attempt has had its time.
	nextStart *time.Timer
	queue     []*attempt
	// running is in order of starting.
	running []*attempt
	// unresolvedFronts were tried and have not failed; the value is the order of trying.
	unresolvedFronts map[*front]int
	startCount       int
	failure          Error
	// result is nil or signaling.ErrSuspectFront, once a reply has ended the exchange.
	result error
	// overtakenProbe is running[0] if that is a confirmed probe when a reply ends the exchange.
	overtakenProbe *attempt
	// moveCount is the transport's at the start. A reply must not undo a later move.
	moveCount uint64
	// hasDialedInParallel is set by startParallelAttempts, until an attempt is confirmed.
	hasDialedInParallel bool
}

func (t *Transport) runExchange(ctx context.Context, fronts []*front, request *message) error {
	if t.lifetime.Err() != nil {
		return &Error{Cause: net.ErrClosed}
	}
	if ctx.Err() != nil {
		return &Error{Cause: ctx.Err()}
	}
	e := &exchange{transport: t, request: request, events: make(chan event), unresolvedFronts: map[*front]int{}, nextStart: time.NewTimer(connectStagger)}
	defer e.nextStart.Stop()
	e.moveCount = t.moveCount.Load()
	request.detectsBlocks = request.IsUrgent || t.isLaunching.Load()
	for _, front := range fronts {
		e.queue = append(e.queue, &attempt{front: front})
	}
	if len(fronts) > 1 && t.isRefusingFront(fronts[1]) {
		e.queue[0].isProbe = true
	}
	attemptContext, cancelAttempts := context.WithCancel(t.lifetime)
	defer func() {
		if e.overtakenProbe == nil {
			cancelAttempts()
			return
		}
		for _, other := range e.running[1:] {
			other.cancel()
		}
		go func() {
			defer cancelAttempts()
			e.awaitOvertakenProbe()
		}()
	}()

	e.startNextAttempt(attemptContext)
	if request.detectsBlocks && slices.ContainsFunc(fronts, (*front).hasSpeculativeDial) && !fronts[0].hasConnection() {
		e.startParallelAttempts(attemptContext, nil) // Another exchange has found a front silent.
	}
	for len(e.running) > 0 {
		select {
		case <-t.lifetime.Done():
			return &Error{Cause: net.ErrClosed}
		case <-ctx.Done():
			return e.abandonAttempts(ctx.Err())
		case <-e.nextStart.C:
			e.startHedge(attemptContext)
		case received := <-e.events:
			if e.handleEvent(attemptContext, received) {
				return e.result
			}
		}
	}
	t.logFailure(&e.failure)
	return &e.failure
}

// awaitOvertakenProbe sends the next request to the probe's front if its brokers reply after all.
// A refusal is immediate, whereas a relay's answer can take signaling.SearchTimeout.
func (e *exchange) awaitOvertakenProbe() {
	for {
		select {
		case <-e.transport.lifetime.Done():
			return
		case received := <-e.events:
			if received.attempt != e.overtakenProbe || received.kind != eventFinished {
				continue
			}
			if received.err == nil && signaling.IsSealedReply(received.reply) {
				e.transport.setLateFront(received.attempt.front)
			}
			return
		}
	}
}

// startHedge starts no attempt while maxConnectedFronts reachable fronts hold the request. Their silence
// then comes from an overload, which another copy would add to.
func (e *exchange) startHedge(ctx context.Context) {
	if len(e.running) < maxConnectedFronts || slices.ContainsFunc(e.running, func(a *attempt) bool { return !a.isConfirmed || a.isProbe }) {
		e.queueRedial(e.running[len(e.running)-1])
		e.startNextAttempt(ctx)
	} else {
		e.nextStart.Reset(connectStagger) // One of them may have failed by then.
	}
}

func (e *exchange) startNextAttempt(ctx context.Context) {
	if len(e.queue) == 0 {
		return
	}
	next := e.queue[0]
	e.queue, e.running = e.queue[1:], append(e.running, next)
	if _, wasTried := e.unresolvedFronts[next.front]; !wasTried {
		e.unresolvedFronts[next.front] = e.startCount
		e.startCount++
	}
	ctx, next.cancel = context.WithCancel(ctx)
	e.nextStart.Reset(e.transport.roundTrip.getConnectStagger())
	report := func(report event) {
		report.attempt = next
		select {
		case e.events <- report:
		case <-ctx.Done():
		}
	}
	go func() { report(e.transport.runAttempt(ctx, next, e.request, report)) }()
}

func (e *exchange) hasConfirmedAttempt() bool {
	return slices.ContainsFunc(e.running, func(a *attempt) bool { return a.isConfirmed })
}

// startParallelAttempts starts up to parallelDialCount. Each front with a connection would get a copy of the
// request at once, so only one of those starts, and it is the newest attempt.
func (e *exchange) startParallelAttempts(ctx context.Context, causeRecovery recoveryCheck) {
	e.hasDialedInParallel = true
	if !e.transport.isLaunching.Load() {
		causeRecovery = nil // A session shows a throttled uplink, and a filter may acknowledge part of its data.
	}
	var started []*attempt
	connectedIndex := slices.IndexFunc(e.queue, func(a *attempt) bool { return a.front.hasConnection() })
	// A recent connection is from the last parallel dials, whose other fronts have not answered.
	if connectedIndex < 0 || !e.queue[connectedIndex].front.hasConnectionThat((*connection).isRecent) {
		for _, queued := range e.queue {
			if len(started) < parallelDialCount && !queued.front.hasConnection() {
				queued.isSpeculative, queued.causeRecovery, started = true, causeRecovery, append(started, queued)
			}
		}
	}
	if connectedIndex >= 0 {
		started = append(started, e.queue[connectedIndex])
	}
	e.queue = append(started, slices.DeleteFunc(e.queue, func(a *attempt) bool { return slices.Contains(started, a) })...)
	for range started {
		e.startNextAttempt(ctx)
	}
}

// startRedial dials the front of silent again, since a network change kills connections, not fronts. A filter
// may pass each handshake and nothing after it, so other fronts get a lead, above all after a recent handshake.
func (e *exchange) startRedial(ctx context.Context, silent *attempt) {
	redial := &attempt{front: silent.front, isRedial: true, isSpeculative: true, replacedConnection: silent.unacknowledgedConnection}
	if slices.ContainsFunc(e.queue, func(a *attempt) bool { return a.front.mayBeReachable() }) {
		redial.startDelay = connectStagger
		if redial.replacedConnection.isRecent() {
			redial.startDelay = maxConnectStagger
		}
	}
	if !silent.isRedial {
		e.queue, silent.reusedConnection = slices.Insert(e.queue, 0, redial), nil
		e.startNextAttempt(ctx)
	}
}

// queueSecondAttempt reports whether the front of failed is tried once more, because err may
// not be its fault.
func (e *exchange) queueSecondAttempt(failed *attempt, err *FrontError) bool {
	status, _ := errors.AsType[StatusError](err)
	if status.isWorthRepeating() && !failed.isRedial {
		e.queue = slices.Insert(e.queue, 0, &attempt{front: failed.front, isRedial: true})
		return true
	}
	return err.Stage == StageRequest && !errors.Is(err, errTimeout) && e.queueRedial(failed)
}

// queueRedial makes the next attempt a new connection to the same front, if the
// overdue attempt's connection may be what failed. A network change kills
// connections, not fronts.
func (e *exchange) queueRedial(overdue *attempt) bool {
	conn := overdue.reusedConnection
	overdue.reusedConnection = nil
	// An HTTP/2 connection that answered its PING and is still open is not at fault.
	if conn == nil || overdue.isRedial || conn.http2 != nil && overdue.isConfirmed && conn.isAvailable() {
		return false
	}
	if conn.http2 != nil && !overdue.isConfirmed {
		conn.isPingLate.Store(true)
	} else {
		overdue.front.retireStaleConnections(conn)
	}
	index := 0
	if overdue.isProbe {
		index = len(e.queue)
	}
	e.queue = slices.Insert(e.queue, index, &attempt{front: overdue.front, isRedial: true})
	return true
}

// handleEvent reports whether a reply has ended the exchange.
func (e *exchange) handleEvent(ctx context.Context, received event) bool {
	current := received.attempt
	index := slices.Index(e.running, current)
	if index < 0 {
		return false
	}
	isNewest := index == len(e.running)-1
	switch received.kind {
	case eventReused:
		current.reusedConnection = received.connection
		if isNewest && !current.isProbe {
			e.nextStart.Reset(e.transport.roundTrip.getPingDelay())
		}
	case eventUnacknowledged:
		current.isConfirmed, current.unacknowledgedConnection = false, received.connection
		if (isNewest || !e.hasDialedInParallel) && !e.hasConfirmedAttempt() {
			e.startRedial(ctx, current)
			e.startParallelAttempts(ctx, received.connection.monitor.newRecoveryCheck())
		}
	case eventStalled:
		// Of parallel dials only the newest starts further ones, and only for an urgent request.
		if (isNewest && e.request.IsUrgent || !e.hasDialedInParallel) && !e.hasConfirmedAttempt() && !e.transport.options.IsThrottled() {
			e.startParallelAttempts(ctx, received.recovery)
		}
	case eventConfirmed:
		current.isConfirmed, current.unacknowledgedConnection, e.hasDialedInParallel = true, nil, false
		e.request.ReportReached()
		if current.isProbe {
			break
		}
		e.withdrawUnconfirmedAttempts(current.front)
		e.nextStart.Reset(e.transport.hedgeDelay + signaling.HedgeRoundTripCount*e.transport.GetRoundTrip())
	case eventFinished:
		current.cancel()
		e.running = slices.Delete(e.running, index, index+1)
		err := received.err
		if err == nil && !e.request.isPreconnect {
			if validationError := e.request.Validate(received.reply); errors.Is(validationError, signaling.ErrSuspectFront) {
				e.result = validationError
			} else if validationError != nil {
				err = &FrontError{Stage: StageReply, Err: validationError}
			}
		}
		if received.connection != nil {
			e.transport.recordAddressResult(received.connection, received.reply, err)
		}
		if err == nil {
			e.request.winner = current.front
			if e.request.isPreconnect {
				e.withdrawUnconfirmedAttempts(current.front)
			}
			if e.moveCount == e.transport.moveCount.Load() {
				e.transport.promoteFront(current.front, !e.request.isPreconnect)
			}
			e.reportOvertakenFronts(current.front)
			if e.result != nil {
				e.transport.demoteFront(current.front, true)
			}
			if errors.Is(e.result, signaling.ErrRefusingBrokers) {
				e.transport.startMove(current.front)
			}
			if !e.request.isPreconnect {
				e.transport.options.OnResult(current.front.route.baseURL, true)
				if len(e.running) > 0 && e.running[0].isProbe && e.running[0].isConfirmed {
					e.overtakenProbe = e.running[0]
				}
			}
			return true
		}
		if !e.queueSecondAttempt(current, err) {
			e.recordFailure(current, err)
		}
		if isNewest || len(e.running) == 0 {
			e.startNextAttempt(ctx)
		}
	}
	return false
}

// withdrawUnconfirmedAttempts returns to the queue the attempts that lost the
// race to reach a front, so that a slow handshake does not duplicate the request.
// It drops a redial of confirmedFront.
func (e *exchange) withdrawUnconfirmedAttempts(confirmedFront *front) {
	e.running = slices.DeleteFunc(e.running, func(other *attempt) bool {
		if other.isConfirmed {
			return false
		}
		other.cancel()
		silent := other.unacknowledgedConnection
		if other.front == confirmedFront {
			if silent != nil {
				silent.close() // A standby on it then moves too, without waiting for its own timeout.
			}
			return true
		}
		if silent != nil || other.front.hasStalledDial() {
			e.transport.abandonFront(other.front, silent)
		}
		if !slices.ContainsFunc(e.queue, func(queued *attempt) bool { return queued.front == other.front }) {
			e.queue = append(e.queue, &attempt{front: other.front, isRedial: true})
		}
		return true
	})
}

func (e *exchange) recordFailure(failed *attempt, err *FrontError) {
	numbered := *err
	numbered.Number = e.transport.getFrontNumber(failed.front)
	e.transport.options.Logger.Debug("front_failed", "front", numbered.Number, "stage", string(err.Stage), "error", err.describe())
	e.transport.demoteFront(failed.front, true)
	e.transport.options.OnResult(failed.front.route.baseURL, false)
	delete(e.unresolvedFronts, failed.front)
	if errors.Is(err, errTimeout) && failed.reusedConnection != nil {
		failed.front.retireStaleConnections(failed.reusedConnection)
	}
	e.failure.Fronts = slices.DeleteFunc(e.failure.Fronts, func(earlier FrontError) bool { return earlier.Number == numbered.Number })
	e.failure.Fronts = append(e.failure.Fronts, numbered)
}

// abandonAttempts counts the caller's deadline as a timeout of the running
// attempts. Otherwise a caller whose deadline is shorter than ours would try the
// same silent front forever.
func (e *exchange) abandonAttempts(cause error) error {
	if errors.Is(cause, context.DeadlineExceeded) {
		for _, silent := range e.running {
			stage := StageConnect
			if silent.isConfirmed {
				stage = StageRequest
			}
			e.recordFailure(silent, newFrontError(stage, errTimeout))
		}
		e.transport.logFailure(&e.failure)
	}
	e.failure.Cause = cause
	return &e.failure
}

// reportOvertakenFronts counts as failed the fronts that were tried before winner
// and are still silent, which is how a blackhole looks.
func (e *exchange) reportOvertakenFronts(winner *front) {
	for silent, startIndex := range e.unresolvedFronts {
		if startIndex < e.unresolvedFronts[winner] {
			e.transport.demoteFront(silent, false)
			e.transport.options.OnResult(silent.route.baseURL, false)
		}
	}
}
