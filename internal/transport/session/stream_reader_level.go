package session

import "pathfrost.org/pathfrost/internal/transport/wire"

// SetReaderLevel tells the peer how fast the application behind this stream reads. The session
// carries level, from 0 to wire.MaxReaderLevel, and does not interpret it.
func (s *Stream) SetReaderLevel(level int) {
	s.session.lock()
	defer s.session.unlock()
	s.session.engine.setReaderLevel(s.state, uint8(min(max(level, 0), wire.MaxReaderLevel)))
}

// GetPeerReader returns the level of the peer's last window update, and the bytes per second
// that the widest path and the rate limit admit, or 0 while that is unknown.
func (s *Stream) GetPeerReader() (level int, capacity float64) {
	s.session.mutex.Lock()
	defer s.session.mutex.Unlock()
	e := s.session.engine
	for _, path := range e.paths {
		capacity = max(capacity, path.limit.GetCapacity())
	}
	if e.rateLimit > 0 {
		capacity = min(capacity, e.rateLimit)
	}
	return int(s.state.peerReaderLevel), capacity
}

// setReaderLevel announces a higher level at once, and a lower one with the next window update.
func (e *engine) setReaderLevel(stream *streamState, level uint8) {
	isHigher := level > stream.readerLevel
	stream.readerLevel = level
	if isHigher && !stream.isRemoved() && !stream.isFullyReceived() && !stream.isReadClosed() {
		e.queueWindow(stream)
	}
}
