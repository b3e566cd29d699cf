package sockopt

import "golang.org/x/sys/unix"

func setMaxSegmentSize(descriptor uintptr, size int) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, size)
}
