package transport

import (
	"sync/atomic"
	"time"
)

const (
	// maxRoundTrip keeps a front that answers slowly from extending timeouts without bound.
	maxRoundTrip = 6 * time.Second
	// On a fast link, a PING is late after four round trips, kept between minPingDelay and maxPingDelay.
	minPingDelay = 500 * time.Millisecond
	maxPingDelay = 2 * time.Second
	// After a late PING has been answered, the next ones get lateAnswerFactor times as long, up to
	// maxRoundTrip, for lateAnswerLifetime. That spans several offers of one client.
	lateAnswerFactor   = 2
	lateAnswerLifetime = 10 * time.Minute
)

// roundTripEstimate is the last round trip that a handshake or a PING took. All fronts share
// it, since a long one comes from the host's own link. It is safe for concurrent use, and
// the zero value has no sample.
type roundTripEstimate struct {
	nanoseconds atomic.Int64
	lateAnswer  atomic.Pointer[lateAnswer]
}

// lateAnswer shows that a silent connection was only slow, so that a dial beside it is wasted.
type lateAnswer struct {
	delay      time.Duration
	expiryTime time.Time
}

// recordPing is recordSample for the answer to a PING.
func (e *roundTripEstimate) recordPing(sample time.Duration) {
	if sample > e.getUsualPingDelay() {
		delay := min(max(lateAnswerFactor*sample, e.getLateAnswerDelay()), maxRoundTrip)
		e.lateAnswer.Store(&lateAnswer{delay, time.Now().Add(lateAnswerLifetime)})
	}
	e.recordSample(sample)
}

// getLateAnswerDelay returns how long a front may be silent and still answer, or 0 if none has been slow.
func (e *roundTripEstimate) getLateAnswerDelay() time.Duration {
	if last := e.lateAnswer.Load(); last != nil && time.Now().Before(last.expiryTime) {
		return last.delay
	}
	return 0
}

func (e *roundTripEstimate) recordSample(sample time.Duration) {
	e.nanoseconds.Store(int64(min(sample, maxRoundTrip)))
}

func (e *roundTripEstimate) getDuration() time.Duration { return time.Duration(e.nanoseconds.Load()) }

// scaleTimeout returns minTimeout, or roundTripCount round trips if those take longer.
func (e *roundTripEstimate) scaleTimeout(minTimeout time.Duration, roundTripCount int) time.Duration {
	return max(minTimeout, time.Duration(roundTripCount)*e.getDuration())
}

// getPingDelay returns how long a PING may take before new requests avoid its connection.
func (e *roundTripEstimate) getPingDelay() time.Duration {
	return max(e.getUsualPingDelay(), e.getLateAnswerDelay())
}

func (e *roundTripEstimate) getUsualPingDelay() time.Duration {
	return e.scaleTimeout(min(e.scaleTimeout(minPingDelay, 4), maxPingDelay), 2)
}

// getConnectStagger returns how long a dial runs before the next front is dialed too.
func (e *roundTripEstimate) getConnectStagger() time.Duration {
	return max(min(e.scaleTimeout(connectStagger, 3), maxConnectStagger), e.getLateAnswerDelay())
}
