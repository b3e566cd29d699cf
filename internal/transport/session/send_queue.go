package session

import (
	"cmp"

	"pathfrost.org/pathfrost/internal/transport/congestion"
	"pathfrost.org/pathfrost/internal/transport/container"
)

const (
	// A stream is sparse while it sends less than sparseRate bytes per second and holds less than
	// sparseBytes, which a transfer on a slow link exceeds. It is interactive if it also has at most interactiveBytes to send.
	sparseRate       = 16 << 10
	sparseBytes      = 20 << 10
	interactiveBytes = 2400
	// turnBytes is what a stream sends before the next one of its class.
	turnBytes = 8 << 10
	// maxSparseRun bytes of sparse streams are followed by a bulk frame, against starvation.
	maxSparseRun = 8 << 10
	// Classes below classInteractive that wait get 1/minShareDivisor of the bytes of urgent
	// packets, as one frame after maxUrgentRun bytes.
	minShareDivisor = 5
	maxUrgentRun    = minShareDivisor * congestion.PacketSize
)

// sendClass is the priority of a stream that has something to send. Lower goes first.
type sendClass uint8

const (
	classNone sendClass = iota
	classInteractive
	classSparse
	classResend
	classBulk
	classCount
)

// sendQueue holds the streams that have something to send, in turns within each class.
type sendQueue struct {
	queues [classCount]container.Queue[sendTicket]
	// streamCounts holds the number of valid tickets in each queue.
	streamCounts   [classCount]int
	sparseRunBytes int
	urgentRunBytes int
}

// sendTicket is a stream's position. It is void once the stream has another.
type sendTicket struct {
	stream *streamState
	serial uint32
}

// sendTurn is a stream's state in the sendQueue.
type sendTurn struct {
	class     sendClass
	serial    uint32
	usedBytes int
}

// setClass moves stream to the end of class, unless it is in that class.
func (q *sendQueue) setClass(stream *streamState, class sendClass) {
	if class == stream.turn.class {
		return
	}
	if stream.turn.class != classNone {
		q.streamCounts[stream.turn.class]--
	}
	stream.turn = sendTurn{class: class, serial: stream.turn.serial + 1}
	if class != classNone {
		q.queues[class].Push(sendTicket{stream, stream.turn.serial})
		q.streamCounts[class]++
		if q.queues[class].Len() > 2*q.streamCounts[class] {
			q.removeStaleTickets(class)
		}
	}
}

// removeStaleTickets bounds a queue whose head is blocked while the peer changes windows.
func (q *sendQueue) removeStaleTickets(class sendClass) {
	queue := &q.queues[class]
	for range queue.Len() {
		if ticket := queue.Pop(); ticket.serial == ticket.stream.turn.serial {
			queue.Push(ticket)
		}
	}
}

func (q *sendQueue) getHead(class sendClass) *streamState {
	for queue := &q.queues[class]; queue.Len() > 0; queue.Pop() {
		if ticket := queue.At(0); ticket.serial == ticket.stream.turn.serial {
			return ticket.stream
		}
	}
	return nil
}

func (q *sendQueue) hasClass(class sendClass) bool { return q.getHead(class) != nil }

// getFirstClass returns the first class from highestClass on that has a stream, or classNone.
func (q *sendQueue) getFirstClass(highestClass sendClass) sendClass {
	for class := highestClass; class < classCount; class++ {
		if q.hasClass(class) {
			return class
		}
	}
	return classNone
}

// getNext returns the stream whose turn it is, among the classes down to lowestClass. After
// maxUrgentRun bytes a lower class takes a turn of classInteractive, and so its limits: urgent
// traffic can keep the windows, the pacers and the rate limit closed to all other packets.
func (q *sendQueue) getNext(lowestClass sendClass) *streamState {
	class := q.getFirstClass(classInteractive)
	if q.urgentRunBytes >= maxUrgentRun && lowestClass != classNone {
		class, lowestClass = cmp.Or(q.getFirstClass(classSparse), class), classBulk
	}
	if class == classNone || class > lowestClass {
		return nil
	}
	if class == classSparse && q.sparseRunBytes >= maxSparseRun {
		return cmp.Or(q.getHead(classResend), q.getHead(classBulk), q.getHead(classSparse))
	}
	return q.getHead(class)
}

// chargeUrgentPacket records a packet of size bytes that left under the limits of classInteractive.
func (q *sendQueue) chargeUrgentPacket(size int) {
	q.urgentRunBytes = min(q.urgentRunBytes+size, maxUrgentRun)
	if q.getFirstClass(classSparse) == classNone {
		q.urgentRunBytes = 0
	}
}

// charge records that stream has sent size bytes, and ends its turn if that is used up.
func (q *sendQueue) charge(stream *streamState, size int) {
	switch stream.turn.class {
	case classSparse:
		q.sparseRunBytes += size
	case classResend, classBulk:
		q.sparseRunBytes = 0
	default:
	}
	if stream.turn.class > classInteractive {
		q.urgentRunBytes = max(q.urgentRunBytes-minShareDivisor*size, 0)
	}
	stream.turn.usedBytes += size
	if stream.turn.usedBytes >= turnBytes {
		q.setClass(stream, classNone)
	}
}
