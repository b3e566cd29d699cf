package signaling

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A transport has minReachTimeout, or reachRoundTripCount round trips if those take longer, to
	// call Request.OnReached. That covers TCP, TLS and one lost packet.
	minReachTimeout     = time.Second
	reachRoundTripCount = 3
	// ClientHedgeDelay and HedgeRoundTripCount round trips are how long a reachable front or bridge may be silent
	// before a client's request is also sent another way. Every running broker has replied by then.
	ClientHedgeDelay    = SearchTimeout + 250*time.Millisecond
	HedgeRoundTripCount = 2
	// maxFailureDuration is how long fronts may be reachable and deliver nothing before they count as
	// blocked, as when a CDN has closed the account. A restart of the brokers is shorter.
	maxFailureDuration = 15 * time.Second
)

// ErrOvertaken is the cause with which a Selector cancels a request that another transport has completed.
var ErrOvertaken = errors.New("another transport delivered the reply")

// Alternative is a Transport that cannot take every request.
type Alternative interface {
	Transport
	// CanPost reports whether Post would send request now.
	CanPost(request Request) bool
}

// Selector is a Transport that tries others in a fixed order. It starts the next when the newest fails or does not
// reach its server in time, or when the primary one gets no reply within the hedge delay. Those
// that have started keep running, and the first valid reply wins. It is safe for concurrent use.
type Selector struct {
	// HasPrimaryStalledSince, if set before the first Post, reports whether the primary transport's
	// packets have stopped passing since the given time, although it has reached its server.
	HasPrimaryStalledSince func(startTime time.Time) bool

	routes       []*route
	getRoundTrip func() time.Duration
	// failureStartTime is when the primary transport first failed since its last valid reply, or nil.
	failureStartTime atomic.Pointer[time.Time]
}

type route struct {
	Transport
	canPost func(Request) bool
	// isUnreachable is set from when the route is overtaken before it has reached its server, until it
	// reaches it. Meanwhile the next route does not wait for it.
	isUnreachable atomic.Bool
}

// NewSelector returns a Selector that tries primary first. getRoundTrip estimates the round trip of the host's link.
func NewSelector(primary Transport, getRoundTrip func() time.Duration, alternatives ...Alternative) *Selector {
	s := &Selector{routes: []*route{{Transport: primary, canPost: func(Request) bool { return true }}}, getRoundTrip: getRoundTrip}
	for _, alternative := range alternatives {
		s.routes = append(s.routes, &route{Transport: alternative, canPost: alternative.CanPost})
	}
	return s
}

// SuspectPrimary has the alternatives start without waiting for the primary transport, until that reaches its server.
func (s *Selector) SuspectPrimary() { s.routes[0].isUnreachable.Store(true) }

// routeAttempt is one request on one route. Its goroutine sets result and err before it reports the end.
type routeAttempt struct {
	route      *route
	hasReached atomic.Bool
	result     PostResult
	err        error
}

func (a *routeAttempt) hasValidReply() bool { return a.err == nil || errors.Is(a.err, ErrSuspectFront) }

// selection is the state of one Selector.Post.
type selection struct {
	*Selector
	request      Request
	startTime    time.Time
	unstarted    []*route
	started      []*routeAttempt
	runningCount int
	reached      chan *routeAttempt
	ended        chan *routeAttempt
	nextStart    *time.Timer
	// These are set with an attempt's hasReached. reachedAlternative is the last such route, or nil.
	hasReachedPrimary  atomic.Bool
	reachedAlternative atomic.Pointer[route]
}

func (s *selection) isCutOff() bool {
	// A session counts as reached at once, although its last path may just have died.
	if reached := s.reachedAlternative.Load(); reached != nil && reached.canPost(Request{Path: s.request.Path, Body: s.request.Body}) {
		return false
	}
	if s.HasPrimaryStalledSince != nil && s.HasPrimaryStalledSince(s.startTime) {
		return true
	}
	return !s.hasReachedPrimary.Load() || time.Since(*cmp.Or(s.failureStartTime.Load(), &s.startTime)) >= maxFailureDuration
}

// recordPrimaryResult counts an overdue request from its start, also if it was cancelled or overtaken.
func (s *selection) recordPrimaryResult(attempt *routeAttempt) {
	if attempt.hasValidReply() {
		s.failureStartTime.Store(nil)
	} else if time.Since(s.startTime) >= ClientHedgeDelay {
		s.failureStartTime.CompareAndSwap(nil, new(s.startTime))
	} else if !errors.Is(attempt.err, context.Canceled) {
		s.failureStartTime.CompareAndSwap(nil, new(time.Now()))
	}
}

// Post implements Transport. If no transport delivers a valid reply, the error is the primary one's.
func (s *Selector) Post(ctx context.Context, request Request) (total PostResult, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	current := &selection{
		Selector: s, request: request, startTime: time.Now(), unstarted: slices.Clone(s.routes), nextStart: time.NewTimer(minReachTimeout),
		reached: make(chan *routeAttempt, len(s.routes)), ended: make(chan *routeAttempt, len(s.routes)),
	}
	defer current.nextStart.Stop()
	current.request.isCutOff = current.isCutOff
	decisive := current.runAttempts(ctx)
	cancel(ErrOvertaken)
	for range current.runningCount {
		<-current.ended
	}
	current.recordPrimaryResult(current.started[0])
	for index, attempt := range current.started {
		total.CopyCount += attempt.result.CopyCount
		if index < slices.Index(current.started, decisive) {
			// After ErrSuspectFront the earlier routes get their time again, since a forged refusal is always first.
			attempt.route.isUnreachable.Store(decisive.err == nil && !attempt.hasReached.Load())
		}
	}
	return total, decisive.err
}

// runAttempts returns the attempt whose result counts.
func (s *selection) runAttempts(ctx context.Context) *routeAttempt {
	for s.startNextAttempt(ctx); s.runningCount > 0; {
		newest := s.started[len(s.started)-1]
		select {
		case <-s.nextStart.C:
			s.startNextAttempt(ctx)
		case attempt := <-s.reached:
			if attempt == newest && attempt.route == s.routes[0] {
				s.nextStart.Reset(ClientHedgeDelay + HedgeRoundTripCount*s.getRoundTrip())
			}
		case attempt := <-s.ended:
			if s.runningCount--; attempt.hasValidReply() {
				return attempt
			}
			if attempt == newest || s.runningCount == 0 {
				s.startNextAttempt(ctx)
			}
		}
	}
	return s.started[0]
}

// startNextAttempt starts the first route that can take the request. The others are asked again later.
func (s *selection) startNextAttempt(ctx context.Context) {
	s.nextStart.Reset(max(minReachTimeout, reachRoundTripCount*s.getRoundTrip()))
	index := slices.IndexFunc(s.unstarted, func(r *route) bool { return r.canPost(s.request) })
	if index < 0 || len(s.started) > 0 && ctx.Err() != nil {
		return
	}
	attempt, request := &routeAttempt{route: s.unstarted[index]}, s.request
	s.unstarted, s.started = slices.Delete(s.unstarted, index, index+1), append(s.started, attempt)
	s.runningCount++
	request.OnReached = func() {
		if !attempt.hasReached.Swap(true) {
			attempt.route.isUnreachable.Store(false)
			if attempt.route == s.routes[0] {
				s.hasReachedPrimary.Store(true)
			} else {
				s.reachedAlternative.Store(attempt.route)
			}
			s.reached <- attempt
		}
	}
	if attempt.route.isUnreachable.Load() {
		defer s.startNextAttempt(ctx)
	}
	go func() {
		attempt.result, attempt.err = attempt.route.Post(ctx, request)
		s.ended <- attempt
	}()
}
