//go:build linux || darwin || windows

package splice

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
)

// spoolPollInterval is how long a write blocks before the spool fills, and how often that then polls an empty socket.
const spoolPollInterval = 100 * time.Millisecond

// spooledSocket reads as a loopSplicer does, for a stream whose writes block.
type spooledSocket struct {
	*kernelSocket

	// mutex guards the fields below. It is not held during a write or waitUntilReadable.
	mutex   sync.Mutex
	limiter *tuning.ReceiveLimiter
	// limitedConn is the limiter's.
	limitedConn syscall.RawConn
	spool       *tuning.Spool
	timer       *time.Timer
	// isSocketEmpty is set if the latest read would have blocked.
	isWriting, isSocketEmpty, hasEnded bool
}

func newSpooledSocket(kernel *kernelSocket, stream *PipeEnd, account *tuning.SpoolAccount) Socket {
	s := &spooledSocket{kernelSocket: kernel, limiter: tuning.NewReceiveLimiter(kernel.TCPConn, stream.getPeerReader, account)}
	s.limitedConn, _ = s.limiter.SyscallConn() // It fails only for a nil socket.
	s.spool = tuning.NewSpool(account, s.tryReadSocket, func(int) bool { return false })
	s.timer = time.AfterFunc(time.Hour, s.handleTimer)
	s.timer.Stop()
	return s
}

// CopyTo uses the spool only in its first call. A further one discards the input.
func (s *spooledSocket) CopyTo(destination io.Writer) error {
	if s.hasEnded {
		return s.kernelSocket.CopyTo(destination)
	}
	var err error
	for err == nil {
		if err = s.copyOneRead(destination); errors.Is(err, eventloop.ErrWouldBlock) {
			err = s.waitUntilReadable()
		}
	}
	s.mutex.Lock()
	s.hasEnded = true
	s.timer.Stop()
	s.spool.Discard(net.ErrClosed)
	s.mutex.Unlock()
	if err == io.EOF { //nolint:errorlint // An abort cause that wraps io.EOF is not a clean end.
		return s.classifyEOF()
	}
	return err
}

func (s *spooledSocket) copyOneRead(destination io.Writer) error {
	buffer := s.copyBudget.acquireBuffer()
	defer s.copyBudget.releaseBuffer(buffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSocketRead := s.spool.IsEmpty()
	size, err := s.spool.Read(buffer)
	if err != nil {
		s.watchReservation()
		return err
	}
	if isSocketRead {
		s.limiter.RecordRead(time.Now(), size)
	}
	s.isWriting = true
	s.timer.Reset(spoolPollInterval)
	s.mutex.Unlock()
	size, err = destination.Write(buffer[:size])
	s.mutex.Lock()
	s.isWriting = false
	s.spool.RecordProgress(size)
	return err
}

func (s *spooledSocket) handleTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch now := time.Now(); {
	case s.hasEnded:
	case s.isWriting:
		s.isSocketEmpty = false
		delay := s.spool.Fill(now, s.limiter.CheckBacklog(now)).Sub(now)
		if s.isSocketEmpty {
			delay = spoolPollInterval
		}
		s.timer.Reset(delay)
	default:
		s.watchReservation()
	}
}

// watchReservation needs the mutex, and runs when the socket is empty.
func (s *spooledSocket) watchReservation() {
	if !s.limiter.HasReservation() {
		return
	}
	if now := time.Now(); !s.spool.WasRecentlyBlocked(now) {
		s.limiter.CheckIdleOrigin(now)
	}
	s.timer.Reset(tuning.IdleCheckInterval)
}
