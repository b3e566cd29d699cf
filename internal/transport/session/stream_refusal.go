package session

import (
	"net"

	"pathfrost.org/pathfrost/internal/transport/wire"
)

// Acknowledgements cover packets, so one could overtake a lost RESET and confirm bytes that
// were discarded. An endpoint that takes no more of a stream therefore never acknowledges the
// first byte that it lacks. The sender's acknowledged prefix stops there.

// refuseData discards the further data of stream, until the peer has acknowledged its reset.
func (e *engine) refuseData(stream *streamState) {
	if e.refusedOffsets == nil {
		e.refusedOffsets = make(map[wire.StreamID]wire.Offset)
	}
	e.refusedOffsets[stream.id] = stream.received.Prefix
}

func (e *engine) endRefusal(id wire.StreamID) {
	delete(e.refusedOffsets, id)
	if len(e.refusedOffsets) == 0 {
		e.refusedOffsets = nil // A map never shrinks.
	}
}

// checkRefusal reports whether frame is discarded, and returns errNoBufferSpace if its
// packet must also stay unacknowledged.
func (e *engine) checkRefusal(frame *wire.Frame) (isRefused bool, _ error) {
	offset, hasRefusal := e.refusedOffsets[frame.Stream]
	if !hasRefusal || frame.Type != wire.TypeData {
		return false, nil
	}
	if frame.Offset <= offset && offset < frame.GetEnd() {
		return true, errNoBufferSpace
	}
	return true, nil
}

// closeRead discards the incoming direction of stream, and makes the peer's writes fail.
func (e *engine) closeRead(stream *streamState) {
	if stream.isReadClosed() {
		return
	}
	stream.endReader(readerStopped)
	if !stream.isRemoved() {
		e.refuseData(stream)
		e.announceWindow(stream, stream.received.Prefix)
	}
	e.discardData(stream)
	e.notify(stream)
}

// getDrainError returns why unacknowledged bytes will never be acknowledged, or nil.
func (s *streamState) getDrainError() error {
	if s.err == nil && s.isWriteRefused {
		return &ResetError{Code: CodeAborted, Remote: true}
	}
	return s.err
}

// getWriteError returns why stream cannot be written, or nil.
func (s *streamState) getWriteError() error {
	if s.err == nil && (s.isClosed() || s.writer == writerFinished) {
		return net.ErrClosed
	}
	return s.getDrainError()
}
