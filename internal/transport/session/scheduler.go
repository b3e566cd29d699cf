package session

import (
	"slices"
	"time"
)

// The scheduler sends, in this order: resets and window updates, interactive
// frames, reinjected data, sparse streams, and bulk streams. The first two
// bypass the paths' caps. Streams of one class take turns, a frame at a time.

func (e *engine) schedule() {
	e.scheduleAt, e.lowestRTT = never, maxMinRTT
	awaitsRecovery := e.isSaturated() && e.reinjectionCredit < e.getCreditLimit()/2
	for _, path := range e.paths {
		e.lowestRTT, path.awaitsRecovery = min(e.lowestRTT, path.getMinRTT()), awaitsRecovery
	}
	e.updateReservedPath()
	e.scheduleInteractive()
	for e.scheduleControlFrame() || e.scheduleReinjection() || e.scheduleNewData() || e.scheduleRace() {
	}
	if e.backlogBytes == 0 {
		e.backlogAt = never
	} else if e.backlogAt = min(e.backlogAt, e.now); e.now >= e.backlogAt+bulkDelay {
		e.bulkAt = e.now
	}
	if e.sendableBytes == 0 {
		e.sendableAt = never
	} else if e.sendableAt = min(e.sendableAt, e.now); e.now >= e.sendableAt+bulkDelay {
		e.saturatedAt = e.now
	}
}

// isSaturated reports whether data has recently waited for room on the paths.
// Unlike isBulk, it concerns only this direction and ignores the peer's window.
func (e *engine) isSaturated() bool { return e.now < e.saturatedAt+bulkHold }

// hasReached reports whether at has come. If not, the scheduler runs again then.
func (e *engine) hasReached(at instant) bool {
	if e.now < at {
		e.scheduleAt = min(e.scheduleAt, at)
	}
	return e.now >= at
}

func (e *engine) getTier(path *pathState) pathTier {
	switch {
	case !e.isClient && !path.hasHello:
		// The stream acknowledgements behind the hello say where to resume.
		return tierUnusable
	case path.isSuspect:
		return tierSuspect
	case path.isLate:
		return tierLate
	case path.isRetiring:
		return tierRetiring
	case !path.isVerified:
		return tierUnverified
	}
	return tierHealthy
}

func (e *engine) getBestTier() pathTier {
	best := tierSuspect
	for _, path := range e.paths {
		best = min(best, e.getTier(path))
	}
	return best
}

func (e *engine) hasInteractiveStream() bool {
	return e.now < e.sentInteractiveAt+interactiveHold && !e.interactiveStream.isRemoved && e.interactiveStream.interactiveRun > 0
}

func (e *engine) getCap(path *pathState) int {
	return path.getCap(e.reservedPath == nil && e.hasInteractiveStream(), e.lowestRTT)
}

// findFastestPath returns the eligible path of the best tier with the least
// estimated delay, or nil.
func (e *engine) findFastestPath(isEligible func(*pathState) bool) *pathState {
	var fastest *pathState
	tier, leastDelay := e.getBestTier(), never
	for _, path := range e.paths {
		if e.getTier(path) != tier || !path.canAppend() || !isEligible(path) {
			continue
		}
		if delay := path.estimateDelay(e.now); delay < leastDelay {
			fastest, leastDelay = path, delay
		}
	}
	return fastest
}

func (e *engine) hasBulkRoom(path *pathState) bool {
	return path != e.reservedPath && path.bytesInFlight < e.getCap(path)
}

func (e *engine) hasPacedRoom(path *pathState) bool {
	return e.hasBulkRoom(path) && e.hasReached(path.pacedUntil-pacingBurst)
}

func (e *engine) hasInteractiveRoom(path *pathState) bool {
	return path.bytesInFlight < e.getCap(path)+interactiveAllowance
}

func (e *engine) allowsNewRecord() bool {
	count := e.retransmissions.count
	for _, path := range e.paths {
		count += path.records.count - path.reinjectedCount
	}
	return count < maxRecordCount
}

func (e *engine) scheduleControlFrame() bool {
	if e.controlFrames.count == 0 {
		return false
	}
	path := e.findFastestPath(func(*pathState) bool { return true })
	if path != nil {
		e.sendRecord(path, e.controlFrames.pop(), nil)
	}
	return path != nil
}

func (e *engine) scheduleInteractive() {
	for e.interactiveQueue.count > 0 {
		stream := e.interactiveQueue.pop()
		if !stream.hasSendable() {
			stream.isQueued = false
			continue
		}
		path := e.findFastestPath(e.hasInteractiveRoom)
		if path == nil || !e.allowsNewRecord() || stream.sendableBytes > interactiveBytes {
			e.sparseQueue.push(stream)
			continue
		}
		if e.now >= stream.sendMeter.updatedAt+interactivePause {
			stream.interactiveRun++
		}
		if stream.interactiveRun >= interactiveFrameCount && stream != e.control {
			e.interactiveStream, e.sentInteractiveAt, e.interactiveAt = stream, e.now, e.now
		}
		if f := e.sendNewData(path, stream, interactiveBytes); !e.isMetered && stream != e.control {
			e.duplicateFrame(path, f, stream)
		}
	}
}

// duplicateFrame sends f on a second path, through another relay if possible.
func (e *engine) duplicateFrame(first *pathState, f frame, stream *streamState) {
	second := e.findFastestPath(func(path *pathState) bool {
		return path != first && !path.sharesRelay(first) && e.hasInteractiveRoom(path)
	})
	if second == nil {
		second = e.findFastestPath(func(path *pathState) bool { return path != first && e.hasInteractiveRoom(path) })
	}
	if second != nil && e.duplicationMeter.take(e.now, int(f.length)+maxHeaderSize) {
		e.counters.DuplicatedBytes += f.length
		first.records.get(first.records.count - 1).pathMask |= second.mask
		e.sendCopy(second, f, stream, first.mask)
	}
}

func (e *engine) scheduleNewData() bool {
	streams := &e.sparseQueue
	if streams.count == 0 || (e.sparseRun >= maxSparseRun && e.bulkQueue.count > 0) {
		streams = &e.bulkQueue
	}
	if streams.count == 0 {
		return false
	}
	if stream := *streams.get(0); !stream.hasSendable() {
		streams.pop().isQueued = false
		return true
	}
	// New data on an overdue path would wait behind the carrier's loss recovery.
	path := e.findFastestPath(func(path *pathState) bool {
		return e.hasPacedRoom(path) && (!path.isOverdue(e.now) || len(e.paths) == 1)
	})
	if path == nil || !e.allowsNewRecord() || e.wouldDelayReassembly(path, *streams.get(0)) {
		return false
	}
	if e.sparseRun++; streams == &e.bulkQueue {
		e.sparseRun = 0
	}
	stream := streams.pop()
	stream.interactiveRun = 0
	f := e.sendNewData(path, stream, path.getPayloadSize())
	// A flow that its application paces needs no more, and would only be delayed.
	if e.isSaturated() && path.deliveredBytes >= provenBytes {
		rate := float64(e.getCap(path)) / path.getCapDuration(false, e.lowestRTT).Seconds() * path.getPacingGain()
		path.pacedUntil = max(path.pacedUntil, e.now) + convertSeconds(float64(f.length)/rate)
	}
	return true
}

// wouldDelayReassembly reports whether the paths that are faster than
// candidate, although full now, would deliver all sendable data before
// candidate delivers one frame (earliest completion first).
func (e *engine) wouldDelayReassembly(candidate *pathState, stream *streamState) bool {
	delay, tier := candidate.estimateDelay(e.now), e.getTier(candidate)
	// A waiting writer has more data than is sendable. A backlog that has already
	// lasted for delay will probably last as long again.
	if stream.isWriterWaiting && e.now-e.sendableAt >= delay {
		return false
	}
	deliverableBytes := 0.0
	for _, path := range e.paths {
		if path != e.reservedPath && e.getTier(path) == tier {
			deliverableBytes += max(delay-path.estimateDelay(e.now), 0).Seconds() * path.averageRate
		}
	}
	return deliverableBytes > float64(max(e.sendableBytes, 1))
}

func (p *pathState) sharesRelay(other *pathState) bool {
	return p != other && p.group != 0 && p.group == other.group
}

func (e *engine) hasSibling(path *pathState) bool {
	return slices.ContainsFunc(e.paths, func(other *pathState) bool { return other.isHealthy() && other.sharesRelay(path) })
}

// reconsiderReservedPath lets a new path replace a reserved path that idles a whole relay.
func (e *engine) reconsiderReservedPath() {
	if e.reservedPath != nil && !e.hasSibling(e.reservedPath) {
		e.reservedPath = nil
	}
}

// updateReservedPath keeps one path free of bulk data while a stream is
// interactive. It prefers a second carrier of a relay, which costs no capacity,
// and otherwise never takes the path with the highest rate.
func (e *engine) updateReservedPath() {
	if !e.hasInteractiveStream() {
		e.reservedPath = nil
		return
	}
	reserved := e.reservedPath
	var widest *pathState
	for _, path := range e.paths {
		if path != reserved && e.getTier(path) == tierHealthy && (widest == nil || path.averageRate > widest.averageRate) {
			widest = path
		}
	}
	if widest != nil && reserved != nil && reserved.err == nil && reserved.isHealthy() {
		return
	}
	e.reservedPath = nil
	leastCost := never
	for _, path := range e.paths {
		if widest == nil || path == widest || e.getTier(path) != tierHealthy {
			continue
		}
		cost := path.estimateDelay(e.now)
		if !e.hasSibling(path) {
			cost += time.Second
		}
		if cost < leastCost {
			e.reservedPath, leastCost = path, cost
		}
	}
}

// tokenBucket limits duplication to duplicationRate.
type tokenBucket struct {
	tokens    float64
	updatedAt instant
}

func (b *tokenBucket) take(now instant, size int) bool {
	b.tokens = min(b.tokens+(now-b.updatedAt).Seconds()*duplicationRate, duplicationBurst)
	b.updatedAt = now
	if b.tokens < float64(size) {
		return false
	}
	b.tokens -= float64(size)
	return true
}
