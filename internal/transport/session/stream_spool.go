package session

import "pathfrost.org/pathfrost/internal/transport/wire"

// GetID returns the number that names the stream at both endpoints.
func (s *Stream) GetID() uint64 { return uint64(s.state.id) }

// CountDeliveredBytes returns how much of this direction, with its header, the peer has acknowledged in order.
func (s *Stream) CountDeliveredBytes() int64 {
	s.session.mutex.Lock()
	defer s.session.mutex.Unlock()
	return int64(s.state.acknowledged.Prefix)
}

// GrantSpool lets the peer send size more bytes on the stream streamID, however many are unread. They take
// the spool memory of Config.Pool. It does nothing if that is full, or if the stream receives no more.
func (s *Session) GrantSpool(streamID uint64, size int) {
	s.lock()
	defer s.unlock()
	if stream := s.engine.streams[wire.StreamID(streamID)]; stream != nil {
		s.engine.grantSpool(stream, size)
	}
}

func (e *engine) grantSpool(stream *streamState, size int) {
	if size <= 0 || !stream.hasOpened() || stream.isFullyReceived() || stream.isReadClosed() ||
		!stream.receiveBuffer.addSpoolBlocks(countBlocks(wire.Offset(size))) {
		return
	}
	stream.isPaused = false
	stream.minReceiveLimit = max(stream.minReceiveLimit, stream.received.Prefix) + wire.Offset(size)
	e.announceWindow(stream, max(stream.nextLimit, stream.received.Prefix)+wire.Offset(size))
}

// releaseSpool returns the spool memory that neither unread bytes nor credit can use.
func (s *streamState) releaseSpool() {
	end := s.received.Prefix
	if !s.isRemoved() && !s.isFullyReceived() {
		end = max(end, s.nextLimit)
	}
	s.receiveBuffer.limitSpoolBlocks(countBlocks(end - s.readOffset))
}

func countBlocks(size wire.Offset) int { return int((size + blockSize - 1) / blockSize) }

// addSpoolBlocks moves count further positions at the start of the buffer to the pool's spool memory, if that has room.
func (b *blockBuffer) addSpoolBlocks(count int) bool {
	pool, size := b.budget.pool, int64(count)*blockSize
	if pool.freeSpoolBytes.Add(-size) < 0 {
		pool.freeSpoolBytes.Add(size)
		return false
	}
	for range count {
		b.chargePool(b.countUnpooledBlocks(), -blockSize)
		b.spoolBlockCount++
	}
	return true
}

func (b *blockBuffer) limitSpoolBlocks(count int) {
	for b.spoolBlockCount > count {
		b.spoolBlockCount--
		b.chargePool(b.countUnpooledBlocks(), blockSize)
		b.budget.pool.freeSpoolBytes.Add(blockSize)
	}
}
