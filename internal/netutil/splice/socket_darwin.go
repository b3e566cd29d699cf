package splice

import (
	"net"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

func querySendQueue(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

// getWindowEdge counts bytes in flight as acknowledged. On loopback there are few.
func getWindowEdge(socket *net.TCPConn) (edge uint32) {
	batch.ControlSocket(socket, func(descriptor int) {
		if info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO); err == nil {
			edge = uint32(info.Txbytes-info.Txretransmitbytes) + info.Snd_wnd
		}
	})
	return edge
}
