package splice

import (
	"errors"
	"os"
	"syscall"
)

// PrepareResetOnClose is ResetOnClose as the Control function of a net.Dialer or a
// net.ListenConfig. It leaves no moment after the TCP handshake in which a killed
// process or a cancelled dial sends a FIN. Accepted sockets inherit the option.
func PrepareResetOnClose(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptLinger(socketHandle(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	return errors.Join(err, os.NewSyscallError("setsockopt", optionErr))
}
