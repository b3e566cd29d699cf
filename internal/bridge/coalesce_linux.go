package bridge

import (
	"net"
	"syscall"
)

// setReceiveLowWater makes socket readable only with byteCount bytes, a FIN or an
// error. It fails only for a closed socket.
func setReceiveLowWater(socket *net.TCPConn, byteCount int) {
	if rawSocket, err := socket.SyscallConn(); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount)
		})
	}
}
