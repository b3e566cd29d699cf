//go:build unix

package egress

import (
	"syscall"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
)

// disableBroadcast clears the option that Go sets on every UDP socket. The broadcast address
// of a public subnet passes the policy, and would reach this host and its neighbours.
func disableBroadcast(_, _ string, socket syscall.RawConn) error {
	return sockopt.Apply(socket, func(descriptor uintptr) error {
		return syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_BROADCAST, 0)
	})
}
