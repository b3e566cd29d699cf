//go:build linux || darwin

package splice

import (
	"cmp"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
)

// tryReadSocket needs the mutex.
func (s *spooledSocket) tryReadSocket(buffer []byte) (size int, _ error) {
	var readErr error
	err := s.limitedConn.Read(func(descriptor uintptr) bool {
		for size, readErr = unix.Read(int(descriptor), buffer); errors.Is(readErr, unix.EINTR); {
			size, readErr = unix.Read(int(descriptor), buffer)
		}
		return true
	})
	switch s.isSocketEmpty = errors.Is(readErr, unix.EAGAIN); {
	case s.isSocketEmpty:
		return 0, eventloop.ErrWouldBlock
	case size > 0:
		return size, nil
	}
	return 0, cmp.Or(err, os.NewSyscallError("read", readErr), io.EOF)
}

// waitUntilReadable bypasses the limiter, which needs the mutex.
func (s *spooledSocket) waitUntilReadable() error {
	rawSocket, err := s.SyscallConn()
	if err != nil {
		return err
	}
	return rawSocket.Read(func(descriptor uintptr) bool {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		return readyCount > 0 || err != nil
	})
}
