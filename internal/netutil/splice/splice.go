// Package splice copies bytes between a TCP socket and a session stream.
//
// A FIN on one side becomes a FIN on the other, and every other ending becomes a
// reset, so a truncated stream never ends in a clean EOF.
package splice

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// drainTimeout bounds the delivery of buffered bytes before a reset. It is long
	// enough for a reader that is running, and a blocked one must not delay the error.
	drainTimeout = 5 * time.Second
	// bufferSize is the most that one socket read passes to the stream.
	bufferSize = 32 << 10
)

// Stream is the part of a session stream that Run uses. If it also implements
// io.WriterTo, Run holds no buffer while waiting for its data.
type Stream interface {
	io.ReadWriteCloser
	// CloseWrite sends a FIN after the bytes already written.
	CloseWrite() error
	// Drain waits until the far end has acknowledged every written byte.
	Drain(ctx context.Context) error
	// Context ends when the stream is reset or its session breaks.
	Context() context.Context
}

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// ResetOnClose makes closing socket, also by the death of this process, send a
// reset. Call it as soon as the socket exists; Run undoes it after a clean end.
func ResetOnClose(socket *net.TCPConn) error { return socket.SetLinger(0) }

// CloseCleanly closes socket with a FIN after its queued bytes.
func CloseCleanly(socket *net.TCPConn) error {
	return errors.Join(socket.SetLinger(-1), socket.Close())
}

func drainAndResetSocket(ctx context.Context, socket *net.TCPConn) {
	waitUntilSent(ctx, socket)
	_ = ResetOnClose(socket)
	_ = socket.Close()
}

// Run copies in both directions until both have ended, then closes socket and
// stream. It returns nil after a FIN in each direction. Otherwise it delivers what
// is buffered, calls resetStream, resets socket and returns the first error, whose
// text may contain addresses and must not be logged.
func Run(socket *net.TCPConn, stream Stream, resetStream func()) error {
	s := &splicer{socket: socket, stream: stream, resetStream: sync.OnceFunc(resetStream)}
	s.drainContext, s.endDrain = context.WithCancel(context.Background())
	defer s.endDrain()
	if err := ResetOnClose(socket); err != nil {
		s.fail(err)
	}
	stopWatching := context.AfterFunc(stream.Context(), func() { s.failStream(context.Cause(stream.Context())) })

	var uploadErr error
	var upload sync.WaitGroup
	upload.Go(func() { uploadErr = s.copyToStream() })
	downloadErr := s.copyToSocket()
	upload.Wait()
	stopWatching()

	s.mutex.Lock()
	s.isFinished = true
	firstErr, drainTimer := s.firstErr, s.drainTimer
	s.mutex.Unlock()
	if drainTimer != nil {
		defer drainTimer.Stop()
	}
	if uploadErr == nil && downloadErr == nil {
		_ = stream.Close()
		return CloseCleanly(socket)
	}
	s.drainAndResetStream()
	drainAndResetSocket(s.drainContext, socket)
	return firstErr
}

type splicer struct {
	socket      *net.TCPConn
	stream      Stream
	resetStream func()
	// drainContext ends drainTimeout after the first failure.
	drainContext context.Context
	endDrain     context.CancelFunc

	// writeMutex is held during a socket write and guards writeErr.
	writeMutex sync.Mutex
	writeErr   error

	// mutex guards the fields below.
	mutex      sync.Mutex
	firstErr   error
	drainTimer *time.Timer
	isFinished bool
}

// fail records err and gives both directions drainTimeout to end.
func (s *splicer) fail(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.firstErr != nil || s.isFinished {
		return
	}
	s.firstErr = err
	s.drainTimer = time.AfterFunc(drainTimeout, func() {
		s.endDrain()
		_ = s.socket.SetDeadline(time.Now())
		s.resetStream()
	})
}

// failStream also stops reading the socket, since its bytes have nowhere to go.
func (s *splicer) failStream(err error) {
	s.fail(err)
	_ = s.socket.SetReadDeadline(time.Now())
}

func (s *splicer) drainAndResetStream() {
	_ = s.stream.Drain(s.drainContext)
	s.resetStream()
}

func (s *splicer) copyToStream() error {
	err := copyFromSocket(s.stream, s.socket)
	if err == nil {
		err = s.getConsumedReset()
	}
	if err == nil {
		err = s.stream.CloseWrite()
	}
	if err != nil {
		s.fail(err)
		// After a stream failure, a local reset would discard its unread bytes.
		if s.stream.Context().Err() == nil {
			s.drainAndResetStream()
		}
	}
	return err
}

// getConsumedReset tells a FIN from a reset after a read returned EOF. The kernel
// reports a reset to one system call only; if that was a write, reads return EOF.
func (s *splicer) getConsumedReset() error {
	if isConnected(s.socket) {
		return nil
	}
	// A write on a disconnected socket does not block, so neither does this.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if isResetBeforeFIN(s.writeErr) {
		return s.writeErr
	}
	return nil
}

func (s *splicer) copyToSocket() error {
	_, err := io.Copy(s, s.stream)
	if err == nil {
		err = s.socket.CloseWrite()
	} else if s.writeErr == nil {
		s.failStream(err)
	}
	if err != nil {
		// After a socket failure the other direction reads on to the socket's end.
		s.fail(err)
	}
	return err
}

// Write writes to the socket and records a failure for getConsumedReset.
func (s *splicer) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	count, err := s.socket.Write(data)
	s.writeErr = err
	return count, err
}
