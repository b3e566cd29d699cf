package splice

import (
	"errors"
	"os"
	"syscall"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
)

// PrepareDialer is PrepareResetOnClose for a socket that Start will read. It also limits the window scale.
func PrepareDialer(network, address string, socket syscall.RawConn) error {
	return errors.Join(PrepareResetOnClose(network, address, socket), sockopt.Apply(socket, func(descriptor uintptr) error {
		return os.NewSyscallError("setsockopt", tuning.LimitWindowScale(descriptor))
	}))
}
