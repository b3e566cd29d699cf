package session

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

// One rule decides on a resend before a loss is certain: a packet's frames are sent again when
// the new packet is expected to be acknowledged before the old one. Unless the old one's path
// has stopped, the new one is a copy, and must fit a budget. journal/early-resend.md has the
// measurements.
const (
	// A copy against loss follows a quarter of a round trip later, which outlasts most bursts of loss.
	copyDelayDivisor = 4
	// Reviews of a path are at least this share of its round trip apart.
	reviewDivisor = 16
	// minCopyRTT is the round trip below which a loss costs too little for that.
	minCopyRTT = 60 * time.Millisecond
	// messageRate is the bytes per second below which a stream is a conversation.
	messageRate = 4 << 10
	// The budget grows by copyShare of the acknowledged bytes, and with time by copyShare of the
	// session's rate or copyRate bytes per second, whichever is less. It holds up to copyBurst.
	copyRate  = 4 << 10
	copyShare = 0.05
	copyBurst = 32 << 10
	// Copies to a path with widerPathFactor times the capacity are outside the budget.
	widerPathFactor = 4
	// provenBytes on a path show its rate. Until then it may be far slower than another.
	provenBytes = 32 << 10
	// copyOverhead is what a packet costs on the wire beyond its size.
	copyOverhead = 100
)

// risk is the reason to expect a packet later than its path's round trip suggests.
type risk uint8

const (
	riskNone     risk = iota
	riskUnproven      // it waits behind others on a path of unknown rate
	riskResent        // it is a retransmission, and losses come in bursts
	riskMessage       // it is a message, which costs little to send twice
)

// copyBudget bounds the bytes that are sent twice.
type copyBudget struct {
	credit     float64
	creditedAt monotime.Time
}

func (b *copyBudget) addCredit(ackedBytes int) {
	b.credit = min(b.credit+copyShare*float64(ackedBytes), copyBurst)
}

func (b *copyBudget) takeCredit(now monotime.Time, size int, sendRate float64) bool {
	b.credit, b.creditedAt = min(b.credit+min(copyRate, copyShare*sendRate)*now.Sub(b.creditedAt).Seconds(), copyBurst, max(sendRate/4, interactiveBytes)), now
	if b.credit < float64(size) {
		return false
	}
	b.credit -= float64(size)
	return true
}

// recordDataFrame counts frame, which has just been added to a packet of path, and sets that packet's risk.
func (e *engine) recordDataFrame(path *pathState, stream *streamState, frame *wire.Frame, isResent bool) {
	content := &e.output.content
	if content.isCopy && isResent {
		e.counters.DuplicatedBytes += uint64(frame.Length)
	} else if isResent {
		e.counters.ReinjectedBytes += uint64(frame.Length)
	}
	isMessage := stream.turn.class == classInteractive && stream.sendMeter.GetRate(e.now) < messageRate
	e.recordLatencyNeed(stream, isMessage && !isResent)
	switch {
	case content.isCopy || path.rtt.Smoothed < minCopyRTT:
	case isMessage:
		content.risk = riskMessage
	case isResent && e.now.Sub(e.lostAt) < path.rtt.Smoothed:
		content.risk = max(content.risk, riskResent)
	}
}

// allowsCopies reports whether this endpoint may send data twice. On a throttled link, a copy
// would wait behind the packet that it protects and delay the next one. An overloaded bridge has no capacity for it.
func (e *engine) allowsCopies() bool {
	return !e.isMetered && !e.isThrottled() && !e.isBridgeOverloaded && !e.isRecovering()
}

// scheduleReview makes resendEarly look at a packet that is being sent on path.
func (e *engine) scheduleReview(path *pathState, content *packetContent) {
	if content.first.Type == wire.TypePadding || !e.allowsCopies() {
		return
	}
	switch {
	case !content.isCopy && path.sentBytes < provenBytes && path.history.GetBytesInFlight() > interactiveBytes && len(e.paths) > 1:
		content.risk, path.reviewAt = max(content.risk, riskUnproven), e.now
	case content.risk != riskNone:
		path.reviewAt = min(path.reviewAt, e.now.Add(path.rtt.Smoothed/copyDelayDivisor))
	case len(e.paths) > 1:
		path.reviewAt = min(path.reviewAt, e.now.Add(2*path.rtt.Min))
	}
}

// isOvertaken reports whether path is overdue while a responsive path has nothing as old in
// flight. Otherwise its packets may be waiting in the access link's queue.
func (e *engine) isOvertaken(path *pathState) bool {
	if path.history.Len() == 0 || (path.health == healthResponsive && !path.isUnused) {
		return false
	}
	excess := e.getOldestAge(path) - path.rtt.Min
	if path.health == healthResponsive && excess < max(path.rtt.Min, maxLateMargin) {
		// Beyond that, a fallback path holds up the reader even while TCP delivers a trickle.
		return false
	}
	return slices.ContainsFunc(e.paths, func(other *pathState) bool {
		return other.isAvailable() && e.getOldestAge(other)-other.rtt.Min < excess*3/4
	})
}

func (e *engine) getOldestAge(path *pathState) time.Duration {
	if oldest := path.history.GetOldest(); oldest != nil {
		return e.now.Sub(oldest.SentAt)
	}
	return 0
}

// resendEarly applies the rule to the paths that are due, and returns when the next one is.
func (e *engine) resendEarly() monotime.Time {
	nextAt := monotime.Never
	for _, path := range e.paths {
		if path.history.Len() == 0 {
			path.reviewAt = monotime.Never
		} else if hasStopped := e.isOvertaken(path); hasStopped || e.now >= path.reviewAt {
			path.reviewAt, path.reviewedAt = e.resendOverduePackets(path, hasStopped), e.now
		}
		nextAt = min(nextAt, path.reviewAt)
	}
	return nextAt
}

// resendOverduePackets resends the packets of path that are due, and returns when more may be.
func (e *engine) resendOverduePackets(path *pathState, hasStopped bool) monotime.Time {
	if hasStopped {
		// Only as many as can leave now, so that little is sent twice if the path recovers.
		firstNumber, reportAt := e.getResendBound(path)
		for packet := path.findResendable(firstNumber); packet != nil; packet = path.findResendable(firstNumber) {
			isUrgent := packet.Content.risk == riskMessage
			if sendAt := e.getRateLimitTime(isUrgent); sendAt > e.now {
				return sendAt
			}
			target, retryAt := e.selectPath(e.findBestPath(path), isUrgent)
			if target == nil {
				e.recordBacklog()
				return retryAt
			}
			e.resendPacket(target, packet, false)
		}
		return reportAt
	}
	if !e.allowsCopies() {
		return monotime.Never
	}
	other, otherRTT := e.findFastestPath(path)
	nextAt, bytesAhead := monotime.Never, 0
	for packet := range path.history.Since(0) {
		bytesAhead += packet.Size
		if !packet.Content.isResendable() {
			continue
		}
		target, resendAt := e.findCopyTarget(path, other, packet, bytesAhead, otherRTT)
		switch {
		case resendAt > e.now:
			nextAt = min(nextAt, max(resendAt, e.now.Add(path.rtt.Min/reviewDivisor)))
		case e.admitCopy(path, target, packet):
			e.resendPacket(target, packet, true)
		default:
			nextAt = min(nextAt, e.now.Add(target.rtt.Smoothed/copyDelayDivisor))
		}
	}
	return max(nextAt, e.now.Add(time.Millisecond))
}

// getResendBound returns the first packet of path to resend, and until when the earlier ones wait for the peer's report
// of them. They wait only behind new data of a transfer, since their copies would fill the other path for a round trip.
func (e *engine) getResendBound(path *pathState) (firstNumber wire.PacketNumber, reportAt monotime.Time) {
	reportAt = path.lateAt.Add(fallbackHoldoff + path.rtt.Smoothed + path.rtt.GetMargin(maxLateMargin))
	if !e.bulk.isActive || e.sendableBytes == 0 || e.now >= reportAt {
		return 0, monotime.Never
	}
	return path.heldNumber, reportAt
}

// admitCopy reports whether congestion control and the budget let target carry a copy of packet.
func (e *engine) admitCopy(path, target *pathState, packet *sentPacket) bool {
	capacity := path.limit.GetCapacity()
	isFarWider := capacity > 0 && target.limit.GetCapacity() > widerPathFactor*capacity
	return target.health == healthResponsive && e.allowsStreamFrames(target) &&
		e.getSendTime(target, packet.Content.risk >= riskResent) != monotime.Never && e.getRateLimitTime(true) <= e.now &&
		(isFarWider || e.copies.takeCredit(e.now, packet.Size+copyOverhead, e.getSharedRate()))
}

// findFastestPath returns the path other than excluded on which a new packet is expected to be
// acknowledged first, or nil, and how long that would take.
func (e *engine) findFastestPath(excluded *pathState) (fastest *pathState, leastRTT time.Duration) {
	for _, path := range e.paths {
		rtt := max(path.rtt.Smoothed, path.rtt.Latest, e.getOldestAge(path), path.limit.GetDrainTime(path.history.GetBytesInFlight())) + path.rtt.GetMargin(0)
		if path != excluded && path.getRank() == rankReady && (fastest == nil || rtt < leastRTT) {
			fastest, leastRTT = path, rtt
		}
	}
	return fastest, leastRTT
}

// findCopyTarget returns where and from when a copy of packet is expected to be acknowledged first.
func (e *engine) findCopyTarget(path, other *pathState, packet *sentPacket, bytesAhead int, otherRTT time.Duration) (*pathState, monotime.Time) {
	risk := packet.Content.risk
	if risk != riskMessage && e.controller.IsLossLimited() {
		return nil, monotime.Never
	}
	if risk >= riskResent {
		if other == nil || other.rtt.Smoothed > path.rtt.Smoothed*3/2 {
			other = path
		}
		if other == path && (path.IsReliable || path.IsFallback) {
			return nil, monotime.Never
		}
		return other, packet.SentAt.Add(path.rtt.Smoothed / copyDelayDivisor)
	}
	if other == nil || e.backlogAt != monotime.Never {
		return nil, monotime.Never
	}
	if (risk == riskUnproven && path.sentBytes < provenBytes) || path.limit.GetDrainTime(bytesAhead) > otherRTT {
		return other, e.now
	}
	// A packet that is overdue on the other path's scale is taken to need as long again.
	return other, packet.SentAt.Add(otherRTT + other.rtt.GetAckDelay())
}

func (e *engine) resendPacket(target *pathState, packet *sentPacket, isCopy bool) {
	e.requeueFrames(packet)
	e.startPacket(target)
	e.output.content.isCopy = isCopy
	e.appendQueuedFrames(target, classResend)
	e.finishPacket(target)
}

// findResendable returns the first packet from resendFrom on, and then from the oldest,
// whose frames have not been requeued. Below firstNumber it takes only messages.
func (p *pathState) findResendable(firstNumber wire.PacketNumber) *sentPacket {
	for _, first := range [...]wire.PacketNumber{p.resendFrom, 0} {
		for packet := range p.history.Since(first) {
			if packet.Content.isResendable() && (packet.Number >= firstNumber || packet.Content.risk == riskMessage) {
				p.resendFrom = packet.Number
				return packet
			}
		}
	}
	return nil
}
