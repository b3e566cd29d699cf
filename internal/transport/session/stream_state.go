package session

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
)

// Each direction of a stream starts with a header, which makes opening as
// reliable and idempotent as data. The client sends the destination with a
// two-byte length, and the server sends acceptByte.
const (
	destinationPrefixSize = 2
	acceptByte            = 0
)

// streamState is the engine's state for one stream.
type streamState struct {
	handle      *Stream
	id          uint64
	destination string
	// isOpen is true once the peer's header has arrived.
	isOpen bool
	// isClosed is true once the application has closed the stream.
	isClosed bool
	// isRemoved is true once the stream is complete or has failed with err.
	isRemoved bool
	err       error
	// isChanged is true while the stream is in events.changedStreams.
	isChanged bool

	// Sending: acknowledged.prefix <= sentOffset <= writeOffset.
	sendBuffer                                 blockBuffer
	acknowledged                               rangeSet
	sentOffset, writeOffset                    uint64
	sendLimit, sendEpoch                       uint64
	isFINWritten, isFINSent, isFINAcknowledged bool
	isQueued                                   bool
	// isWriterWaiting asks for an event when the send buffer has room.
	isWriterWaiting bool
	interactiveRun  int
	sendMeter       rateMeter

	// Receiving: readOffset <= received.prefix <= receiveLimit.
	receiveBuffer              blockBuffer
	received                   rangeSet
	readOffset                 uint64
	receiveLimit, receiveEpoch uint64
	hasFIN                     bool
	finalOffset                uint64
	// hasDiscardedData is true if the peer sent data that was never read.
	hasDiscardedData bool
	readMeter        rateMeter
	// lingerDeadline is when a closed, drained stream is reset.
	lingerDeadline instant

	// The stream's shares of the engine's totals.
	sendableBytes, backlogBytes, sendBufferBytes, windowGrowthBytes int
}

func newStreamState(id uint64, budget *sessionBudget) *streamState {
	return &streamState{
		id: id, sendLimit: InitialWindow, receiveLimit: InitialWindow, lingerDeadline: never,
		sendBuffer: blockBuffer{budget: budget}, receiveBuffer: blockBuffer{budget: budget},
	}
}

// isDrained reports whether the peer has acknowledged everything written.
func (s *streamState) isDrained() bool {
	return s.acknowledged.prefix == s.writeOffset && s.isFINAcknowledged == s.isFINWritten
}

func (s *streamState) isFullyReceived() bool { return s.hasFIN && s.received.prefix == s.finalOffset }

// setShare replaces a stream's share of a total.
func setShare(total, share *int, value int) {
	*total += value - *share
	*share = value
}

func (e *engine) notify(stream *streamState) {
	if !stream.isChanged {
		stream.isChanged = true
		e.events.changedStreams = append(e.events.changedStreams, stream)
	}
}

func (e *engine) allowsStream() bool {
	return len(e.streams) < e.limits.MaxStreams && e.budget.hasRoom()
}

func (e *engine) addStream(id uint64) *streamState {
	stream := newStreamState(id, e.budget)
	e.streams[id] = stream
	e.events.hasStateChange = e.events.hasStateChange || len(e.streams) == 1
	return stream
}

func (e *engine) openStream(destination string) (*streamState, error) {
	switch {
	case e.err != nil:
		return nil, e.err
	case !e.isClient:
		return nil, errors.New("open stream: Config.IsClient is false")
	case destination == "" || len(destination) > MaxDestinationLength:
		return nil, fmt.Errorf("open stream: destination length %d is not between 1 and %d", len(destination), MaxDestinationLength)
	case !e.allowsStream() || e.controlFrames.count > maxQueuedControlFrames/2:
		return nil, &OpenError{Code: CodeLimit}
	}
	stream := e.addStream(e.usedStreamIDs.prefix)
	e.usedStreamIDs.prefix++
	stream.destination = destination
	e.appendData(stream, append(binary.BigEndian.AppendUint16(nil, uint16(len(destination))), destination...))
	return stream, stream.err
}

// acceptStream sends the server's header, unless a header has been sent.
func (e *engine) acceptStream(stream *streamState) {
	if stream.writeOffset == 0 && !stream.isRemoved {
		e.appendData(stream, []byte{acceptByte})
	}
}

// parseStreamHeader consumes the peer's header if it has arrived.
func (e *engine) parseStreamHeader(stream *streamState) error {
	header := stream.receiveBuffer.appendRange(nil, 0, min(stream.received.prefix, destinationPrefixSize+MaxDestinationLength))
	size := 1
	if !e.isClient {
		if size = destinationPrefixSize; len(header) >= size {
			length := int(binary.BigEndian.Uint16(header))
			if length == 0 || length > MaxDestinationLength {
				return newProtocolError("stream %d: destination length %d is not between 1 and %d", stream.id, length, MaxDestinationLength)
			}
			size += length
		}
	}
	switch {
	case len(header) < size && stream.isFullyReceived():
		return newProtocolError("stream %d ends inside its header", stream.id)
	case len(header) < size:
		return nil
	case !e.isClient:
		stream.destination = string(header[destinationPrefixSize:size])
	case header[0] != acceptByte:
		return newProtocolError("stream %d: header byte is %d, expected %d", stream.id, header[0], acceptByte)
	}
	stream.isOpen = true
	e.consumeData(stream, uint64(size))
	return nil
}

// closeStream sends FIN after the written data and discards incoming data.
func (e *engine) closeStream(stream *streamState) {
	if stream.isClosed {
		return
	}
	if stream.writeOffset == 0 {
		e.resetStream(stream, CodeAborted)
	}
	_ = e.closeWrite(stream) // A failed stream needs no FIN.
	stream.isClosed = true
	e.discardData(stream)
	e.notify(stream)
	e.checkCompletion(stream)
}

// resetStream aborts both directions.
func (e *engine) resetStream(stream *streamState, code Code) {
	if !stream.isRemoved {
		e.controlFrames.push(frame{kind: frameReset, streamID: stream.id, value: uint64(code)})
		e.failStream(stream, &ResetError{Code: code})
	}
}

// failStream removes stream. The application can still read its in-order data.
func (e *engine) failStream(stream *streamState, cause error) {
	stream.err = cause
	e.removeStream(stream)
	if !stream.isOpen {
		stream.received.prefix, stream.hasFIN = 0, false
	}
	stream.receiveBuffer.retainRange(stream.readOffset, stream.received.prefix)
}

func (e *engine) removeStream(stream *streamState) {
	stream.isRemoved = true
	delete(e.streams, stream.id)
	e.events.hasStateChange = e.events.hasStateChange || len(e.streams) == 0
	e.gapCount -= len(stream.received.ranges)
	stream.received.ranges, stream.acknowledged.ranges = nil, nil
	stream.sendBuffer.retainRange(0, 0)
	setShare(&e.windowGrowthBytes, &stream.windowGrowthBytes, 0)
	e.updateSender(stream)
	e.notify(stream)
}

// checkCompletion removes stream once both directions have ended. Like TCP, it
// resets a closed stream whose peer goes on sending, but only after the peer
// has acknowledged everything.
func (e *engine) checkCompletion(stream *streamState) {
	switch {
	case stream.isRemoved || !stream.isFINAcknowledged || !stream.isDrained():
	case stream.isFullyReceived() && stream.readOffset == stream.finalOffset:
		e.removeStream(stream)
	case stream.hasDiscardedData:
		e.resetStream(stream, CodeAborted)
	case stream.isClosed:
		stream.lingerDeadline = min(stream.lingerDeadline, e.now+lingerTimeout)
		e.scheduleSweep()
	}
}

func (e *engine) scheduleSweep() { e.sweepAt = min(e.sweepAt, e.now+sweepInterval) }

// sweepStreams ends lingering streams and returns the credit of idle ones.
func (e *engine) sweepStreams() {
	e.sweepAt = never
	for _, stream := range e.getSortedStreams() {
		if e.now >= stream.lingerDeadline {
			e.resetStream(stream, CodeAborted)
			continue
		}
		if stream.hasExcessCredit() && e.now-stream.sendMeter.updatedAt >= sweepInterval {
			e.releaseCredit(stream)
		}
		if stream.hasExcessCredit() || stream.lingerDeadline != never {
			e.scheduleSweep()
		}
	}
}

// getWriteError returns why stream cannot be written, or nil.
func (s *streamState) getWriteError() error {
	if s.err == nil && (s.isClosed || s.isFINWritten) {
		return net.ErrClosed
	}
	return s.err
}
