package recovery

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/container"
	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

// reportCount acknowledgements in a row must be lost before a packet that arrived
// is resent.
const reportCount = 8

// Receiver records the packets that have arrived on one path. The zero value is empty.
type Receiver struct {
	// seen holds the numbers that have arrived or are too old to be reported. Those
	// from floor to seen.Prefix have arrived.
	seen  container.RangeSet[wire.PacketNumber]
	floor wire.PacketNumber
	// reportedEnds holds seen.GetEnd() at each of the last acknowledgements.
	reportedEnds [reportCount]wire.PacketNumber
	ackCount     uint
	// reportFloor is the oldest of them before that. Earlier gaps appear only in DescribeAll.
	reportFloor wire.PacketNumber

	// times holds the arrivals by packet number, for the newest timeCount numbers.
	times     [wire.MaxReceiveTimes]monotime.Time
	timeCount int

	// unreportedBytes of packets that require an acknowledgement must be reported by ackAt.
	unreportedBytes int
	ackAt           monotime.Time
}

// IsDuplicate reports whether a packet has arrived before, or is too old to tell.
func (r *Receiver) IsDuplicate(number wire.PacketNumber) bool { return r.seen.Contains(number) }

// HasPackets reports whether any packet has arrived.
func (r *Receiver) HasPackets() bool { return r.seen.GetEnd() > 0 }

// GetEnd returns the number after the largest that has arrived.
func (r *Receiver) GetEnd() wire.PacketNumber { return r.seen.GetEnd() }

// Add records a packet whose content has been stored. It reports whether the packet
// came out of order, which the sender should learn at once.
func (r *Receiver) Add(now monotime.Time, number wire.PacketNumber) (isOutOfOrder bool) {
	end := r.seen.GetEnd()
	if number > end {
		r.timeCount = 0
	}
	if number >= end {
		r.times[number%wire.MaxReceiveTimes], r.timeCount = now, min(r.timeCount+1, wire.MaxReceiveTimes)
	}
	r.seen.Add(number, number+1)
	if len(r.seen.Ranges) >= wire.MaxAckRanges {
		r.forgetOldestRange()
	}
	return number != end
}

func (r *Receiver) forgetOldestRange() {
	r.floor = r.seen.Ranges[0].Start
	r.seen.Add(0, r.floor)
}

// RequireAck schedules an acknowledgement within delay, or at once if size brings the
// unreported bytes to byteLimit.
func (r *Receiver) RequireAck(now monotime.Time, delay time.Duration, size, byteLimit int) {
	r.ackAt = min(r.GetAckTime(), now.Add(delay))
	r.unreportedBytes += size
	if r.unreportedBytes >= byteLimit {
		r.ackAt = now
	}
}

// GetUnreportedBytes returns the size of the packets that wait for an acknowledgement.
func (r *Receiver) GetUnreportedBytes() int { return r.unreportedBytes }

// GetAckTime returns when an acknowledgement is due, or monotime.Never.
func (r *Receiver) GetAckTime() monotime.Time {
	if r.unreportedBytes == 0 {
		return monotime.Never
	}
	return r.ackAt
}

// Describe is DescribeAll without the ranges that reportCount acknowledgements have already had.
func (r *Receiver) Describe(now monotime.Time, ack *wire.Ack) {
	r.DescribeAll(now, ack)
	if index := slices.IndexFunc(ack.Ranges, func(interval wire.PacketRange) bool { return interval.Start < r.reportFloor }); index >= 0 {
		ack.Ranges = ack.Ranges[:index+1]
	}
}

// DescribeAll fills ack with what has arrived, and reuses its slices. HasPackets must be true.
func (r *Receiver) DescribeAll(now monotime.Time, ack *wire.Ack) {
	largest := r.seen.GetEnd() - 1
	*ack = wire.Ack{
		Delay:  now.Sub(r.times[largest%wire.MaxReceiveTimes]),
		Ranges: append(ack.Ranges[:0], r.seen.Ranges...), ReceiveTimes: ack.ReceiveTimes[:0],
	}
	slices.Reverse(ack.Ranges)
	if r.floor < r.seen.Prefix {
		ack.Ranges = append(ack.Ranges, wire.PacketRange{Start: r.floor, End: r.seen.Prefix})
	}
	for index := range wire.PacketNumber(r.timeCount) {
		ack.ReceiveTimes = append(ack.ReceiveTimes, r.times[(largest-index)%wire.MaxReceiveTimes])
	}
}

// MarkReported records that the result of Describe was sent on its own path.
func (r *Receiver) MarkReported() {
	r.unreportedBytes, r.timeCount = 0, 0
	oldEnd := &r.reportedEnds[r.ackCount%reportCount]
	r.reportFloor, *oldEnd = *oldEnd, r.seen.GetEnd()
	r.ackCount++
}
