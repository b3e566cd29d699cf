package tunnel

import (
	"math/rand/v2"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
)

const (
	// minRetryDelay is the first delay of every exponential sequence.
	minRetryDelay = 250 * time.Millisecond
	// maxSignalingDelay bounds the wait after a failed front, which costs no slot.
	maxSignalingDelay = 15 * time.Second
	// maxMatchDelay bounds the wait after matches that carried no data.
	maxMatchDelay = time.Minute
	// immediateRetryCount failed matches are retried without delay. If a censor
	// blocks 70% of relays, one reconnection in 300 needs more.
	immediateRetryCount = 16
	// minSpareRefusalDelay and maxSpareDelay bound the wait after a refused spare. At
	// the limit, 80,000 sessions send about 500 such offers a second.
	minSpareRefusalDelay, maxSpareDelay = 2 * time.Second, 3 * time.Minute

	// blockedUDPThreshold matches without any UDP reply mean that UDP is blocked.
	// If only STUN was blocked before, its silence is no evidence and more are needed.
	blockedUDPThreshold, blockedUDPThresholdWithoutSTUN = 2, 8
	// While UDP is blocked, STUN is tried every stunRetryDelay, which takes no slot,
	// and a match after minBlockedUDPDelay, doubling up to maxBlockedUDPDelay.
	stunRetryDelay                         = 5 * time.Second
	minBlockedUDPDelay, maxBlockedUDPDelay = time.Minute, 15 * time.Minute
	// These bound the wait after a refusal while no STUN server answers, when a
	// relay would probably be of no use.
	minUnmappedRefusalDelay, maxUnmappedRefusalDelay = 2 * time.Second, 30 * time.Second
	// blockedUDPResumeDelay replaces that delay while open streams can still be saved.
	blockedUDPResumeDelay = 20 * time.Second

	// resumeAttemptCount attempts fit in whatever remains of the resume window.
	resumeAttemptCount = 8
)

// getExponentialDelay returns initial doubled exponent times, up to limit, less a
// random part of up to a quarter so that clients which failed together spread out.
func getExponentialDelay(initial, limit time.Duration, exponent int) time.Duration {
	delay := min(initial<<min(exponent, 20), limit)
	return delay - rand.N(delay/4)
}

// backoff paces the attempts of sessions that have no healthy path. It outlives
// sessions, because a network that failed one will fail the next. The zero value
// permits an attempt at once.
type backoff struct {
	lastFailure *rendezvous.Failure
	failureTime time.Time
	delay       time.Duration

	signalingFailureCount, matchFailureCount int
	// silentMatchCount counts consecutive matches in which no UDP reply arrived.
	silentMatchCount int
	silentMatchTime  time.Time
	silentMatchDelay time.Duration
	worksWithoutSTUN bool
}

func (b *backoff) recordSuccess(hasMapping bool) { *b = backoff{worksWithoutSTUN: !hasMapping} }

func (b *backoff) recordFailure(now time.Time, failure *rendezvous.Failure) {
	b.lastFailure, b.failureTime, b.delay = failure, now, 0
	if !failure.LacksMapping || failure.Stage == rendezvous.StageHandshake || failure.Stage == rendezvous.StageBridge {
		b.silentMatchCount = 0
	}
	switch failure.Stage {
	case rendezvous.StageSTUN:
		b.delay = stunRetryDelay
	case rendezvous.StageFront, rendezvous.StageBroker:
		switch hint := failure.GetRetryAfter(); {
		case hint == 0:
			b.delay = getExponentialDelay(minRetryDelay, maxSignalingDelay, b.signalingFailureCount)
			b.signalingFailureCount++
		case failure.LacksMapping && !b.worksWithoutSTUN:
			b.delay = max(hint, getExponentialDelay(minUnmappedRefusalDelay, maxUnmappedRefusalDelay, b.signalingFailureCount))
			b.signalingFailureCount++
		default:
			b.delay = hint
		}
	default:
		b.signalingFailureCount = 0
		if b.matchFailureCount++; b.matchFailureCount > immediateRetryCount {
			b.delay = getExponentialDelay(time.Second, maxMatchDelay, b.matchFailureCount-immediateRetryCount)
		}
		if failure.IndicatesBlockedUDP() {
			b.silentMatchCount++
			b.silentMatchTime = now
			b.silentMatchDelay = getExponentialDelay(minBlockedUDPDelay, maxBlockedUDPDelay, max(b.silentMatchCount-b.getBlockedUDPThreshold(), 0))
		}
	}
}

func (b *backoff) getBlockedUDPThreshold() int {
	if b.worksWithoutSTUN {
		return blockedUDPThresholdWithoutSTUN
	}
	return blockedUDPThreshold
}

// getRetryTime returns when the next attempt may start. resumeTimeLeft is positive
// if streams break unless the session reconnects within it.
func (b *backoff) getRetryTime(resumeTimeLeft time.Duration) time.Time {
	return b.failureTime.Add(clampToResumeWindow(b.delay, resumeTimeLeft))
}

func clampToResumeWindow(delay, resumeTimeLeft time.Duration) time.Duration {
	if resumeTimeLeft <= 0 {
		return delay
	}
	return min(delay, max(resumeTimeLeft/resumeAttemptCount, minRetryDelay))
}

// requiresMapping reports whether an attempt must end, before it takes a slot,
// unless a STUN server answers.
func (b *backoff) requiresMapping(now time.Time, resumeTimeLeft time.Duration) bool {
	delay := b.silentMatchDelay
	if resumeTimeLeft > 0 {
		delay = min(delay, blockedUDPResumeDelay)
	}
	return b.silentMatchCount >= b.getBlockedUDPThreshold() && now.Sub(b.silentMatchTime) < delay
}

// allowsHedging reports whether a slow attempt may be overlapped by another.
func (b *backoff) allowsHedging(hasMapping bool, resumeTimeLeft time.Duration) bool {
	return (hasMapping || b.worksWithoutSTUN && b.silentMatchCount < b.getBlockedUDPThreshold()) &&
		(b.matchFailureCount <= immediateRetryCount || resumeTimeLeft > 0)
}

// spareBackoff paces one session's requests for spares.
type spareBackoff struct {
	failureCount int
	retryTime    time.Time
}

func (b *spareBackoff) recordFailure(now time.Time, failure *rendezvous.Failure) {
	delay := getExponentialDelay(minRetryDelay, maxSpareDelay, b.failureCount)
	if hint := failure.GetRetryAfter(); hint > 0 {
		delay = max(hint, getExponentialDelay(minSpareRefusalDelay, maxSpareDelay, b.failureCount))
	}
	// Requests that were sent together and fail together count once.
	if now.After(b.retryTime) {
		b.failureCount++
		b.retryTime = now.Add(delay)
	}
}
