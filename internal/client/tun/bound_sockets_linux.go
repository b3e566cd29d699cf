package tun

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// A socket that is being closed is listed but has no descriptor, so disableBoundSockets retries.
	maxDisableAttempts, disableRetryInterval = 20, 100 * time.Millisecond
	// sendingStates omits the TCP states in which a socket only replies. From Linux 6.8 it includes bound sockets that are not connected.
	sendingStates = ^uint32(1<<netlink.TCP_TIME_WAIT | 1<<netlink.TCP_LISTEN)
)

// socketDescription is Linux's inet_diag_msg.
type socketDescription struct {
	_      [8]byte
	Source [16]byte
	_      [44]byte
	Inode  uint32
}

// disableBoundSockets reports whether no socket can send from deviceIPv6 any more. A socket that is bound to
// that address keeps it after an abort, and Linux does not check that an IPv6 source address still exists.
// Only UDP sockets can be disabled: TCP and raw sockets send even after a shutdown.
func disableBoundSockets() (areAllDisabled bool) {
	source, disabledInodes := netip.MustParsePrefix(deviceIPv6).Addr(), map[uint32]bool{}
	for range maxDisableAttempts {
		inodes, err := listSocketInodes(unix.IPPROTO_UDP, source)
		// If another client has started meanwhile, inodes includes the sockets that use its device.
		if err != nil || hasDevice() {
			return false
		}
		inodes = slices.DeleteFunc(inodes, func(inode uint32) bool { return disabledInodes[inode] })
		if len(inodes) > 0 {
			visitSockets(func(processID, descriptor int, inode uint32) {
				if slices.Contains(inodes, inode) && !disabledInodes[inode] {
					disabledInodes[inode] = disableSending(processID, descriptor, inode)
				}
			})
		} else if !mayHaveOtherSockets(source) {
			return true
		}
		time.Sleep(disableRetryInterval)
	}
	return false
}

// visitSockets calls visit for each descriptor that a process has for a socket.
func visitSockets(visit func(processID, descriptor int, inode uint32)) {
	paths, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	for _, path := range paths {
		target, _ := os.Readlink(path) // The descriptor may have been closed.
		var processID, descriptor int
		var inode uint32
		if _, err := fmt.Sscanf(path+" "+target, "/proc/%d/fd/%d socket:[%d]", &processID, &descriptor, &inode); err == nil {
			visit(processID, descriptor, inode)
		}
	}
}

// useSocket calls use with a copy of a descriptor of processID. It needs Linux 5.6 and the permission to trace that process.
func useSocket(processID, descriptor int, inode uint32, use func(socket int)) error {
	process, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	socket, err := unix.PidfdGetfd(process, descriptor, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	// The process may have reused descriptor.
	var status unix.Stat_t
	if unix.Fstat(socket, &status) != nil || status.Ino != uint64(inode) {
		return unix.EBADF
	}
	use(socket)
	return nil
}

// disableSending makes each further send on a UDP socket of processID fail with EPIPE, without a signal.
func disableSending(processID, descriptor int, inode uint32) (isDisabled bool) {
	_ = useSocket(processID, descriptor, inode, func(socket int) {
		// The shutdown also takes effect if it returns ENOTCONN.
		err := unix.Shutdown(socket, unix.SHUT_WR)
		isDisabled = err == nil || errors.Is(err, unix.ENOTCONN)
	})
	return isDisabled
}

// listSocketInodes returns an inode number for each socket of protocol that can send from the IPv6 address source.
func listSocketInodes(protocol uint8, source netip.Addr) (inodes []uint32, _ error) {
	messages, err := socketRequest{Family: unix.AF_INET6, Protocol: protocol, States: sendingStates}.sendRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	for _, message := range messages {
		var socket socketDescription
		if _, err := binary.Decode(message, binary.NativeEndian, &socket); err != nil {
			return nil, err
		}
		if socket.Source == source.As16() {
			inodes = append(inodes, socket.Inode)
		}
	}
	return inodes, err
}

// mayHaveOtherSockets is false if no TCP, ping, raw or UDP-Lite socket can send from the IPv6 address source.
func mayHaveOtherSockets(source netip.Addr) bool {
	if inodes, err := listSocketInodes(unix.IPPROTO_TCP, source); err != nil || len(inodes) > 0 {
		return true
	}
	if !listsBoundSockets() && mayHaveUnlistedSocket(source) {
		return true
	}
	// Netlink has no list of ping sockets, and often none of the others. These tables print an address as four native words.
	var sourceText []byte
	for word := range slices.Chunk(source.AsSlice(), 4) {
		sourceText = fmt.Appendf(sourceText, "%08X", binary.NativeEndian.Uint32(word))
	}
	return slices.ContainsFunc([]string{"icmp6", "raw6", "udplite6"}, func(tableName string) bool {
		table, err := os.ReadFile("/proc/net/" + tableName)
		return bytes.Contains(table, sourceText) || (err != nil && !errors.Is(err, fs.ErrNotExist))
	})
}
