package session

import (
	"io"
	"net"
	"slices"
)

// handleData stores the part of a data frame that has not arrived before.
func (e *engine) handleData(stream *streamState, piece *framePiece) error {
	end := piece.offset + piece.length
	switch {
	case end > stream.receiveLimit:
		return newProtocolError("stream %d: offset %d exceeds the window limit %d", stream.id, end, stream.receiveLimit)
	case stream.hasFIN && end > stream.finalOffset:
		return newProtocolError("stream %d: offset %d exceeds the final offset %d", stream.id, end, stream.finalOffset)
	case piece.hasFIN() && (stream == e.control || end < max(stream.received.getEnd(), stream.finalOffset)):
		return newProtocolError("stream %d: invalid final offset %d", stream.id, end)
	}
	oldPrefix, oldGapCount := stream.received.prefix, len(stream.received.ranges)
	if start := stream.received.findMissing(piece.offset); start < end {
		payload := piece.payload[start-piece.offset:]
		if stream.receiveBuffer.writeAt(payload, start) < len(payload) {
			e.resetStream(stream, CodeLimit)
			return nil
		}
		stream.received.add(start, end)
	}
	if e.gapCount += len(stream.received.ranges) - oldGapCount; e.gapCount > maxGapCount {
		return newProtocolError("more than %d reassembly gaps", maxGapCount)
	}
	if piece.hasFIN() {
		stream.hasFIN, stream.finalOffset = true, end
	}
	if stream != e.control && !slices.Contains(e.recentStreams[:], stream) {
		copy(e.recentStreams[1:], e.recentStreams[:])
		e.recentStreams[0] = stream
	}
	if stream.received.prefix == oldPrefix && !piece.hasFIN() {
		e.updateWindow(stream)
		return nil
	}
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
	return nil
}

// getReadableSize returns the number of bytes that read would return. With none,
// the error says why, and is nil if the caller must wait.
func (s *streamState) getReadableSize() (int, error) {
	switch {
	case s.isClosed && s.err == nil:
		return 0, net.ErrClosed
	case s.isClosed || !s.isOpen:
		return 0, s.err
	case s.readOffset < s.received.prefix:
		return int(s.received.prefix - s.readOffset), nil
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
	end := stream.readOffset + uint64(size)
	stream.receiveBuffer.appendRange(buffer[:0], stream.readOffset, end)
	if stream != e.control {
		stream.readMeter.add(e.now, size)
		e.counters.PayloadBytesReceived += uint64(size)
	}
	e.consumeData(stream, end)
	e.checkCompletion(stream)
	return size, nil
}

// discardData drops the in-order data of a closed stream.
func (e *engine) discardData(stream *streamState) {
	if stream.isOpen && stream.readOffset < stream.received.prefix {
		stream.hasDiscardedData = true
		e.consumeData(stream, stream.received.prefix)
	}
}

func (e *engine) consumeData(stream *streamState, end uint64) {
	stream.readOffset = end
	stream.receiveBuffer.retainRange(end, stream.received.getEnd())
	if !stream.isRemoved {
		e.updateWindow(stream)
	}
}

// updateWindow grants credit in proportion to the reader's rate. A stream takes
// at most half of what the others have left of the session's limit.
func (e *engine) updateWindow(stream *streamState) {
	growth := 0
	if stream != e.control {
		growth = int(stream.readMeter.getRate(e.now) * windowDuration.Seconds())
		if stream.isOpen && stream.readOffset == stream.received.prefix {
			// The reader waits for a gap on one path, which must not idle the others.
			growth = max(growth, 2*int(stream.received.getEnd()-stream.readOffset))
		}
		growth = min(
			growth,
			e.limits.StreamBufferBytes-InitialWindow,
			max(e.budget.limitGrowth(e.limits.SessionBufferBytes)-e.windowGrowthBytes+stream.windowGrowthBytes, 0)/2,
		)
	}
	window := uint64(InitialWindow + growth)
	if limit := stream.readOffset + window; !stream.hasFIN && limit >= stream.receiveLimit+window/4 {
		stream.receiveLimit = limit
		e.controlFrames.push(frame{kind: frameWindow, streamID: stream.id, offset: limit, value: stream.receiveEpoch})
	}
	setShare(&e.windowGrowthBytes, &stream.windowGrowthBytes, max(int(stream.receiveLimit-stream.readOffset)-InitialWindow, 0))
}

func (e *engine) handleRelease(stream *streamState, f *frame) error {
	if f.value <= stream.receiveEpoch {
		return nil
	}
	if f.offset > stream.receiveLimit || f.offset < stream.received.getEnd() {
		return newProtocolError("stream %d: released limit %d is not between %d and %d", stream.id, f.offset, stream.received.getEnd(), stream.receiveLimit)
	}
	stream.receiveLimit, stream.receiveEpoch = f.offset, f.value
	e.updateWindow(stream)
	return nil
}
