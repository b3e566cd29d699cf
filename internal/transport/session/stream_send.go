package session

func (s *streamState) hasSendable() bool {
	return s.sendableBytes > 0 || (!s.isRemoved && s.isFINWritten && !s.isFINSent && s.sentOffset == s.writeOffset)
}

// write buffers a prefix of data. It returns (0, nil) if the caller must wait.
func (e *engine) write(stream *streamState, data []byte) (int, error) {
	e.acceptStream(stream)
	if err := stream.getWriteError(); err != nil {
		return 0, err
	}
	size := min(len(data), e.getWriteRoom(stream))
	stream.isWriterWaiting = size < len(data)
	if size < min(len(data), minWriteRoom) {
		return 0, nil
	}
	if e.appendData(stream, data[:size]); stream.err != nil {
		return 0, stream.err
	}
	e.counters.PayloadBytesSent += uint64(size)
	return size, nil
}

// appendData buffers all of data, or resets stream if the budget is exhausted.
func (e *engine) appendData(stream *streamState, data []byte) {
	if stream.sendBuffer.writeAt(data, stream.writeOffset) < len(data) {
		e.resetStream(stream, CodeLimit)
		return
	}
	stream.writeOffset += uint64(len(data))
	e.updateSender(stream)
}

// getWriteRoom returns how much more stream may buffer. Beyond InitialWindow it
// takes only what the peer has granted and the paths will soon carry, so a
// stream with a blocked reader holds none of the session's shared memory.
func (e *engine) getWriteRoom(stream *streamState) int {
	room := InitialWindow - stream.sendBufferBytes
	if stream.sendLimit <= stream.writeOffset {
		return max(room, 0)
	}
	rate := 0.0
	for _, path := range e.paths {
		rate += path.getMaxRate()
	}
	backlogLimit := max(int(rate*backlogDuration.Seconds())/max(e.bulkQueue.count, 1), InitialWindow)
	return max(room, 0, min(
		backlogLimit-int(stream.writeOffset-stream.sentOffset),
		int(min(stream.sendLimit-stream.writeOffset, uint64(e.limits.StreamBufferBytes))),
		e.limits.StreamBufferBytes-stream.sendBufferBytes,
		e.budget.limitGrowth(e.limits.SessionBufferBytes)-e.sendBufferBytes,
	))
}

func (e *engine) closeWrite(stream *streamState) error {
	e.acceptStream(stream)
	if stream.isFINWritten || stream.err != nil {
		return stream.err
	}
	stream.isFINWritten = true
	e.updateSender(stream)
	e.notify(stream)
	return nil
}

// updateSender updates the totals, the scheduler's queues and a waiting writer
// after any change to the sending state of stream.
func (e *engine) updateSender(stream *streamState) {
	var sendable, backlog, buffered int
	if !stream.isRemoved {
		sendable = int(min(stream.writeOffset, stream.sendLimit) - stream.sentOffset)
		buffered = int(stream.writeOffset - stream.acknowledged.prefix)
		// If the peer's reader is the limit, more paths would not help.
		if stream != e.control && (stream.sendLimit == InitialWindow || stream.writeOffset+minWriteRoom < stream.sendLimit) {
			backlog = sendable
		}
	}
	setShare(&e.sendableBytes, &stream.sendableBytes, sendable)
	setShare(&e.backlogBytes, &stream.backlogBytes, backlog)
	setShare(&e.sendBufferBytes, &stream.sendBufferBytes, buffered)
	if stream.isWriterWaiting && e.getWriteRoom(stream) >= minWriteRoom {
		stream.isWriterWaiting = false
		e.notify(stream)
	}
	if stream.isQueued || !stream.hasSendable() {
		return
	}
	stream.isQueued = true
	switch {
	case stream.sendMeter.getRate(e.now) >= sparseBytes:
		e.bulkQueue.push(stream)
	case stream.writeOffset-stream.sentOffset <= interactiveBytes:
		e.interactiveQueue.push(stream)
	default:
		e.sparseQueue.push(stream)
	}
}

// acknowledgeData records that the peer has stored [start, end) of stream.
func (e *engine) acknowledgeData(stream *streamState, start, end uint64, hasFIN bool) {
	if stream.isRemoved {
		return
	}
	wasDrained := stream.isDrained()
	stream.acknowledged.add(start, end)
	stream.isFINAcknowledged = stream.isFINAcknowledged || hasFIN
	stream.sendBuffer.retainRange(stream.acknowledged.prefix, stream.writeOffset)
	e.updateSender(stream)
	if !wasDrained && stream.isDrained() {
		e.notify(stream)
		e.checkCompletion(stream)
	}
}

func (e *engine) handleWindow(stream *streamState, f *frame) {
	if f.value != stream.sendEpoch || f.offset <= stream.sendLimit {
		return
	}
	stream.sendLimit = f.offset
	e.updateSender(stream)
	if stream.hasExcessCredit() {
		e.scheduleSweep()
	}
}

func (s *streamState) hasExcessCredit() bool {
	return !s.isFINWritten && s.sendLimit > s.writeOffset+2*InitialWindow
}

// releaseCredit returns the credit of an idle stream. Otherwise connections
// that are kept open after a download would exhaust the peer's session limit.
func (e *engine) releaseCredit(stream *streamState) {
	stream.sendLimit = stream.writeOffset + InitialWindow
	stream.sendEpoch++
	e.controlFrames.push(frame{kind: frameRelease, streamID: stream.id, offset: stream.sendLimit, value: stream.sendEpoch})
}
