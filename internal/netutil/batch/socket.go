package batch

import (
	"net"
	"syscall"
)

// maxUnsentBytes bounds what the kernel queues behind TCP's congestion window. Its
// default of megabytes would hide a slow hop from the session for seconds.
const maxUnsentBytes = 32 << 10

// ControlSocket calls control with the descriptor under any layers of TLS and batching,
// unless conn is closed or has none.
func ControlSocket(conn net.Conn, control func(descriptor int)) {
	switch layer := conn.(type) {
	case *Conn:
		ControlSocket(layer.Conn, control)
	case interface{ NetConn() net.Conn }:
		ControlSocket(layer.NetConn(), control)
	case syscall.Conn:
		if rawConn, err := layer.SyscallConn(); err == nil {
			_ = rawConn.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}

// LimitUnsentBytes makes writes to conn block early, on systems with TCP_NOTSENT_LOWAT,
// so that the writer's own queue decides what waits and what is dropped.
func LimitUnsentBytes(conn net.Conn) { ControlSocket(conn, setUnsentLimit) }
