package session

import (
	"io"
	"net"
	"time"

	"pathfrost.org/pathfrost/internal/transport/wire"
)

const (
	// windowDuration of the reader's rate is granted as credit. It covers two
	// retransmissions on a long path.
	windowDuration = 3 * time.Second
	// pausedWindow resumes a stream whose reader is waiting while memory is short.
	pausedWindow = blockSize
)

// handleData stores the part of a data frame that has not arrived before.
func (e *engine) handleData(stream *streamState, frame *wire.Frame, payload []byte) error {
	end := frame.GetEnd()
	switch {
	case end > stream.maxReceiveLimit:
		return newProtocolError("stream %d: offset %d exceeds the window limit %d", stream.id, end, stream.maxReceiveLimit)
	case stream.hasFIN && end > stream.finalOffset:
		return newProtocolError("stream %d: offset %d exceeds the final offset %d", stream.id, end, stream.finalOffset)
	case frame.HasFIN() && (stream == e.control || end < max(stream.received.GetEnd(), stream.finalOffset)):
		return newProtocolError("stream %d: invalid final offset %d", stream.id, end)
	}
	oldPrefix := stream.received.Prefix
	isStored := e.storeData(stream, frame, payload)
	if frame.HasFIN() {
		stream.hasFIN, stream.finalOffset = true, end
	}
	if stream.isFullyReceived() && stream.receiveLimit < stream.finalOffset {
		// The peer may still have to resend bytes above a lowered limit to get them acknowledged.
		stream.isPaused = false
		e.announceWindow(stream, stream.finalOffset)
	}
	if stream.received.Prefix > oldPrefix || frame.HasFIN() {
		if !stream.isOpen {
			if err := e.parseStreamHeader(stream); err != nil {
				return err
			}
		}
		if stream.isClosed {
			e.discardData(stream)
		}
		e.notify(stream)
		e.checkCompletion(stream)
	}
	if !isStored {
		e.pauseStream(stream)
		return errNoBufferSpace
	}
	if stream.received.Prefix == oldPrefix {
		e.updateWindow(stream)
	}
	return nil
}

// storeData reports whether all of payload is now stored.
func (e *engine) storeData(stream *streamState, frame *wire.Frame, payload []byte) bool {
	start := stream.received.FindGap(frame.Offset, frame.GetEnd()).Start
	if start >= frame.GetEnd() {
		return true
	}
	isInOrder := start == stream.received.Prefix
	if !isInOrder && e.gapCount >= maxGapCount {
		return false
	}
	// Windows are granted against the memory in use, so their sum can exceed the session's limit.
	if frame.GetEnd() > stream.readOffset+InitialWindow && e.budget.usedBytes >= int64(e.limits.SessionBufferBytes) {
		return false
	}
	if e.budget.node != nil {
		e.scheduleSweep()
	}
	hasReaderCaughtUp := stream.readOffset == stream.received.Prefix || !stream.isOpen
	if hasReaderCaughtUp && stream.isDrained() && isInOrder {
		stream.progressAt = e.now
	}
	size := stream.receiveBuffer.writeAt(payload[start-frame.Offset:], start, isInOrder && hasReaderCaughtUp)
	e.gapCount -= len(stream.received.Ranges)
	stream.received.Add(start, start+wire.Offset(size))
	e.gapCount += len(stream.received.Ranges)
	return start+wire.Offset(size) == frame.GetEnd()
}

// pauseStream withdraws the credit of a stream whose data cannot be stored. Otherwise the
// peer would resend that data, at the cost of the session's other streams.
func (e *engine) pauseStream(stream *streamState) {
	if stream.isRemoved || stream.isPaused {
		return
	}
	stream.isPaused = true
	e.announceWindow(stream, stream.received.Prefix)
	e.scheduleSweep()
}

// getReadableSize returns the number of bytes that read would return. With none,
// the error says why, and is nil if the caller must wait.
func (s *streamState) getReadableSize() (int, error) {
	switch {
	case s.isClosed && s.err == nil:
		return 0, net.ErrClosed
	case s.isClosed || !s.isOpen:
		return 0, s.err
	case s.readOffset < s.received.Prefix:
		return int(s.received.Prefix - s.readOffset), nil
	case s.isFullyReceived():
		return 0, io.EOF
	}
	return 0, s.err
}

// read copies in-order data to buffer. It returns (0, nil) if the caller must wait.
func (e *engine) read(stream *streamState, buffer []byte) (int, error) {
	size, err := stream.getReadableSize()
	if size = min(size, len(buffer)); size == 0 {
		return 0, err
	}
	end := stream.readOffset + wire.Offset(size)
	stream.receiveBuffer.appendRange(buffer[:0], stream.readOffset, end)
	if stream != e.control {
		stream.readMeter.Add(e.now, size)
		e.counters.PayloadBytesReceived += uint64(size)
	}
	stream.progressAt = e.now
	e.consumeData(stream, end)
	e.checkCompletion(stream)
	if stream.err != nil && end == stream.received.Prefix {
		e.notify(stream)
	}
	return size, nil
}

// discardData drops the in-order data of a closed stream.
func (e *engine) discardData(stream *streamState) {
	if stream.isOpen && stream.readOffset < stream.received.Prefix {
		stream.hasDiscardedData = true
		e.consumeData(stream, stream.received.Prefix)
	}
}

func (e *engine) consumeData(stream *streamState, end wire.Offset) {
	stream.readOffset = end
	stream.receiveBuffer.retainRange(end, stream.received.GetEnd())
	if !stream.isRemoved {
		e.updateWindow(stream)
	}
}

// updateWindow grants credit in proportion to the reader's rate. A stream takes at most
// half of the room that its session has left.
func (e *engine) updateWindow(stream *streamState) {
	isReaderWaiting := stream.readOffset == stream.received.Prefix || !stream.isOpen
	if stream.isFullyReceived() || (stream.isPaused && !isReaderWaiting && !e.budget.hasCapacity()) {
		return
	}
	window := InitialWindow
	if stream != e.control {
		buffered := int(stream.received.GetEnd() - stream.readOffset)
		growth := int(stream.readMeter.GetRate(e.now) * windowDuration.Seconds())
		if isReaderWaiting && stream.isOpen {
			// The reader waits for a retransmission, which must not idle the paths.
			growth = max(growth, 2*buffered)
		}
		window += min(growth, e.limits.StreamBufferBytes-InitialWindow, (e.budget.getGrowthAllowance(e.limits.SessionBufferBytes)+buffered)/2)
		if !e.budget.hasCapacity() {
			window = pausedWindow
		}
	}
	if limit := stream.readOffset + wire.Offset(window); stream.isPaused || limit >= stream.receiveLimit+wire.Offset(window/4) {
		stream.isPaused = false
		e.announceWindow(stream, limit)
	}
}

func (e *engine) announceWindow(stream *streamState, limit wire.Offset) {
	stream.receiveLimit, stream.maxReceiveLimit = limit, max(stream.maxReceiveLimit, limit)
	stream.receiveLimitSerial++
	e.controlFrames.Push(wire.Frame{Type: wire.TypeWindow, Stream: stream.id, Offset: limit, Value: stream.receiveLimitSerial})
}
