package splice

import "golang.org/x/sys/unix"

func hasQueuedBytes(descriptor int) bool {
	count, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
	return err == nil && count > 0
}
