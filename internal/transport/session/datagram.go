package session

import (
	"fmt"
	"io"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/container"
	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

const (
	// maxDatagramAge is how long a datagram may wait to be sent. It is the queue that an
	// application's own congestion control sees.
	maxDatagramAge = 200 * time.Millisecond
	// maxFlowDatagramBytes bounds what one stream queues in each direction, and
	// maxSessionDatagramBytes what all do together.
	maxFlowDatagramBytes    = 256 << 10
	maxSessionDatagramBytes = 2 << 20
	// datagramOverhead is charged for each queued datagram beyond its size.
	datagramOverhead = 64
	// maxPartialDatagrams of a stream may wait for their other fragments.
	maxPartialDatagrams = 8
	// fragmentTimeout ends that wait, at most as much again after the datagram's last fragment.
	fragmentTimeout = 2 * time.Second
	// A session that queues under guaranteedDatagramBytes gets one more datagram, whatever its share and the
	// node's limit. That many also justify an eviction's pass over all streams.
	guaranteedDatagramBytes = 15 << 10
)

// datagramQueues holds the datagrams of one stream.
type datagramQueues struct {
	unsent                   container.Queue[unsentDatagram]
	unsentBytes, unreadBytes int
	// sentOffset is the part of the oldest unsent datagram that has been sent.
	sentOffset wire.Offset
	sentCount  uint64
	partial    []partialDatagram
	unread     container.Queue[[]byte]
}

type unsentDatagram struct {
	payload   []byte
	writtenAt monotime.Time
}

type partialDatagram struct {
	number   uint64
	payload  []byte
	received container.RangeSet[wire.Offset]
	hasEnd   bool
	// updatedAt is the arrival of the last fragment.
	updatedAt monotime.Time
}

// getChargedBytes returns the part of engine.datagramBytes that q holds.
func (q *datagramQueues) getChargedBytes() int {
	if q == nil {
		return 0
	}
	return q.unsentBytes + q.unreadBytes + len(q.partial)*MaxDatagramSize + (q.unsent.Len()+q.unread.Len()+len(q.partial))*datagramOverhead
}

func (q *datagramQueues) getUnsentSize() int {
	if q == nil {
		return 0
	}
	return q.unsentBytes - int(q.sentOffset)
}

func (s *streamState) getDatagrams() *datagramQueues {
	if s.datagrams == nil {
		s.datagrams = new(datagramQueues)
	}
	return s.datagrams
}

// chargeDatagram reports whether a queue that holds queuedBytes may take size more. It may
// evict datagrams from any queue.
func (e *engine) chargeDatagram(queuedBytes, size int) bool {
	size += datagramOverhead
	if queuedBytes+size > maxFlowDatagramBytes {
		return false
	}
	for !e.chargeDatagramBudget(size) {
		e.evictDatagrams()
	}
	e.datagramBytes += size
	return true
}

func (e *engine) chargeDatagramBudget(size int) bool {
	if e.datagramBytes < guaranteedDatagramBytes {
		return e.budget.charge(size, true)
	}
	return e.datagramBytes+size <= maxSessionDatagramBytes && e.budget.hasCapacity() && e.budget.charge(size, false)
}

// evictDatagrams frees at least half of e.datagramBytes, by reducing each flow to half of the mean.
func (e *engine) evictDatagrams() {
	flows := slices.DeleteFunc(e.getSortedStreams(), func(stream *streamState) bool { return stream.datagrams.getChargedBytes() == 0 })
	limitBytes := e.datagramBytes / 2 / len(flows)
	for _, stream := range flows {
		e.trimDatagrams(stream.datagrams, limitBytes)
		e.updateSender(stream)
	}
}

// trimDatagrams drops the oldest datagrams until queues holds at most limitBytes.
func (e *engine) trimDatagrams(queues *datagramQueues, limitBytes int) {
	for queues.getChargedBytes() > limitBytes {
		switch {
		case len(queues.partial) > 0:
			e.removePartialDatagram(queues, 0)
		case queues.unreadBytes > queues.unsentBytes:
			e.popUnreadDatagram(queues)
		default:
			e.popUnsentDatagram(queues)
		}
	}
}

// expireFragments drops the incomplete datagrams that have exceeded fragmentTimeout.
func (e *engine) expireFragments() {
	e.fragmentExpiryAt = monotime.Never
	for _, stream := range e.streams {
		queues := stream.datagrams
		if queues == nil {
			continue
		}
		for index := len(queues.partial) - 1; index >= 0; index-- {
			if e.now.Sub(queues.partial[index].updatedAt) >= fragmentTimeout {
				e.removePartialDatagram(queues, index)
			} else {
				e.fragmentExpiryAt = e.now.Add(fragmentTimeout)
			}
		}
	}
}

func (e *engine) popUnreadDatagram(queues *datagramQueues) []byte {
	payload := queues.unread.Pop()
	queues.unreadBytes -= len(payload)
	e.releaseDatagram(len(payload))
	return payload
}

func (e *engine) releaseDatagram(size int) {
	e.datagramBytes -= size + datagramOverhead
	e.budget.release(size + datagramOverhead)
}

func (e *engine) writeDatagram(stream *streamState, payload []byte) error {
	if len(payload) == 0 || len(payload) > MaxDatagramSize {
		return fmt.Errorf("datagram of %d bytes, expected 1 to %d", len(payload), MaxDatagramSize)
	}
	e.acceptStream(stream)
	if err := stream.getWriteError(); err != nil {
		return err
	}
	queues := stream.getDatagrams()
	e.dropStaleDatagrams(queues)
	if e.chargeDatagram(queues.unsentBytes, len(payload)) {
		queues.unsent.Push(unsentDatagram{slices.Clone(payload), e.now})
		queues.unsentBytes += len(payload)
	}
	e.updateSender(stream)
	return nil
}

// dropStaleDatagrams spares a datagram that has been sent in part.
func (e *engine) dropStaleDatagrams(queues *datagramQueues) {
	for queues.unsent.Len() > 0 && queues.sentOffset == 0 && e.now.Sub(queues.unsent.At(0).writtenAt) > maxDatagramAge {
		e.popUnsentDatagram(queues)
	}
}

func (e *engine) popUnsentDatagram(queues *datagramQueues) {
	size := len(queues.unsent.Pop().payload)
	queues.unsentBytes, queues.sentOffset, queues.sentCount = queues.unsentBytes-size, 0, queues.sentCount+1
	e.releaseDatagram(size)
}

// appendDatagramFrame appends the next fragment, if there is one, and returns its size.
func (e *engine) appendDatagramFrame(stream *streamState) int {
	queues := stream.getDatagrams()
	e.dropStaleDatagrams(queues)
	if queues.unsent.Len() == 0 {
		return 0
	}
	e.recordLatencyNeed(stream, true)
	rest := queues.unsent.At(0).payload[queues.sentOffset:]
	frame := wire.Frame{
		Type: wire.TypeDatagram, Flags: e.getBacklogFlags(), Stream: stream.id, Offset: queues.sentOffset, Value: queues.sentCount, Length: len(rest),
	}
	frame.Fit(e.output.getFreeBytes())
	if frame.Length == len(rest) {
		frame.Flags |= wire.FlagFIN
		e.popUnsentDatagram(queues)
	} else {
		queues.sentOffset = frame.GetEnd()
	}
	e.output.appendFrame(&frame)
	e.output.buffer, e.output.requiresAck, e.output.hasData = append(e.output.buffer, rest[:frame.Length]...), true, true
	e.counters.PayloadBytesSent += uint64(frame.Length)
	return frame.Length
}

// handleDatagram drops what it has no room for, because datagrams are never resent.
func (e *engine) handleDatagram(stream *streamState, frame *wire.Frame, payload []byte) error {
	if stream == e.control || frame.Length == 0 || frame.GetEnd() > MaxDatagramSize {
		return newProtocolError("stream %d: datagram fragment from %d to %d, expected a part of %d bytes", stream.id, frame.Offset, frame.GetEnd(), MaxDatagramSize)
	}
	queues := stream.getDatagrams()
	if frame.Offset > 0 || !frame.HasFIN() {
		payload = e.addFragment(queues, frame, payload)
	}
	if payload != nil && !stream.isClosed() && e.chargeDatagram(queues.unreadBytes, len(payload)) {
		queues.unread.Push(slices.Clone(payload))
		queues.unreadBytes += len(payload)
		e.notify(stream)
	}
	return nil
}

// addFragment returns the datagram that the fragment completes, or nil.
func (e *engine) addFragment(queues *datagramQueues, frame *wire.Frame, fragment []byte) []byte {
	index := slices.IndexFunc(queues.partial, func(partial partialDatagram) bool { return partial.number == frame.Value })
	if index < 0 {
		if len(queues.partial) == maxPartialDatagrams {
			e.removePartialDatagram(queues, 0)
		}
		if !e.chargeDatagram(0, MaxDatagramSize) {
			return nil
		}
		index, queues.partial = len(queues.partial), append(queues.partial, partialDatagram{number: frame.Value})
	}
	partial := &queues.partial[index]
	partial.updatedAt, e.fragmentExpiryAt = e.now, min(e.fragmentExpiryAt, e.now.Add(fragmentTimeout))
	partial.payload = append(partial.payload, make([]byte, max(int(frame.GetEnd())-len(partial.payload), 0))...)
	copy(partial.payload[frame.Offset:], fragment)
	partial.received.Add(frame.Offset, frame.GetEnd())
	partial.hasEnd = partial.hasEnd || frame.HasFIN()
	payload := partial.payload
	if isComplete := partial.hasEnd && int(partial.received.Prefix) == len(payload); isComplete || len(partial.received.Ranges) > maxPartialDatagrams {
		e.removePartialDatagram(queues, index)
		if isComplete {
			return payload
		}
	}
	return nil
}

func (e *engine) removePartialDatagram(queues *datagramQueues, index int) {
	queues.partial = slices.Delete(queues.partial, index, index+1)
	e.releaseDatagram(MaxDatagramSize)
}

// readDatagram returns (0, nil) if the caller must wait.
func (e *engine) readDatagram(stream *streamState, buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, io.ErrShortBuffer
	}
	if queues := stream.datagrams; queues != nil && queues.unread.Len() > 0 && !stream.isClosed() {
		payload := e.popUnreadDatagram(queues)
		e.counters.PayloadBytesReceived += uint64(len(payload))
		return copy(buffer, payload), nil
	}
	if _, err := stream.getReadableSize(); err != nil {
		return 0, err
	}
	return 0, stream.err
}

func (e *engine) discardDatagrams(stream *streamState) {
	e.trimDatagrams(stream.datagrams, 0)
	stream.datagrams = nil
}
