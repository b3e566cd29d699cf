package splice

import (
	"syscall"
	"unsafe"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
)

// unreadBytesControlCode is FIONREAD.
const unreadBytesControlCode = 0x4004667f

// tryReadSocket needs the mutex. Go's sockets have no read that does not block on Windows, so it
// blocks unless the spool calls it during a write. That leaves the socket's end to CopyTo.
func (s *spooledSocket) tryReadSocket(buffer []byte) (int, error) {
	if s.isSocketEmpty = s.isWriting && !s.hasUnreadBytes(); s.isSocketEmpty {
		return 0, eventloop.ErrWouldBlock
	}
	size, err := s.Read(buffer)
	if size > 0 {
		return size, nil
	}
	return 0, err
}

func (s *spooledSocket) hasUnreadBytes() bool {
	var unreadBytes, size uint32
	err := sockopt.Apply(s.limitedConn, func(descriptor uintptr) error {
		return syscall.WSAIoctl(syscall.Handle(descriptor), unreadBytesControlCode, nil, 0,
			(*byte)(unsafe.Pointer(&unreadBytes)), uint32(unsafe.Sizeof(unreadBytes)), &size, nil, 0)
	})
	return err == nil && unreadBytes > 0
}

// waitUntilReadable leaves the wait to tryReadSocket.
func (*spooledSocket) waitUntilReadable() error { return nil }
