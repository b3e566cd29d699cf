package session

import "math"

// receive processes bytes from path. A protocol violation ends the session:
// the path is authenticated, so only the peer can have caused it.
func (e *engine) receive(path *pathState, input []byte) {
	if path.err != nil || len(input) == 0 {
		return
	}
	path.measureGap(e.now, len(input))
	path.receivedAt = e.now
	path.receivedPosition += uint64(len(input))
	path.receiveMeter.add(e.now, len(input))
	e.counters.FrameBytesReceived += uint64(len(input))
	if path.isSuspect {
		path.isSuspect, e.events.hasStateChange = false, true
	}
	for len(input) > 0 && e.err == nil {
		piece, rest, err := path.parser.parseNext(input)
		if err == nil && piece.kind != 0 {
			err = e.handleFrame(path, &piece)
		}
		if err != nil {
			e.fail(err)
		}
		input = rest
	}
}

func (e *engine) handleFrame(path *pathState, piece *framePiece) error {
	if path.hasHello == (piece.kind == frameHello) {
		return newProtocolError("frame type %d: a path must start with exactly one hello", piece.kind)
	}
	switch piece.kind {
	case frameAck:
		return e.handleAck(path, piece.offset)
	case frameClose:
		return ErrPeerClosed
	case frameHello:
		if piece.isLast {
			path.hasHello, path.acknowledgeAt = true, e.now
			e.isMetered = e.isMetered || piece.flags&flagMetered != 0
		}
		return nil
	case framePing:
		e.handlePing(path)
		return nil
	case frameRetire:
		path.isRetiring, path.acknowledgeAt, e.events.hasStateChange = true, e.now, true
		return nil
	}
	if piece.kind != frameStreamAck && piece.isLast {
		path.acknowledgeAt = min(path.acknowledgeAt, e.now+path.getAcknowledgementDelay())
		if path.receivedPosition-path.reportedPosition >= acknowledgementBytes {
			path.acknowledgeAt = e.now
		}
	}
	if piece.kind == frameData {
		e.recordDataArrival(path, &piece.frame)
	}
	stream, err := e.findStream(&piece.frame)
	if stream == nil {
		return err
	}
	return e.handleStreamFrame(stream, piece)
}

func (e *engine) handleStreamFrame(stream *streamState, piece *framePiece) error {
	switch piece.kind {
	case frameData:
		return e.handleData(stream, piece)
	case frameStreamAck:
		if piece.offset > stream.sentOffset {
			return newProtocolError("stream %d: acknowledged offset %d exceeds sent offset %d", stream.id, piece.offset, stream.sentOffset)
		}
		e.acknowledgeData(stream, 0, piece.offset, false)
	case frameWindow:
		e.handleWindow(stream, &piece.frame)
	case frameRelease:
		return e.handleRelease(stream, &piece.frame)
	case frameReset:
		if stream == e.control || piece.value > math.MaxUint8 {
			return newProtocolError("invalid reset of stream %d with code %d", stream.id, piece.value)
		}
		if e.isClient && !stream.isOpen {
			e.failStream(stream, &OpenError{Code: Code(piece.value)})
		} else {
			e.failStream(stream, &ResetError{Code: Code(piece.value), Remote: true})
		}
	}
	return nil
}

func (e *engine) recordDataArrival(path *pathState, f *frame) {
	if f.streamID == controlStreamID {
		return
	}
	if e.now > path.dataReceivedAt {
		path.dataInterval += (min(e.now-path.dataReceivedAt, activeProbeInterval) - path.dataInterval) / 4
	}
	path.dataReceivedAt, e.activeAt = e.now, e.now
	if f.flags&flagBulk != 0 {
		e.bulkAt = e.now
	}
	if f.flags&flagInteractive != 0 {
		e.interactiveAt = e.now
	}
}

// findStream returns the stream of f, which a server creates on first use. It
// returns nil for a stream that is finished or rejected.
func (e *engine) findStream(f *frame) (*streamState, error) {
	id := f.streamID
	if id == controlStreamID {
		return e.control, nil
	}
	if stream := e.streams[id]; stream != nil || e.usedStreamIDs.findMissing(id) != id {
		return stream, nil
	}
	if e.isClient || (f.kind != frameData && f.kind != frameReset) {
		return nil, newProtocolError("frame type %d for stream %d, which was never opened", f.kind, id)
	}
	e.usedStreamIDs.add(id, id+1)
	if len(e.usedStreamIDs.ranges) > maxGapCount {
		return nil, newProtocolError("more than %d gaps between stream IDs", maxGapCount)
	}
	if !e.allowsStream() {
		e.controlFrames.push(frame{kind: frameReset, streamID: id, value: uint64(CodeLimit)})
		return nil, nil
	}
	return e.addStream(id), nil
}

// handleAck releases the records that end at or before position.
func (e *engine) handleAck(path *pathState, position uint64) error {
	if position > path.takenPosition {
		return newProtocolError("acknowledged position %d exceeds sent position %d", position, path.takenPosition)
	}
	if path.records.count == 0 || path.records.get(0).endPosition > position {
		return nil
	}
	if path.isVerified {
		gap := e.now - path.getReplyTime(path.acknowledgedAt)
		path.addGap(e.now, gap)
		e.detectCarrierTimeout(path, gap)
	} else {
		// The first record is the hello, and the peer's own hello preceded this frame.
		path.isVerified, e.events.hasStateChange = true, true
		e.reconsiderReservedPath()
	}
	var newest record
	expectedAt := path.records.get(0).sentAt + path.getMinRTT()
	size := 0
	for path.records.count > 0 && path.records.get(0).endPosition <= position {
		newest = path.records.pop()
		path.reinjectedCount, path.racedCount = max(path.reinjectedCount-1, 0), max(path.racedCount-1, 0)
		size += newest.size
		if newest.kind == frameData {
			e.acknowledgeData(newest.stream, newest.offset, newest.offset+newest.length, newest.hasFIN())
		}
	}
	path.bytesInFlight -= size
	path.deliveredBytes += uint64(size)
	path.sendMeter.add(e.now, size)
	e.addReinjectionCredit(size)
	path.recordProgress(e.now, expectedAt, size)
	path.addSample(e.now, &newest)
	e.advanceConfirmation(path, position)
	return nil
}
