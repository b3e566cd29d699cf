package session

// sendFrame appends f to path's output and returns its size.
func (e *engine) sendFrame(path *pathState, f *frame, stream *streamState) int {
	size := path.appendFrame(f, stream)
	e.counters.FrameBytesSent += uint64(size)
	return size
}

// sendRecord sends a frame that the peer must acknowledge, after any pending
// acknowledgement.
func (e *engine) sendRecord(path *pathState, f frame, stream *streamState) {
	if path.acknowledgeAt != never {
		e.sendAck(path)
	}
	if f.kind == frameData {
		f.flags = f.flags&flagFIN | e.getTrafficFlags()
	}
	var sendInterval instant
	if path.records.count == 0 {
		path.deliveredAt, path.busyAt = e.now, e.now
	} else {
		sendInterval = e.now - max(path.sampleSentAt, path.busyAt)
	}
	size := e.sendFrame(path, &f, stream)
	path.records.push(record{
		frame: f, stream: stream, pathMask: path.mask, endPosition: path.sentPosition, size: size,
		sentAt: e.now, overdueAt: e.now + e.getOverdueDelay(path, size), wasSaturated: e.isSaturated(),
		deliveredBytes: path.deliveredBytes, deliveredAt: path.deliveredAt, sendInterval: sendInterval,
		bytesAhead: path.bytesInFlight, filledCap: 4*(path.bytesInFlight+size) >= 3*e.getCap(path),
	})
	path.bytesInFlight += size
}

func (e *engine) getTrafficFlags() (flags uint64) {
	if e.now >= e.backlogAt+bulkDelay {
		flags |= flagBulk
	}
	if e.hasInteractiveStream() && e.now < e.sentInteractiveAt+activeProbeInterval {
		flags |= flagInteractive
	}
	return flags
}

func (e *engine) sendAck(path *pathState) {
	e.sendFrame(path, &frame{kind: frameAck, offset: path.receivedPosition}, nil)
	path.reportedPosition, path.acknowledgeAt = path.receivedPosition, never
	if len(e.paths) > 1 && e.now < e.activeAt+activeProbeInterval {
		e.sendStreamAcks(path)
	}
}

// sendStreamAcks reports the progress of the recent streams. A lost path takes
// its last acknowledgements with it; without this report, reinjection would
// begin with data that has already arrived.
func (e *engine) sendStreamAcks(path *pathState) {
	for _, stream := range e.recentStreams {
		if stream != nil && !stream.isRemoved {
			e.sendFrame(path, &frame{kind: frameStreamAck, streamID: stream.id, offset: stream.received.prefix}, nil)
		}
	}
}

// reinjectOldest queues a copy of the oldest record of path that has none. It
// skips frames that concern only that path.
func (e *engine) reinjectOldest(path *pathState) {
	original := path.records.get(path.reinjectedCount)
	path.reinjectedCount++
	switch original.kind {
	case frameData:
		if original.trimAcknowledged() {
			e.retransmissions.push(*original)
		}
	case frameWindow, frameRelease, frameReset:
		e.controlFrames.push(original.frame)
	}
}

// trimAcknowledged removes the acknowledged prefix of a data record, and
// reports whether anything remains to be delivered.
func (r *record) trimAcknowledged() bool {
	if r.stream.isRemoved {
		return false
	}
	end := r.offset + r.length
	r.offset = min(r.stream.acknowledged.findMissing(r.offset), end)
	r.length = end - r.offset
	return r.length > 0 || (r.hasFIN() && !r.stream.isFINAcknowledged)
}

// sendRetransmission sends the oldest queued retransmission, or as much of it
// as fits in one frame of path.
func (e *engine) sendRetransmission(path *pathState) {
	pending := e.retransmissions.get(0)
	if !pending.trimAcknowledged() {
		e.retransmissions.pop()
		return
	}
	f, stream, pathMask := pending.frame, pending.stream, pending.pathMask
	if size := uint64(path.getPayloadSize()); f.length > 2*size {
		f.length, f.flags = size, 0
		pending.offset += size
		pending.length -= size
	} else {
		e.retransmissions.pop()
	}
	e.counters.ReinjectedBytes += f.length
	e.sendCopy(path, f, stream, pathMask)
}

// sendCopy sends data that the paths in pathMask have carried before.
func (e *engine) sendCopy(path *pathState, f frame, stream *streamState, pathMask uint64) {
	e.sendRecord(path, f, stream)
	path.records.get(path.records.count - 1).pathMask |= pathMask
}

// sendNewData sends up to maxSize unsent bytes of stream and returns the frame.
func (e *engine) sendNewData(path *pathState, stream *streamState, maxSize int) frame {
	f := frame{kind: frameData, streamID: stream.id, offset: stream.sentOffset, length: uint64(min(stream.sendableBytes, maxSize))}
	stream.sentOffset += f.length
	if stream.isFINWritten && stream.sentOffset == stream.writeOffset {
		f.flags, stream.isFINSent = flagFIN, true
	}
	stream.sendMeter.add(e.now, int(f.length))
	if stream != e.control {
		e.activeAt = e.now
	}
	e.sendRecord(path, f, stream)
	stream.isQueued = false
	e.updateSender(stream)
	return f
}
