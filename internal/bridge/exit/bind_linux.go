package exit

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortChoice makes the kernel choose the source port at connect, not at bind.
// Otherwise all destinations together share one range of about 28,000 ports.
func deferPortChoice(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionErr)
}
