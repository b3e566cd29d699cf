//go:build linux || darwin

package ws

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes fails only for a closed socket.
func limitUnsentBytes(conn *net.TCPConn) {
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}
