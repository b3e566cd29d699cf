package exit

import (
	"syscall"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
)

// deferPortChoice makes the kernel choose the source port at connect, not at bind.
// Otherwise all destinations together share one range of about 28,000 ports.
func deferPortChoice(_, _ string, socket syscall.RawConn) error {
	return sockopt.Apply(socket, func(descriptor uintptr) error {
		return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
