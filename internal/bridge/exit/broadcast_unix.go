//go:build unix

package exit

import (
	"errors"
	"syscall"
)

// disableBroadcast clears the option that Go sets on every UDP socket. The broadcast address
// of a public subnet passes the policy, and would reach this host and its neighbours.
func disableBroadcast(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_BROADCAST, 0)
	})
	return errors.Join(err, optionErr)
}
