//go:build linux || darwin

package tuning

import (
	"net"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

// setUnsentLimit makes writes block at size unsent bytes. Linux wakes the writer below half of that.
func setUnsentLimit(socket *net.TCPConn, size int) {
	batch.ControlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
	})
}
