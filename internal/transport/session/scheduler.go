package session

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/congestion"
	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// journal/failover.md has the measurements.
const (
	// urgentAllowance is how far control frames and interactive data may exceed a window.
	urgentAllowance = 4 * congestion.PacketSize
	// urgentRateDebt is how far they may run ahead of the session's rate limit.
	urgentRateDebt = 500 * time.Millisecond
	// rateLimitBurst is the time whose packets leave together under that limit.
	rateLimitBurst = 20 * time.Millisecond
	// A flow that one path can carry moves to another only if that is faster by more
	// than 1/primaryBiasDivisor, because each move reorders it.
	primaryBiasDivisor = 4
)

// getRank orders paths by how safe they are for data. Lower is better.
func (p *pathState) getRank() int {
	switch {
	case p.health != healthResponsive:
		return 2 + int(p.health)
	case !p.isConfirmed:
		return 2
	case p.isRetiring:
		return 1
	}
	return 0
}

// isBetter reports whether data should prefer path to other, which may be nil.
func (e *engine) isBetter(path, other *pathState) bool {
	if other == nil || path.getRank() != other.getRank() {
		return other == nil || path.getRank() < other.getRank()
	}
	return e.getBiasedRTT(path) < e.getBiasedRTT(other)
}

func (e *engine) getBiasedRTT(path *pathState) time.Duration {
	if path == e.primaryPath {
		return path.rtt.Smoothed - path.rtt.Smoothed/primaryBiasDivisor
	}
	return path.rtt.Smoothed
}

// findBestPath returns the best path other than excluded, or nil.
func (e *engine) findBestPath(excluded *pathState) (best *pathState) {
	for _, path := range e.paths {
		if path != excluded && e.isBetter(path, best) {
			best = path
		}
	}
	return best
}

// getSendTime returns when congestion control lets path send, or Never if that takes an
// acknowledgement.
func (e *engine) getSendTime(path *pathState, isUrgent bool) monotime.Time {
	excess := path.history.GetBytesInFlight() - path.controller.GetWindow()
	switch {
	case path.history.Len() >= maxPacketsInFlight || excess >= urgentAllowance || (excess >= 0 && !isUrgent):
		return monotime.Never
	case isUrgent || path.controller.GetSendTime() <= e.now:
		return e.now
	}
	return path.controller.GetSendTime().Add(path.controller.GetBurst())
}

// selectPath returns the path that should take a packet now, or nil and the time to ask again.
func (e *engine) selectPath(best *pathState, isUrgent bool) (selected *pathState, retryAt monotime.Time) {
	if retryAt = e.getSendTime(best, isUrgent); retryAt <= e.now {
		return best, retryAt
	}
	for _, path := range e.paths {
		if path == best || path.getRank() != best.getRank() || !e.allowsStreamFrames(path) || !e.shortensDelivery(path) {
			continue
		}
		if sendAt := e.getSendTime(path, isUrgent); sendAt > e.now {
			retryAt = min(retryAt, sendAt)
		} else if e.isBetter(path, selected) {
			selected = path
		}
	}
	return selected, retryAt
}

// shortensDelivery reports whether a packet on path would arrive before the faster paths
// have delivered all that is waiting.
func (e *engine) shortensDelivery(path *pathState) bool {
	var earlierBytes float64
	for _, other := range e.paths {
		if lead := e.getBiasedRTT(path) - e.getBiasedRTT(other); lead > 0 && other.getRank() == path.getRank() {
			earlierBytes += other.controller.GetRate() * lead.Seconds() / 2
		}
	}
	return float64(e.sendableBytes) >= earlierBytes
}

func (e *engine) setRateLimit(bytesPerSecond float64) {
	if e.rateLimit = bytesPerSecond; bytesPerSecond <= 0 {
		e.ratePacer = congestion.Pacer{}
	}
}

// getRateLimitTime returns when the session's rate limit allows a packet.
func (e *engine) getRateLimitTime(isUrgent bool) monotime.Time {
	sendAt := e.ratePacer.GetSendTime()
	if isUrgent {
		sendAt = sendAt.Add(-urgentRateDebt)
	}
	if sendAt <= e.now {
		return e.now
	}
	return sendAt.Add(rateLimitBurst)
}

// schedule sends what is queued and allowed, and returns when it can send more.
func (e *engine) schedule() monotime.Time {
	best := e.findBestPath(nil)
	if best == nil || !e.allowsStreamFrames(best) {
		return monotime.Never
	}
	if best.health == healthResponsive {
		e.primaryPath = best
	}
	e.sendCopies()
	for {
		if !e.sendQueue.hasClass(classResend) && e.rescueLatePacket(best) {
			continue
		}
		class := e.getNextClass()
		if class == classNone {
			e.backlogAt = monotime.Never
			return min(e.sendCopies(), e.rescueSlowPackets())
		}
		isUrgent := class == classInteractive
		path, retryAt := (*pathState)(nil), e.getRateLimitTime(isUrgent)
		if e.bulk.isRateLimited = retryAt > e.now; !e.bulk.isRateLimited || e.controlFrames.Len() > 0 {
			path, retryAt = e.selectPath(best, isUrgent)
		}
		if path == nil {
			e.backlogAt = min(e.backlogAt, e.now)
			return min(e.sendCopies(), retryAt)
		}
		lowestClass := classBulk
		if e.bulk.isRateLimited {
			lowestClass = classNone
		} else if e.getSendTime(path, false) > e.now || e.getRateLimitTime(false) > e.now {
			lowestClass = classInteractive
		}
		e.startPacket(path)
		e.appendQueuedFrames(path, lowestClass)
		e.finishPacket(path)
	}
}

// rescueLatePacket requeues one packet of a late path, if best could send it. One at a
// time, so that little is sent twice when the late path recovers.
func (e *engine) rescueLatePacket(best *pathState) bool {
	if best.health != healthResponsive {
		return false
	}
	for _, path := range e.paths {
		if path.health != healthResponsive && path.history.Len() > 0 && e.requeueOldest(path) {
			return true
		}
	}
	return false
}

// getNextClass returns the most urgent class that has frames to send.
func (e *engine) getNextClass() sendClass {
	if e.controlFrames.Len() > 0 {
		return classInteractive
	}
	return e.sendQueue.getFirstClass()
}

// appendQueuedFrames fills the current packet with control frames, and with the data of
// streams down to lowestClass.
func (e *engine) appendQueuedFrames(path *pathState, lowestClass sendClass) {
	for e.controlFrames.Len() > 0 && e.output.getFreeBytes() > 0 {
		e.output.appendReliable(e.controlFrames.Pop(), nil)
	}
	for e.output.getFreeBytes() > 0 {
		stream := e.sendQueue.getNext(lowestClass)
		if stream == nil {
			return
		}
		size := e.appendStreamFrame(path, stream)
		if e.rateLimit > 0 && stream != e.control {
			e.ratePacer.Charge(e.now, size, e.rateLimit, rateLimitBurst)
		}
		e.sendQueue.charge(stream, size)
		e.updateSender(stream)
	}
}
