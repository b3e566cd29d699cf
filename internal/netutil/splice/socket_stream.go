package splice

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
)

var errReadClosed = errors.New("the stream's reading side is closed")

// SocketStream is a Stream over a TCP connection, for a destination that is reached without a session.
// It is safe for concurrent use, and its errors contain no address.
type SocketStream struct {
	socket *kernelSocket
	ctx    context.Context
	cancel context.CancelCauseFunc
	// readMutex is held during a read.
	readMutex    sync.Mutex
	isReadClosed atomic.Bool
}

// NewSocketStream takes over socket. The stream must end with Close or Abort.
func NewSocketStream(socket *net.TCPConn) *SocketStream {
	s := &SocketStream{socket: newKernelSocket(socket, tuning.SendOptions{})}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// disconnectError is the cause of a SocketStream whose destination reset it or timed out.
type disconnectError struct{}

func (disconnectError) Error() string { return errDisconnected.Error() }

func (disconnectError) IsAbort() bool { return true }

// recordFailure ends Context before the caller reports the error, and returns its cause.
func (s *SocketStream) recordFailure() error {
	s.cancel(disconnectError{})
	return context.Cause(s.ctx)
}

// Read returns io.EOF only after the destination's FIN.
func (s *SocketStream) Read(buffer []byte) (int, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.isReadClosed.Load() {
		return 0, errReadClosed
	}
	size, err := s.socket.Read(buffer)
	switch {
	case err == nil:
		return size, nil
	case s.isReadClosed.Load():
		return 0, errReadClosed
	case errors.Is(err, io.EOF) && s.socket.classifyEOF() == nil:
		return 0, io.EOF
	default:
		return 0, s.recordFailure()
	}
}

func (s *SocketStream) Write(data []byte) (int, error) {
	size, err := s.socket.Write(data)
	if err != nil {
		return size, s.recordFailure()
	}
	return size, nil
}

// CloseWrite implements Stream.
func (s *SocketStream) CloseWrite() error {
	if s.socket.CloseWrite() != nil {
		return s.recordFailure()
	}
	return nil
}

// CloseRead discards the destination's further bytes, so that it goes on reading.
func (s *SocketStream) CloseRead() {
	if s.isReadClosed.Swap(true) {
		return
	}
	_ = s.socket.SetReadDeadline(time.Now())
	go func() {
		s.readMutex.Lock()
		_ = s.socket.SetReadDeadline(time.Time{})
		s.readMutex.Unlock()
		_ = copyFromSocket(io.Discard, s.socket.TCPConn)
	}()
}

// Drain implements Stream.
func (s *SocketStream) Drain(ctx context.Context) error {
	if !s.socket.WaitUntilSent(ctx) {
		return ctx.Err()
	}
	return context.Cause(s.ctx)
}

// Context implements Stream.
func (s *SocketStream) Context() context.Context { return s.ctx }

// Close leaves the unsent bytes and a FIN to the kernel.
func (s *SocketStream) Close() error {
	s.cancel(net.ErrClosed)
	_ = s.socket.CloseCleanly() // It fails only after an earlier Close or Abort.
	return nil
}

// Abort resets the connection. cause becomes that of Context.
func (s *SocketStream) Abort(cause error) {
	s.cancel(cause)
	s.socket.Abort()
}
