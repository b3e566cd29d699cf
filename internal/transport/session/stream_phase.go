package session

// streamPhase is a stream's progress in the engine.
type streamPhase uint8

const (
	phaseOpening  streamPhase = iota // the peer's header has not arrived
	phaseOpen                        // it has
	phaseEnded                       // the open stream is complete or has failed
	phaseRejected                    // the stream has failed before it opened
)

// readerState is what the application does with a stream's incoming direction.
type readerState uint8

const (
	readerIdle             readerState = iota
	readerBusy                         // a read has returned data, and none has found the stream empty since
	readerStopped                      // after CloseRead
	readerClosed                       // after Close
	readerStoppedAndClosed             // after both
)

// writerState is what the application does with a stream's outgoing direction.
type writerState uint8

const (
	writerIdle     writerState = iota
	writerWaiting              // it needs an event when the send buffer has room
	writerFinished             // it has written the FIN
)

// hasOpened reports whether the peer's header has arrived.
func (s *streamState) hasOpened() bool { return s.phase == phaseOpen || s.phase == phaseEnded }

// isRemoved reports whether the stream is complete or has failed with err.
func (s *streamState) isRemoved() bool { return s.phase >= phaseEnded }

func (s *streamState) isClosed() bool { return s.reader >= readerClosed }

func (s *streamState) isReadClosed() bool {
	return s.reader == readerStopped || s.reader == readerStoppedAndClosed
}

// hasReader reports whether the application can still read.
func (s *streamState) hasReader() bool { return s.reader < readerStopped }

// setReaderBusy has no effect once the application cannot read.
func (s *streamState) setReaderBusy(isBusy bool) {
	if s.reader == readerBusy && !isBusy {
		s.reader = readerIdle
	} else if s.reader == readerIdle && isBusy {
		s.reader = readerBusy
	}
}

// endReader enters readerStopped or readerClosed, or their combination if the other came first.
func (s *streamState) endReader(state readerState) {
	if !s.hasReader() {
		state = readerStoppedAndClosed
	}
	s.reader = state
}
