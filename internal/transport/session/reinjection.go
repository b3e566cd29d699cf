package session

import (
	"slices"
	"time"
)

// scheduleReinjection takes one step towards resending data of a closed or
// late path. Records of a late path are queued one at a time, when another path
// has room, so that a path that recovers has caused few duplicates. A retiring
// path still delivers what it has, and copies would only delay new data.
func (e *engine) scheduleReinjection() bool {
	if e.retransmissions.count > 0 {
		pending := e.retransmissions.get(0)
		target := e.findFastestPath(func(path *pathState) bool { return e.hasRoomForCopy(path, pending) && !path.isOverdue(e.now) })
		if target == nil {
			target = e.findFastestPath(func(path *pathState) bool { return e.hasRoomForCopy(path, pending) })
		}
		if target != nil {
			e.sendRetransmission(target)
		}
		return target != nil
	}
	var source *pathState
	var oldest *record
	bestTier := e.getBestTier()
	if bestTier == tierSuspect {
		return false
	}
	for _, path := range e.paths {
		// If every path is late, only a suspect one's data is moved.
		if path.reinjectedCount == path.records.count || (bestTier == tierLate && e.getTier(path) == tierLate) {
			continue
		}
		candidate := path.records.get(path.reinjectedCount)
		if (e.getTier(path) >= tierLate || e.now >= candidate.overdueAt) && (oldest == nil || candidate.sentAt < oldest.sentAt) && e.allowsReinjection(path) {
			source, oldest = path, candidate
		}
	}
	isTarget := func(target *pathState) bool {
		// A copy would wait in the same queue unless target has overtaken the original.
		isFaster := !target.isOverdue(e.now) && (target.sampleSentAt > oldest.sentAt || !target.hasQueue())
		return (isFaster || e.getTier(source) >= tierLate) && e.hasRoomForCopy(target, oldest)
	}
	if source == nil || e.findFastestPath(isTarget) == nil {
		return false
	}
	if e.isSaturated() && !source.isRetiring {
		e.reinjectionCredit = max(e.reinjectionCredit-float64(oldest.size), -e.getCreditLimit())
	}
	e.reinjectOldest(source)
	return true
}

// hasRoomForCopy gives a copy the same room as its stream's new frames. Otherwise
// a steady flow of interactive frames could keep its own missing data waiting.
func (e *engine) hasRoomForCopy(path *pathState, original *record) bool {
	if original.kind == frameData && original.length <= interactiveBytes && original.stream.sendMeter.getRate(e.now) < sparseBytes {
		return e.hasInteractiveRoom(path)
	}
	// The stream waits for this data, so it need not wait for a full path to drain.
	return path != e.reservedPath && path.bytesInFlight < e.getCap(path)+minCap
}

// allowsReinjection limits copies from paths that are only slow. In a saturated
// session each displaces new data, and on a congested client link they would
// cause the losses that cause more copies. A late path blocks the stream, so its
// data is always copied.
func (e *engine) allowsReinjection(source *pathState) bool {
	return !e.isSaturated() || source.isRetiring || source.isLate || e.reinjectionCredit > lateCreditShare*e.getCreditLimit()
}

// getCreditLimit bounds reinjectionCredit, above and below zero, by the bytes
// acknowledged in about the last second.
func (e *engine) getCreditLimit() float64 {
	rate := 0.0
	for _, path := range e.paths {
		rate += path.sendMeter.getRate(e.now)
	}
	return max(rate, minCap)
}

// addReinjectionCredit accounts for size acknowledged bytes.
func (e *engine) addReinjectionCredit(size int) {
	e.reinjectionCredit = min(e.reinjectionCredit+reinjectionShare*float64(size), e.getCreditLimit())
}

// getOverdueDelay returns how long a frame of size bytes, sent now, may wait on a
// path that is not silent. The expected delay is limited to what the cap intends,
// because a path whose carrier has collapsed would otherwise excuse itself.
func (e *engine) getOverdueDelay(path *pathState, size int) time.Duration {
	drainTime := convertSeconds(float64(path.bytesInFlight+size) / path.getMaxRate())
	limit := max(path.getCapDuration(false, e.lowestRTT), path.getMinRTT()+drainTime/2)
	expectedDelay := min(max(path.estimateDelay(e.now), path.smoothedRTT), limit)
	return time.Duration(overdueFactor * float64(expectedDelay+path.getLateMargin()))
}

// detectCarrierTimeout handles an acknowledgement that is gap later than expected.
// After a retransmission timeout a carrier's window is one packet, and refilling
// the old cap would hold back the stream for seconds. If the other paths are
// delayed too, the cause is more likely a queue, which leaves the window intact.
func (e *engine) detectCarrierTimeout(path *pathState, gap time.Duration) {
	isTimely := func(other *pathState) bool { return other != path && other.isVerified && !other.isCongested(e.now) }
	if gap <= path.getMinRTT()+carrierTimeoutMargin || path.bytesInFlight <= 2*initialCap || !slices.ContainsFunc(e.paths, isTimely) {
		return
	}
	path.restartStartup(path.bytesInFlight)
	for index := range path.records.count {
		path.records.get(index).overdueAt = e.now
	}
}

// scheduleRace takes one step towards using an idle path for data that it would
// deliver sooner than the path that has it. Otherwise one slow path would delay
// the end of every transfer, and hold back a stream's window.
func (e *engine) scheduleRace() bool {
	if e.isMetered || e.sendableBytes > 0 || len(e.paths) < 2 {
		return false
	}
	for _, source := range e.paths {
		if source.racedCount = max(source.racedCount, source.reinjectedCount); source.racedCount == source.records.count {
			continue
		}
		candidate, newest := *source.records.get(source.racedCount), source.records.get(source.records.count-1)
		if candidate.kind != frameData || !candidate.trimAcknowledged() {
			source.racedCount++
			return true
		}
		target := e.findFastestPath(func(path *pathState) bool {
			return candidate.pathMask&path.mask == 0 && e.hasBulkRoom(path) && !path.isOverdue(e.now)
		})
		if target == nil {
			continue
		}
		// A spare that has never carried data would start with the carrier's initial
		// congestion window when it is needed. Copies of a steady flow open that window.
		warmBytes := max(provenBytes, uint64(warmUpRoundTrips*candidate.stream.sendMeter.getRate(e.now)*target.getMinRTT().Seconds()))
		isWarmUp := target.sentPosition < warmBytes && !source.hasQueue() && candidate.stream.sendMeter.getRate(e.now) >= sparseBytes
		if !isWarmUp && !e.wouldWinRace(source, newest, target) {
			continue
		}
		source.records.get(source.racedCount).pathMask |= target.mask
		source.racedCount++
		if isWarmUp || e.wouldWinRace(source, &candidate, target) {
			e.counters.ReinjectedBytes += candidate.length
			e.sendCopy(target, candidate.frame, candidate.stream, candidate.pathMask)
		}
		return true
	}
	return false
}

// wouldWinRace reports whether a copy on target would clearly arrive before the
// original on source. Any copy may win against a path that is not yet measured.
func (e *engine) wouldWinRace(source *pathState, original *record, target *pathState) bool {
	if source.deliveredBytes < provenBytes && original.bytesAhead >= minQueueSample {
		return true
	}
	sourceDelay := original.sentAt + source.estimateRTT(original.bytesAhead+original.size) - source.getMinRTT()/2 - e.now
	targetDelay := target.estimateDelay(e.now) - target.getMinRTT()/2
	if e.isSaturated() && !target.hasQueue() {
		// A transfer ends only once, so its last frames need no margin against needless copies.
		return sourceDelay > targetDelay
	}
	return sourceDelay > targetDelay*5/4+target.getMinRTT()/2
}
