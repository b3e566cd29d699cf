package session

import (
	"io"
	"net"

	"pathfrost.org/pathfrost/internal/transport/wire"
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
	e.checkReader(stream)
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
		if !stream.hasOpened() {
			if err := e.parseStreamHeader(stream); err != nil {
				return err
			}
		}
		if stream.isClosed() {
			e.discardData(stream)
		}
		e.notify(stream)
		e.checkCompletion(stream)
	}
	if !isStored {
		e.pauseStream(stream)
		return errNoBufferSpace
	}
	// Credit below a step is due once the sender is blocked: the next read may be minutes away.
	isCreditDue := stream.receiveLimit <= stream.received.Prefix && stream.nextLimit > stream.received.Prefix
	if stream.received.Prefix == oldPrefix || isCreditDue {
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
	if stream != e.control && !e.budget.pool.admitsData(stream.readOffset+wire.Offset(stream.receiveBuffer.spoolBlockCount*blockSize), frame.GetEnd()) {
		return false
	}
	if e.budget.node != nil {
		e.scheduleSweep()
	}
	isBlocking := isInOrder && stream.isReaderWaiting()
	// Most busy readers return within milliseconds, and a refusal can cost them sweepInterval.
	isBusy := isInOrder && !isBlocking && !stream.hasUnreadData() && !stream.receiveBuffer.hasReserve && e.budget.hasBusyReserve()
	if stream.isDrained() && (stream.receiveBuffer.blocks.Len() == 0 || isInOrder && !stream.hasUnreadData()) {
		stream.progressAt = e.now
	}
	size := stream.receiveBuffer.writeAt(payload[start-frame.Offset:], start, isBlocking || isBusy)
	if isBusy && stream.receiveBuffer.hasReserve {
		stream.receiveBuffer.isBusyReserve = true
		e.budget.busyReserveCount++
	}
	e.gapCount -= len(stream.received.Ranges)
	stream.received.Add(start, start+wire.Offset(size))
	e.gapCount += len(stream.received.Ranges)
	return start+wire.Offset(size) == frame.GetEnd()
}

// getReadableSize returns the number of bytes that read would return. With none,
// the error says why, and is nil if the caller must wait.
func (s *streamState) getReadableSize() (int, error) {
	switch {
	case !s.hasReader() && s.err == nil:
		return 0, net.ErrClosed
	case !s.hasReader() || !s.hasOpened():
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
	if stream.hasOpened() && stream.readOffset < stream.received.Prefix {
		stream.hasDiscardedData = true
		e.consumeData(stream, stream.received.Prefix)
	}
}

func (e *engine) consumeData(stream *streamState, end wire.Offset) {
	start := stream.readOffset
	stream.readOffset = end
	stream.receiveBuffer.retainRange(end, stream.received.GetEnd())
	if !stream.isRemoved() && !stream.isReadClosed() {
		e.returnCredit(stream, start)
	}
	stream.releaseSpool()
}
