//go:build linux || darwin

package splice

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/batch"
)

// copyFromSocket copies until EOF. It takes a buffer only while socket is readable.
func copyFromSocket(destination io.Writer, socket *net.TCPConn, budget *CopyBudget) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var buffer []byte
	var count int
	var readErr error
	tryRead := func(descriptor uintptr) bool {
		buffer = budget.acquireBuffer()
		for {
			count, readErr = unix.Read(int(descriptor), buffer)
			if !errors.Is(readErr, unix.EINTR) {
				break
			}
		}
		if count <= 0 {
			budget.releaseBuffer(buffer)
			buffer = nil // Or an idle stream would keep it after the pool has dropped it.
		}
		return !errors.Is(readErr, unix.EAGAIN)
	}
	for {
		if err := rawSocket.Read(tryRead); err != nil {
			return err
		}
		if count <= 0 {
			return os.NewSyscallError("read", readErr)
		}
		_, err := destination.Write(buffer[:count])
		budget.releaseBuffer(buffer)
		buffer = nil
		if err != nil {
			return err
		}
	}
}

func isConnected(socket *net.TCPConn) (result bool) {
	batch.ControlSocket(socket, func(descriptor int) {
		_, err := unix.Getpeername(descriptor)
		result = err == nil
	})
	return result
}

// countQueuedBytes returns the written bytes that the peer has not acknowledged.
func countQueuedBytes(socket *net.TCPConn) (count int) {
	batch.ControlSocket(socket, func(descriptor int) { count, _ = querySendQueue(descriptor) })
	return count
}

// isResetBeforeFIN reports whether a write consumed the error that ended the
// connection. A reset that follows the peer's FIN gives EPIPE instead.
func isResetBeforeFIN(writeErr error) bool {
	return writeErr != nil && !errors.Is(writeErr, unix.EPIPE)
}

// waitUntilSent polls until the peer has acknowledged every queued byte or the
// connection is gone, since no event reports that. It returns false if ctx ends first.
func waitUntilSent(ctx context.Context, socket *net.TCPConn) bool {
	intervals := backoff.Exponential{Initial: 2 * time.Millisecond, Limit: 250 * time.Millisecond}
	for index := 0; isConnected(socket) && countQueuedBytes(socket) > 0; index++ {
		if backoff.Sleep(ctx, intervals.GetDelay(index)) != nil {
			return false
		}
	}
	return true
}
