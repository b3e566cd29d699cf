package sockopt

import "golang.org/x/sys/unix"

// SelectBBR replaces CUBIC, which takes each loss on a radio link for congestion. The connections of a
// listener inherit it. It fails unless the kernel has loaded tcp_bbr, or the process may load it.
func SelectBBR(descriptor uintptr) error {
	return unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
