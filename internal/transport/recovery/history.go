// Package recovery keeps one path's record of sent and received packets. It builds
// and applies acknowledgements, detects losses by time and order (RFC 9002, RFC 8985)
// and estimates the round trip. It has no clock, and does not know what packets hold.
package recovery

import (
	"iter"
	"slices"
	"sort"
	"time"

	"pathfrost.org/pathfrost/internal/transport/container"
	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

const (
	// packetThreshold later packets prove a loss on a path that has never reordered.
	packetThreshold = 3
	// The reordering window starts at this share of the RTT. Each false loss doubles
	// it, up to the RTT, and trueLossRun losses without a false one halve it.
	reorderingDivisor = 16
	maxFalseLossCount = 6
	trueLossRun       = 16
	// minReorderingWindow is the granularity of timers.
	minReorderingWindow = time.Millisecond
)

// Sent is a packet that awaits its acknowledgement.
type Sent[T any] struct {
	Number wire.PacketNumber
	SentAt monotime.Time
	Size   int
	// Content is what the caller needs when the packet is acknowledged or lost.
	Content T

	isSettled bool
}

// History holds the sent packets of one path that require an acknowledgement.
// The zero value is empty.
type History[T any] struct {
	// packets ascends, and its first item is not settled.
	packets       container.Queue[Sent[T]]
	bytesInFlight int
	// acknowledgedEnd is one more than the largest acknowledged number.
	acknowledgedEnd wire.PacketNumber
	// lostEnd is one more than the last number that was declared lost, or zero.
	lostEnd        wire.PacketNumber
	falseLossCount int
	// lossCount counts the losses since falseLossCount last changed.
	lossCount int
	// expectsReordering is set from ExpectReordering until the next loss.
	expectsReordering bool
	// The packets below gapEnd had been overtaken at gapAt.
	gapEnd wire.PacketNumber
	gapAt  monotime.Time
}

// Add records a packet, whose number must exceed all earlier ones.
func (h *History[T]) Add(packet Sent[T]) {
	h.packets.Push(packet)
	h.bytesInFlight += packet.Size
}

// ExpectReordering is for a carrier that seldom drops packets, and whose batches can overtake each other after any
// wait, as concurrent HTTP messages do. The next loss needs half a round trip after the acknowledgement that shows it.
func (h *History[T]) ExpectReordering() { h.expectsReordering = true }

// GetBytesInFlight returns the size of the packets that are neither acknowledged nor lost.
func (h *History[T]) GetBytesInFlight() int { return h.bytesInFlight }

// Len returns the number of packets from the oldest in flight to the newest.
func (h *History[T]) Len() int { return h.packets.Len() }

// GetOldest returns the oldest packet in flight, or nil.
func (h *History[T]) GetOldest() *Sent[T] {
	if h.packets.Len() == 0 {
		return nil
	}
	return h.packets.At(0)
}

// Since iterates over the packets in flight whose number is at least first.
func (h *History[T]) Since(first wire.PacketNumber) iter.Seq[*Sent[T]] {
	return func(yield func(*Sent[T]) bool) {
		index := sort.Search(h.packets.Len(), func(index int) bool { return h.packets.At(index).Number >= first })
		for ; index < h.packets.Len(); index++ {
			if packet := h.packets.At(index); !packet.isSettled && !yield(packet) {
				return
			}
		}
	}
}

// Acknowledge calls handle, in ascending order, for each packet that ack is the
// first to cover.
func (h *History[T]) Acknowledge(ack *wire.Ack, handle func(*Sent[T])) {
	h.acknowledgedEnd = max(h.acknowledgedEnd, ack.Ranges[0].End)
	index := 0
	for _, interval := range slices.Backward(ack.Ranges) {
		if interval.Start < h.lostEnd && h.lostEnd <= interval.End {
			h.lostEnd, h.lossCount, h.falseLossCount = 0, 0, min(h.falseLossCount+1, maxFalseLossCount)
		}
		for ; index < h.packets.Len() && h.packets.At(index).Number < interval.End; index++ {
			if packet := h.packets.At(index); packet.Number >= interval.Start && !packet.isSettled {
				h.settle(packet, handle)
			}
		}
	}
	h.dropSettled()
}

// DetectLosses calls handle for each packet that a later one has overtaken for long
// enough. It returns when the next one will have been, or monotime.Never.
func (h *History[T]) DetectLosses(now monotime.Time, rtt *RTT, handle func(*Sent[T])) monotime.Time {
	for packet := h.GetOldest(); packet != nil && packet.Number < h.acknowledgedEnd; packet = h.GetOldest() {
		window := min(max(rtt.Min/reorderingDivisor, minReorderingWindow)<<h.falseLossCount, max(rtt.Smoothed, minReorderingWindow))
		lostAt := packet.SentAt.Add(rtt.Latest + window)
		if now < lostAt && (h.falseLossCount > 0 || packet.Number+packetThreshold >= h.acknowledgedEnd) {
			return lostAt
		}
		if packet.Number >= h.gapEnd {
			h.gapEnd, h.gapAt = h.acknowledgedEnd, now
		}
		if lostAt = h.gapAt.Add(rtt.Min / 2); h.expectsReordering && now < lostAt {
			return lostAt
		}
		h.lostEnd, h.expectsReordering = packet.Number+1, false
		h.lossCount++
		if h.lossCount == trueLossRun {
			h.lossCount, h.falseLossCount = 0, max(h.falseLossCount-1, 0)
		}
		h.settle(packet, handle)
		h.dropSettled()
	}
	return monotime.Never
}

func (h *History[T]) settle(packet *Sent[T], handle func(*Sent[T])) {
	packet.isSettled = true
	h.bytesInFlight -= packet.Size
	handle(packet)
}

func (h *History[T]) dropSettled() {
	for h.packets.Len() > 0 && h.packets.At(0).isSettled {
		h.packets.Pop()
	}
}
