package policy

import (
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// minRetryDelay is the first delay of every exponential sequence.
	minRetryDelay = 250 * time.Millisecond
	// maxSignalingDelay bounds the wait after a failure that cost no slot.
	maxSignalingDelay = 15 * time.Second
	// maxMatchDelay bounds the wait after matches that carried no data.
	maxMatchDelay = time.Minute
	// immediateRetryCount failed matches are retried without delay. If a censor
	// blocks 70% of relays, one reconnection in 300 needs more.
	immediateRetryCount = 16

	// blockedUDPThreshold matches without any UDP reply mean that UDP is blocked.
	// If only STUN was blocked before, its silence is no evidence and more are needed.
	blockedUDPThreshold, blockedUDPThresholdWithoutSTUN = 2, 8
	// While UDP is blocked, STUN is tried every stunRetryDelay, which takes no slot,
	// and a match after minBlockedUDPDelay, doubling up to maxBlockedUDPDelay.
	stunRetryDelay                         = 5 * time.Second
	minBlockedUDPDelay, maxBlockedUDPDelay = time.Minute, 15 * time.Minute
	// blockedUDPResumeDelay replaces that delay while open streams can still be saved.
	blockedUDPResumeDelay = 20 * time.Second
	// These bound the wait after a refusal while no STUN server answers, when a
	// relay would probably be of no use.
	minUnmappedRefusalDelay, maxUnmappedRefusalDelay = 2 * time.Second, 10 * time.Second

	// resumeAttemptCount attempts fit in whatever remains of the resume window.
	resumeAttemptCount = 8
)

// AttemptStage is the step at which an attempt failed.
type AttemptStage int

// The values of AttemptStage, in the order of an attempt.
const (
	StageSTUN AttemptStage = iota
	// StageSignaling is a front's failure, or a broker's failure or refusal.
	StageSignaling
	StageHolePunching
	StageHandshake
	StageBridge
)

// Failure is a failed attempt to get a path.
type Failure struct {
	Stage AttemptStage
	// LacksMapping is true if no STUN server answered during the attempt.
	LacksMapping bool
	// RetryAfter is the hint of a broker's refusal, and 0 for other failures.
	RetryAfter time.Duration
	// IsShortOfRelays is true if the broker had no suitable slot.
	IsShortOfRelays bool
	// Cause is the driver's error, which may be nil at StageBridge.
	Cause error
}

// outage paces the attempts of a client that has no healthy path. It outlives
// sessions, because a network that failed one will fail the next. The zero value
// permits an attempt at once.
type outage struct {
	lastFailure *Failure
	failureTime time.Time
	delay       time.Duration
	// wasRerouted is isRerouted of the last match that was granted.
	wasRerouted bool

	// failureCount counts the matches that carried no data.
	signalingFailureCount, failureCount int
	// silentMatchCount counts consecutive matches in which no UDP reply arrived.
	silentMatchCount int
	silentMatchTime  time.Time
	silentMatchDelay time.Duration
	worksWithoutSTUN bool
}

func (o *outage) recordFailure(now time.Time, failure *Failure, jitter float64) {
	getDelay := func(initial, limit time.Duration, retryIndex int) time.Duration {
		return backoff.Exponential{Initial: initial, Limit: limit}.GetDelayWithJitter(retryIndex, jitter)
	}
	o.lastFailure, o.failureTime, o.delay = failure, now, 0
	if !failure.LacksMapping || failure.Stage > StageHolePunching {
		o.silentMatchCount = 0
	}
	switch {
	case failure.Stage == StageSTUN:
		o.delay = stunRetryDelay
	case failure.Stage > StageSignaling:
		o.signalingFailureCount = 0
		if o.failureCount++; o.failureCount > immediateRetryCount {
			o.delay = getDelay(time.Second, maxMatchDelay, o.failureCount-immediateRetryCount)
		}
		if failure.LacksMapping && failure.Stage == StageHolePunching {
			o.silentMatchCount++
			o.silentMatchTime = now
			o.silentMatchDelay = getDelay(minBlockedUDPDelay, maxBlockedUDPDelay, o.silentMatchCount-o.getBlockedUDPThreshold())
		}
	case failure.RetryAfter == 0:
		o.delay = getDelay(minRetryDelay, maxSignalingDelay, o.signalingFailureCount)
		o.signalingFailureCount++
	case failure.LacksMapping && !o.worksWithoutSTUN:
		o.delay = max(failure.RetryAfter, getDelay(minUnmappedRefusalDelay, maxUnmappedRefusalDelay, o.signalingFailureCount))
		o.signalingFailureCount++
	default:
		o.delay = failure.RetryAfter
	}
}

func (o *outage) getBlockedUDPThreshold() int {
	if o.worksWithoutSTUN {
		return blockedUDPThresholdWithoutSTUN
	}
	return blockedUDPThreshold
}

// getRetryTime returns when the next attempt may start. resumeTimeLeft is positive
// if streams break unless a session reconnects within it.
func (o *outage) getRetryTime(resumeTimeLeft time.Duration) time.Time {
	return o.failureTime.Add(clampToResumeWindow(o.delay, resumeTimeLeft))
}

func clampToResumeWindow(delay, resumeTimeLeft time.Duration) time.Duration {
	if resumeTimeLeft <= 0 {
		return delay
	}
	return min(delay, max(resumeTimeLeft/resumeAttemptCount, minRetryDelay))
}

// requiresMapping reports whether an attempt must end, before it takes a slot,
// unless a STUN server answers.
func (o *outage) requiresMapping(now time.Time, resumeTimeLeft time.Duration) bool {
	delay := o.silentMatchDelay
	if resumeTimeLeft > 0 {
		delay = min(delay, blockedUDPResumeDelay)
	}
	return o.silentMatchCount >= o.getBlockedUDPThreshold() && now.Sub(o.silentMatchTime) < delay
}

// allowsHedging reports whether a slow attempt may be overlapped by another.
func (o *outage) allowsHedging(hasMapping bool, resumeTimeLeft time.Duration) bool {
	return (hasMapping || o.worksWithoutSTUN && o.silentMatchCount < o.getBlockedUDPThreshold()) &&
		(o.failureCount <= immediateRetryCount || resumeTimeLeft > 0)
}

// spareRetry paces the requests of a client that has a healthy path.
type spareRetry struct {
	failureCount int
	retryTime    time.Time
}

// getSpareRetry keeps refusals of further matches from delaying the first spare.
func (p *Policy) getSpareRetry(isFurther bool) *spareRetry {
	if isFurther {
		return &p.furtherRetry
	}
	return &p.spareRetry
}

func (r *spareRetry) recordFailure(now time.Time, failure *Failure, jitter float64) {
	if failure.RetryAfter > 0 {
		r.retryTime = now.Add(failure.RetryAfter) // The hint follows the client's position in line.
		return
	}
	delays := backoff.Exponential{Initial: minRetryDelay, Limit: maxMatchDelay}
	if failure.Stage <= StageSignaling {
		delays.Limit = maxSignalingDelay
	}
	// Requests that were sent together and fail together count once.
	if !now.Before(r.retryTime) {
		r.retryTime = now.Add(delays.GetDelayWithJitter(r.failureCount, jitter))
		r.failureCount++
	}
}
