package session

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/container"
	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

// A lost frame normally arrives one round trip late. A copy that follows it a quarter of a
// round trip later arrives sooner, and outlasts most bursts of loss. It is sent for the
// frames whose loss costs most per byte, within one budget. journal/failover.md has the
// measurements.
const (
	copyDelayDivisor = 4
	// minCopyRTT is the round trip below which waiting is as good.
	minCopyRTT = 60 * time.Millisecond
	// messageRate is the bytes per second below which a stream is a conversation.
	messageRate = 4 << 10
	// minCopyLossShare is the loss at which the last frame of a response is worth a copy.
	minCopyLossShare = 0.002
	// The budget grows by copyRate bytes per second and by copyShare of the acknowledged
	// bytes, up to copyBurst.
	copyRate  = 4 << 10
	copyShare = 0.05
	copyBurst = 32 << 10
	// provenBytes on a path show its rate. Until then it may be far slower than another.
	provenBytes = 32 << 10
	// copyOverhead is what a packet costs on the wire beyond its payload.
	copyOverhead = 100
)

// copyQueue holds the copies that are not yet due, and their budget.
type copyQueue struct {
	pending    container.Queue[pendingCopy]
	credit     float64
	creditedAt monotime.Time
}

type pendingCopy struct {
	stream     *streamState
	start, end wire.Offset
	// path carried the original.
	path  *pathState
	dueAt monotime.Time
	// isTail makes the copy needless once more of the stream is sent, which reveals a loss.
	isTail bool
}

func (q *copyQueue) earnCredit(ackedBytes int) {
	q.credit = min(q.credit+copyShare*float64(ackedBytes), copyBurst)
}

func (q *copyQueue) takeCredit(now monotime.Time, size int) bool {
	q.credit, q.creditedAt = min(q.credit+copyRate*now.Sub(q.creditedAt).Seconds(), copyBurst), now
	if q.credit < float64(size) {
		return false
	}
	q.credit -= float64(size)
	return true
}

// getDueTime returns when the next copy is due, or Never.
func (q *copyQueue) getDueTime() monotime.Time {
	for ; q.pending.Len() > 0; q.pending.Pop() {
		next := q.pending.At(0)
		if gap := next.stream.acknowledged.FindGap(next.start, next.end); gap.Start < gap.End && !next.stream.isRemoved &&
			(!next.isTail || next.stream.sentOffset == next.end) {
			return next.dueAt
		}
	}
	return monotime.Never
}

// planCopy schedules a copy of frame, which has just been sent on path, if it is a
// message, or on a lossy path a retransmission or the last of a response.
func (e *engine) planCopy(path *pathState, stream *streamState, frame *wire.Frame, isResent bool) {
	if e.isMetered || path.rtt.Smoothed < minCopyRTT {
		return
	}
	end := getSendEnd(frame)
	isMessage := stream.turn.class == classInteractive && stream.sendMeter.GetRate(e.now) < messageRate
	isTail := !isResent && end == stream.getSendEnd()
	if isMessage || ((isResent || isTail) && path.controller.GetLossShare() > minCopyLossShare) {
		e.copies.pending.Push(pendingCopy{
			stream: stream, start: frame.Offset, end: end, path: path,
			dueAt: e.now.Add(path.rtt.Smoothed / copyDelayDivisor), isTail: isTail && !isMessage,
		})
	}
}

// sendCopies sends the copies that are due, on another path if one is about as fast, and
// returns when the next is due. New data can make a copy needless, and uncover one that is due.
func (e *engine) sendCopies() monotime.Time {
	for e.copies.getDueTime() <= e.now {
		next := e.copies.pending.Pop()
		path := e.findBestPath(nil)
		if other := e.findBestPath(next.path); other != nil && other.getRank() == 0 && other.rtt.Smoothed < path.rtt.Smoothed*3/2 {
			path = other
		}
		e.sendCopy(path, next.stream, next.start, next.end)
	}
	return e.copies.getDueTime()
}

// sendCopy sends [start, end) of stream again, and reports false if a limit forbids that.
func (e *engine) sendCopy(path *pathState, stream *streamState, start, end wire.Offset) bool {
	gap := stream.acknowledged.FindGap(start, min(end, stream.getSendableEnd()))
	if stream.isRemoved || gap.Start >= gap.End {
		return true
	}
	if e.getSendTime(path, true) > e.now || e.getRateLimitTime(true) > e.now || !e.copies.takeCredit(e.now, int(gap.End-gap.Start)+copyOverhead) {
		return false
	}
	for gap.Start < gap.End {
		e.startPacket(path)
		frame := e.appendDataFrame(stream, gap)
		e.output.content.isCopied = true
		e.finishPacket(path)
		e.counters.DuplicatedBytes += uint64(frame.Length)
		gap.Start = getSendEnd(&frame)
	}
	return true
}

// rescueSlowPackets is for a session with nothing else to send. It copies the packets that
// another path would deliver sooner than their own, and returns when there may be more.
func (e *engine) rescueSlowPackets() monotime.Time {
	rescueAt := monotime.Never
	for _, path := range e.paths {
		if other := e.findBestPath(path); path.history.Len() > 0 && other != nil && other.getRank() == 0 && !e.isMetered {
			rescueAt = min(rescueAt, e.rescueSlowPath(path, other))
		}
	}
	return rescueAt
}

func (e *engine) rescueSlowPath(path, other *pathState) monotime.Time {
	otherRTT := max(other.rtt.Smoothed, other.rtt.Latest) + other.rtt.GetMargin(0)
	bytesAhead, isUnproven := 0, path.sentBytes < provenBytes
	rescueAt := monotime.Never
	for packet := range path.history.Since(0) {
		bytesAhead += packet.Size
		// A packet that is overdue on the other path's scale is taken to need as long again.
		overdueAt := packet.SentAt.Add(otherRTT*3/2 + other.rtt.GetAckDelay())
		isSlow := e.now >= overdueAt || (isUnproven && bytesAhead > interactiveBytes) || path.controller.GetDrainTime(bytesAhead) > otherRTT
		switch {
		case packet.Content.isRequeued || packet.Content.isCopied || packet.Content.first.Type != wire.TypeData:
		case !isSlow && !isUnproven && path.controller.GetDrainTime(path.history.GetBytesInFlight()) <= otherRTT:
			return min(rescueAt, overdueAt)
		case isSlow:
			if e.getSendTime(other, false) == monotime.Never {
				return monotime.Never
			}
			for frame := range packet.Content.iterateFrames {
				if frame.Type == wire.TypeData && !e.sendCopy(other, frame.stream, frame.Offset, getSendEnd(&frame.Frame)) {
					return monotime.Never
				}
			}
			packet.Content.isCopied = true
		default:
			rescueAt = min(rescueAt, overdueAt)
		}
	}
	return rescueAt
}
