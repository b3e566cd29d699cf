//go:build linux || darwin

package batch

import "golang.org/x/sys/unix"

func setUnsentLimit(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // Without it queues are only longer.
}
