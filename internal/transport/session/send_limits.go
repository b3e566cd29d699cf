package session

import (
	"cmp"
	"time"

	"pathfrost.org/pathfrost/internal/transport/congestion"
	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// journal/session-congestion-control.md has the measurements.
const (
	// urgentAllowance is how far control frames and interactive data may exceed a window.
	urgentAllowance = 4 * congestion.PacketSize
	// maxUrgentRateLead is how far they may run ahead of the session's rate limit.
	maxUrgentRateLead = 500 * time.Millisecond
	// lowLatencyHold spans the pauses of a conversation.
	lowLatencyHold = 10 * time.Second
	// rateLimitBurst is the time whose packets leave together under that limit.
	rateLimitBurst = 20 * time.Millisecond
	// A fallback path's carrier sends acknowledgements of its own. With throttledFallbackBytes for each one
	// that the session may send, they leave the uplink room for the rendezvous that ends the fallback.
	throttledFallbackBytes = 3 << 10
)

// getBytesInFlight returns what counts against the session's window. The packets of an
// overtaken path are excluded, so the other paths inherit its share.
func (e *engine) getBytesInFlight() (totalBytes int) {
	for _, path := range e.paths {
		if !e.isOvertaken(path) {
			totalBytes += path.history.GetBytesInFlight()
		}
	}
	return totalBytes
}

// getSendRate returns the most bytes per second that the session may send.
func (e *engine) getSendRate() (rate float64) {
	for _, path := range e.paths {
		if !path.isUnused {
			rate += path.limit.GetRate()
		}
	}
	return min(rate, e.getSharedRate())
}

// getSharedRate returns the bound that the access link and the rate limit set on all paths together.
func (e *engine) getSharedRate() float64 {
	if e.rateLimit > 0 {
		return min(e.controller.GetRate(), e.rateLimit)
	}
	return e.controller.GetRate()
}

// getSendTime returns when congestion control lets path send, or Never if that takes an
// acknowledgement.
func (e *engine) getSendTime(path *pathState, isUrgent bool) monotime.Time {
	excess := max(path.history.GetBytesInFlight()-e.getPathWindow(path), e.getBytesInFlight()-e.controller.GetWindow())
	sendAt := e.controller.GetSendTime(e.now, &path.limit)
	switch {
	case path.history.Len() >= maxPacketsInFlight || excess >= urgentAllowance || (excess >= 0 && !isUrgent):
		return monotime.Never
	case isUrgent || sendAt <= e.now:
		return e.now
	}
	return sendAt
}

func (e *engine) setRateLimit(bytesPerSecond float64) {
	e.rateLimit = bytesPerSecond
	if bytesPerSecond <= 0 {
		e.ratePacer = congestion.Pacer{}
	}
}

// getRateLimit returns the bytes per second that streams may send on path, or zero without a limit.
func (e *engine) getRateLimit(path *pathState) float64 {
	if interval := e.ackPacer.GetInterval(); path.IsFallback && interval > 0 {
		rate := throttledFallbackBytes / interval.Seconds()
		return min(cmp.Or(e.rateLimit, rate), rate)
	}
	return e.rateLimit
}

// getRateLimitTime returns when the session's rate limit allows a packet.
func (e *engine) getRateLimitTime(isUrgent bool) monotime.Time {
	var debt time.Duration
	if isUrgent {
		debt = maxUrgentRateLead
	}
	return e.ratePacer.GetSendTime(e.now.Add(debt)).Add(-debt)
}

// recordLatencyNeed keeps the access link's queue short after a message or a datagram. The first
// bytes of a transfer look like a message, so its later ones cancel that.
func (e *engine) recordLatencyNeed(stream *streamState, isNeeded bool) {
	if isNeeded && stream != e.control {
		e.sparseStreamID = stream.id
		e.controller.RequireLowLatency(e.now.Add(lowLatencyHold))
	} else if stream.id == e.sparseStreamID && stream.turn.class == classBulk {
		e.controller.RequireLowLatency(e.now)
	}
}
