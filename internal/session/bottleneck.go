package session

import "time"

// If the client's own link is the bottleneck, more paths add no capacity. Each
// adds its least window to one queue, and the losses then cause reinjection.
// When all paths are congested together, all but the busiest are therefore
// suspended. A suspended path resumes once a ping passes it without meeting the
// busiest path's queue. journal/session-scheduler.md has the measurements.

const (
	// minSharedDelay is the least queueing delay of a ping that is not jitter.
	minSharedDelay = 30 * time.Millisecond
	// sharedDelayDivisor allows for the part of the busiest path's queue that is
	// in its relay, and for its delayed acknowledgements.
	sharedDelayDivisor = 4
	// clearPingCount pings in a row must meet no queue.
	clearPingCount = 3
	// independenceHold exempts a path that has proved independent, because each
	// suspension idles it for a round trip.
	independenceHold = 10 * time.Second
)

// findBusiestPath returns the path of the best tier that should carry bulk data
// if only one does, or nil.
func (e *engine) findBusiestPath() *pathState {
	var busiest *pathState
	tier, highestRate := e.getBestTier(), -1.0
	for _, path := range e.paths {
		if path == e.reservedPath || e.getTier(path) != tier {
			continue
		}
		rate := path.sendMeter.getRate(e.now)
		if path.isSuspended {
			rate = -1 / (2 + rate) // Below every path that is in use, in the same order.
		}
		if rate > highestRate {
			busiest, highestRate = path, rate
		}
	}
	return busiest
}

func (e *engine) updateSuspensions() {
	hasBacklog := e.now < e.bulkAt+bulkHold
	isCongested, hasSuspendedPath := hasBacklog && len(e.paths) > 1, false
	for _, path := range e.paths {
		path.isSuspended = path.isSuspended && hasBacklog
		hasSuspendedPath = hasSuspendedPath || path.isSuspended
		if path.isVerified && !path.isSuspended && path != e.reservedPath {
			isCongested = isCongested && path.isCongested(e.now)
		}
	}
	if !isCongested && !hasSuspendedPath {
		return
	}
	busiest := e.findBusiestPath()
	if busiest == nil {
		return
	}
	busiest.isSuspended = false
	for _, path := range e.paths {
		switch {
		case path == busiest || path == e.reservedPath || !path.isVerified:
		case path.isSuspended:
			e.probeSuspendedPath(path, busiest)
		case isCongested && e.now >= path.independentUntil:
			path.isSuspended, path.sharingProbeAt, path.hasPingSample, path.clearCount = true, e.now, false, 0
		}
	}
}

// probeSuspendedPath evaluates the last ping on path, and sends the next when it is due.
func (e *engine) probeSuspendedPath(path, busiest *pathState) {
	if path.records.count > 0 {
		return
	}
	if path.hasPingSample {
		path.hasPingSample = false
		threshold := max(minSharedDelay, (busiest.latestRTT-busiest.getMinRTT())/sharedDelayDivisor)
		if path.latestRTT-path.getMinRTT() >= threshold {
			path.clearCount = 0
		} else if path.clearCount++; path.clearCount < clearPingCount {
			path.sharingProbeAt = e.now
		} else {
			path.isSuspended = false
			if busiest.hasQueue() && !busiest.isLate {
				path.independentUntil = e.now + independenceHold
			}
			return
		}
	}
	if e.now >= path.sharingProbeAt {
		path.sharingProbeAt = e.now + activeProbeInterval
		e.sendRecord(path, frame{kind: framePing}, nil)
	}
}
