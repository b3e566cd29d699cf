package policy

import (
	"math"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// minRetryDelay doubles up to maxSignalingDelay after failures that cost no slot, and up to
	// maxMatchDelay after matches that carried no data.
	minRetryDelay, maxSignalingDelay, maxMatchDelay = 250 * time.Millisecond, 15 * time.Second, time.Minute
	// A spare that the client can do without, or that the brokers refuse for its owner, backs off from their hint up to maxRefusedSpareDelay.
	maxRefusedSpareDelay = 2 * time.Minute
	// A client without a path retries immediateRetryCount failed matches without delay. If a
	// censor blocks 70% of relays, one reconnection in 300 needs more.
	immediateRetryCount = 16
	// resumeAttemptCount attempts fit in whatever remains of the resume window.
	resumeAttemptCount = 8
	// A client without resume priority keeps its last slot until lastReleaseTimeLeft remains of the resume window.
	// A waiting user would get it, and the bridge may only be paused.
	lastReleaseTimeLeft = 10 * time.Second
)

// retry paces one kind of request. It outlives sessions, because a network that failed one
// will fail the next. The zero value permits a request at once.
type retry struct {
	lastFailure *rendezvous.Failure
	failureTime time.Time
	delay       time.Duration
	// hasHint means that the brokers have named the delay. isBridgeFailure means that a carrier opened and stayed silent.
	hasHint, isBridgeFailure bool
	// With less than slotReleaseTimeLeft of the resume window, the next request may need the slot of a useless match.
	slotReleaseTimeLeft time.Duration
	// matchFailureCount counts the matches that carried no data, and earlyCloseCount those that their relay closed at once.
	signalingFailureCount, matchFailureCount, earlyCloseCount int
}

// retries is the state of one kind of carrier. It keeps the refusals of one kind of request from delaying another. urgent is for a
// client without a working match, and the others are for spares.
type retries struct{ urgent, first, further, pacedFirst retry }

func (r *retries) selectRetry(request rendezvous.Request) *retry {
	switch {
	case request.Kind != signaling.KindSpare:
		return &r.urgent
	case request.IsExtraSpare:
		return &r.further
	case request.IsPaced:
		return &r.pacedFirst
	}
	return &r.first
}

func (p *Policy) getRetry(request rendezvous.Request) *retry {
	return p.retries[request.CarrierKind].selectRetry(request)
}

func (p *Policy) getUrgentRetry(kind rendezvous.CarrierKind) *retry { return &p.retries[kind].urgent }

// getLastFailure returns why the last urgent request for UDP failed, or nil. TCP is only tried beside it.
func (p *Policy) getLastFailure() *rendezvous.Failure {
	return p.getUrgentRetry(rendezvous.CarrierWebRTC).lastFailure
}

func (p *Policy) delayRetry(m *match, failure *rendezvous.Failure) {
	r, isUrgent := p.getRetry(m.request), m.request.Kind != signaling.KindSpare
	p.lacksBrokers = failure.IndicatesNoBroker()
	if failure.GetRetryAfter() > 0 {
		p.recovery.delay = 0 // A refusal has cost no handshake, and has its own hint.
	}
	r.lastFailure, r.failureTime, r.delay = failure, p.now, failure.GetRetryAfter() // The hint follows the client's position in line.
	r.hasHint, r.isBridgeFailure, r.slotReleaseTimeLeft = r.delay > 0, failure.Stage == rendezvous.StageBridge, getSlotReleaseTimeLeft(failure)
	switch {
	case isUrgent && r.isBridgeFailure && m.hasEnded && p.now.Sub(m.answerTime) < minSlowSilence:
		// The relay has closed it, as when a bridge refuses its token. The first may only have left.
		if r.isBridgeFailure = r.earlyCloseCount == 0; !r.isBridgeFailure {
			r.delay = getBackoffDelay(minRetryDelay, maxSignalingDelay, r.earlyCloseCount-1, p.drawJitter())
		}
		r.earlyCloseCount++
	case isUrgent && m.isAwaitingFirstDial() && p.getResumeTimeLeft() > 0:
		// needsReplacement paces these. If they counted, the backoff after the resume window would start at its limit.
	case m.isGranted():
		r.signalingFailureCount, r.matchFailureCount = 0, r.matchFailureCount+1
		if !isUrgent {
			r.delay = getBackoffDelay(minRetryDelay, p.getMaxSpareDelay(m), r.matchFailureCount-1, p.drawJitter())
		} else if r.matchFailureCount > immediateRetryCount {
			r.delay = getBackoffDelay(time.Second, maxMatchDelay, r.matchFailureCount-immediateRetryCount, p.drawJitter())
		}
	case failure.Stage == rendezvous.StageSTUN || (failure.IndicatesBlockedUDP() && !p.udpBlock.worksWithoutSTUN):
		r.delay = max(r.delay, stunRetryDelay) // A relay would probably be of no use.
	default:
		if limit := p.getMaxRefusalDelay(m, r); limit > 0 {
			r.delay = max(r.delay, p.drawRemainingDelay(m.requestTime, max(r.delay, minRetryDelay), limit, r.signalingFailureCount))
			r.signalingFailureCount++
		}
	}
}

// getMaxRefusalDelay returns the limit of the backoff after the request m got no match, or 0 if the brokers' hint suffices.
func (p *Policy) getMaxRefusalDelay(m *match, r *retry) time.Duration {
	switch {
	case m.isTCP() && (m.request.Kind == signaling.KindSpare || r.lastFailure.GetExpectedWait() == 0): // Brokers keep a position only for the hint.
		return maxTCPRetryDelay // A deployment may have no such relay at all, and its users then stay on the standby for hours.
	case !r.hasHint:
		return maxSignalingDelay
	case m.request.Kind == signaling.KindSpare && (p.current.standby.state > PathOpening || p.isOverloaded()):
		return maxRefusedSpareDelay // A slow front or bridge makes all of its users ask at once.
	}
	return 0
}

func getSlotReleaseTimeLeft(failure *rendezvous.Failure) time.Duration {
	switch {
	case !failure.IndicatesFullPool():
		return 0
	case failure.LacksPriority:
		return lastReleaseTimeLeft
	}
	return math.MaxInt64
}

// getMaxSpareDelay is long for a retest that STUN cannot replace. udpBlock paces the others.
func (p *Policy) getMaxSpareDelay(m *match) time.Duration {
	if p.isRetest(m) && m.grant.HasMapping {
		return maxBlockedUDPDelay
	}
	return maxMatchDelay
}

// drawRemainingDelay counts the backoff from the start of the failed attempt. Only an attempt in
// progress notices the end of an outage, and one that has timed out has waited already.
func (p *Policy) drawRemainingDelay(startTime time.Time, initial, limit time.Duration, failureCount int) time.Duration {
	jitter := p.drawJitter()
	return max(getBackoffDelay(initial, limit, failureCount, jitter)-p.now.Sub(startTime), getBackoffDelay(minRetryDelay, limit, 0, jitter))
}

// getTime returns when the next request may start. resumeTimeLeft is positive
// if streams break unless a session reconnects within it.
func (r *retry) getTime(resumeTimeLeft time.Duration) time.Time {
	if resumeTimeLeft > 0 && r.isBridgeFailure {
		return r.failureTime // needsReplacement paces these.
	}
	return r.failureTime.Add(clampToResumeWindow(r.delay, resumeTimeLeft))
}

func clampToResumeWindow(delay, resumeTimeLeft time.Duration) time.Duration {
	if resumeTimeLeft <= 0 {
		return delay
	}
	return min(delay, max(resumeTimeLeft/resumeAttemptCount, minRetryDelay))
}

func getBackoffDelay(initial, limit time.Duration, retryIndex int, jitter float64) time.Duration {
	return backoff.Exponential{Initial: initial, Limit: limit}.GetDelayWithJitter(retryIndex, jitter)
}

// allowsHedging reports whether a slow attempt may be overlapped by another.
func (p *Policy) allowsHedging(m *match) bool {
	isBlocked := m.lacksMapping() && (!p.udpBlock.worksWithoutSTUN || p.udpBlock.matchCount >= blockedUDPThresholdWithoutSTUN)
	// While the client is connected, an attempt that is late costs it little, and a second one costs another user a slot.
	isCostly := p.isConnected() && (p.current.notice.IsScarce || p.isRetest(m))
	return !isBlocked && !isCostly && (p.getUrgentRetry(m.request.CarrierKind).matchFailureCount <= immediateRetryCount || p.getResumeTimeLeft() > 0)
}
