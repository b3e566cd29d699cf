package splice

import (
	"context"
	"errors"
	"net"
	"sync"
)

// ResetOnClose makes closing socket, also by the death of this process, send a
// reset. Call it as soon as the socket exists; Run undoes it after a clean end.
func ResetOnClose(socket *net.TCPConn) error { return socket.SetLinger(0) }

// CloseCleanly closes socket with a FIN after its queued bytes.
func CloseCleanly(socket *net.TCPConn) error {
	return errors.Join(socket.SetLinger(-1), socket.Close())
}

// kernelSocket is a Socket of the operating system, on which ResetOnClose has been called.
type kernelSocket struct {
	*net.TCPConn
	// writeMutex is held during a write and guards writeErr.
	writeMutex sync.Mutex
	writeErr   error
}

func (s *kernelSocket) Write(data []byte) (count int, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	count, s.writeErr = s.TCPConn.Write(data)
	return count, s.writeErr
}

// CopyTo tells a FIN from a reset after a read returned EOF. The kernel reports a
// reset to one system call only; if that was a write, reads return EOF.
func (s *kernelSocket) CopyTo(destination PacedWriter) error {
	if err := copyFromSocket(destination, s.TCPConn); err != nil || isConnected(s.TCPConn) {
		return err
	}
	// A write on a disconnected socket does not block, so neither does this.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if isResetBeforeFIN(s.writeErr) {
		return s.writeErr
	}
	return nil
}

func (s *kernelSocket) CountQueuedBytes() int { return countQueuedBytes(s.TCPConn) }

func (s *kernelSocket) WaitUntilSent(ctx context.Context) bool { return waitUntilSent(ctx, s.TCPConn) }

func (s *kernelSocket) CloseCleanly() error { return CloseCleanly(s.TCPConn) }

func (s *kernelSocket) Abort() { _ = s.Close() }
