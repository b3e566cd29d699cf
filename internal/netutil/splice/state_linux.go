package splice

import (
	"net"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

// getTCPInfo returns nil after an error.
func getTCPInfo(socket *net.TCPConn) (result *unix.TCPInfo) {
	batch.ControlSocket(socket, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			result = info
		}
	})
	return result
}

func isHalfClosed(socket *net.TCPConn) bool {
	info := getTCPInfo(socket)
	return info != nil && info.State == unix.BPF_TCP_CLOSE_WAIT
}

// getKeepaliveState reads the count of unacknowledged keepalives, which a reset does not clear.
func getKeepaliveState(socket *net.TCPConn) (hasAnsweredProbes bool, receivedBytes uint64) {
	if info := getTCPInfo(socket); info != nil {
		return info.Probes == 0, info.Bytes_received
	}
	return false, 0
}

// getWindowEdge omits the window before Linux 5.4.
func getWindowEdge(socket *net.TCPConn) uint32 {
	if info := getTCPInfo(socket); info != nil {
		return uint32(info.Bytes_acked) + info.Snd_wnd
	}
	return 0
}
