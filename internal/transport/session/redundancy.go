package session

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/container"
	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

// A lost frame normally arrives one round trip late. A copy that follows it a quarter of a
// round trip later arrives sooner, and outlasts most bursts of loss. It is sent for the
// frames whose loss costs most per byte, within one budget. journal/redundancy.md has the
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

// sendCopies sends the copies that are due, on another path if one is about as fast.
func (e *engine) sendCopies() {
	for e.copies.getDueTime() <= e.now {
		next := e.copies.pending.Pop()
		path := e.findBestPath(nil)
		if other := e.findBestPath(next.path); other != nil && other.getRank() == path.getRank() && other.rtt.Smoothed < path.rtt.Smoothed*3/2 {
			path = other
		}
		if e.getSendTime(path, true) > e.now || e.getRateLimitTime(true) > e.now || next.end > next.stream.sendLimit ||
			!e.copies.takeCredit(e.now, int(next.end-next.start)+copyOverhead) {
			continue
		}
		for gap := next.stream.acknowledged.FindGap(next.start, next.end); gap.Start < gap.End; {
			e.startPacket(path)
			frame := e.appendDataFrame(next.stream, gap)
			e.finishPacket(path)
			e.counters.DuplicatedBytes += uint64(frame.Length)
			gap.Start = getSendEnd(&frame)
		}
	}
}

// copyOverhead is what a packet costs on the wire beyond its payload.
const copyOverhead = 100
