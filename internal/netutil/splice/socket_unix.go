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
)

// sendQueuePollInterval paces waitUntilSent: no event reports an empty send queue.
const sendQueuePollInterval = 10 * time.Millisecond

// copyFromSocket copies until EOF. It takes a buffer only while socket is readable.
func copyFromSocket(destination io.Writer, socket *net.TCPConn) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var buffer *[bufferSize]byte
	var count int
	var readErr error
	tryRead := func(descriptor uintptr) bool {
		buffer = bufferPool.Get().(*[bufferSize]byte)
		for {
			count, readErr = unix.Read(int(descriptor), buffer[:])
			if !errors.Is(readErr, unix.EINTR) {
				break
			}
		}
		if count <= 0 {
			bufferPool.Put(buffer)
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
		bufferPool.Put(buffer)
		if err != nil {
			return err
		}
	}
}

// querySocket runs query on the descriptor of socket.
func querySocket(socket *net.TCPConn, query func(descriptor int) bool) (result bool) {
	if rawSocket, err := socket.SyscallConn(); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) { result = query(int(descriptor)) })
	}
	return result
}

func isConnected(socket *net.TCPConn) bool {
	return querySocket(socket, func(descriptor int) bool {
		_, err := unix.Getpeername(descriptor)
		return err == nil
	})
}

// isResetBeforeFIN reports whether a write consumed the error that ended the
// connection. A reset that follows the peer's FIN gives EPIPE instead.
func isResetBeforeFIN(writeErr error) bool {
	return writeErr != nil && !errors.Is(writeErr, unix.EPIPE)
}

// waitUntilSent returns when the peer has acknowledged every queued byte, the
// connection is gone or ctx ends.
func waitUntilSent(ctx context.Context, socket *net.TCPConn) {
	for isConnected(socket) && querySocket(socket, hasQueuedBytes) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(sendQueuePollInterval):
		}
	}
}
