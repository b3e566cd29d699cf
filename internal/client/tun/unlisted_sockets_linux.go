package tun

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// listsBoundSockets reports whether listSocketInodes includes TCP sockets that are bound but not connected, as from Linux 6.8.
func listsBoundSockets() bool {
	socket, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	var status unix.Stat_t
	if unix.Bind(socket, &unix.SockaddrInet6{}) != nil || unix.Fstat(socket, &status) != nil {
		return false
	}
	inodes, _ := listSocketInodes(unix.IPPROTO_TCP, netip.IPv6Unspecified())
	return slices.Contains(inodes, uint32(status.Ino))
}

// mayHaveUnlistedSocket inspects the IPv6 TCP sockets of every process in this network namespace. It is
// false if it could inspect all, and each that is bound to source has already been used or is listening.
func mayHaveUnlistedSocket(source netip.Addr) (mayHave bool) {
	ownNamespace, _ := os.Readlink("/proc/thread-self/ns/net")
	visitSockets(func(processID, descriptor int, inode uint32) {
		protocolName := make([]byte, len("TCPv6\x00"))
		_, _ = unix.Getxattr(fmt.Sprintf("/proc/%d/fd/%d", processID, descriptor), "system.sockprotoname", protocolName)
		if string(protocolName) != "TCPv6\x00" {
			return
		}
		if namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", processID)); namespace != ownNamespace {
			return
		}
		err := useSocket(processID, descriptor, inode, func(socket int) { mayHave = mayHave || isUnusedAndBound(socket, source) })
		mayHave = mayHave || (err != nil && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.EBADF))
	})
	return mayHave
}

// isUnusedAndBound is false for an aborted connection, which also keeps its source address.
func isUnusedAndBound(socket int, source netip.Addr) bool {
	name, _ := unix.Getsockname(socket)
	if address, isIPv6 := name.(*unix.SockaddrInet6); !isIPv6 || address.Addr != source.As16() {
		return false
	}
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || (info.State == unix.BPF_TCP_CLOSE && info.Segs_out == 0)
}
