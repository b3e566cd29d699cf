package splice

import "golang.org/x/sys/unix"

func hasQueuedBytes(descriptor int) bool {
	count, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
	return err == nil && count > 0
}
