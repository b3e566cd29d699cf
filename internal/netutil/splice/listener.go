package splice

import (
	"errors"
	"os"
	"syscall"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
)

// listenerReceiveBufferSize fills a local link.
const listenerReceiveBufferSize = 32 << 10

// PrepareListener is PrepareResetOnClose for a listener of local applications. It also keeps
// the buffers on both ends of their connections small.
func PrepareListener(network, address string, socket syscall.RawConn) error {
	return errors.Join(PrepareResetOnClose(network, address, socket), sockopt.Apply(socket, func(descriptor uintptr) error {
		return os.NewSyscallError("setsockopt", errors.Join(
			tuning.LimitSegmentSize(descriptor),
			syscall.SetsockoptInt(socketHandle(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, listenerReceiveBufferSize),
		))
	}))
}
