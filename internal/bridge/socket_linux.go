package bridge

import (
	"math"
	"net"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

// setReceiveLowWater makes socket readable only with byteCount bytes, a FIN or an
// error. It fails only for a closed socket.
func setReceiveLowWater(socket net.Conn, byteCount int) {
	batch.ControlSocket(socket, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount) })
}

// setPacingRate caps what the kernel sends on socket, retransmissions included. 0 removes the cap.
func setPacingRate(socket net.Conn, bytesPerSecond int) {
	if bytesPerSecond == 0 || bytesPerSecond > math.MaxInt32 {
		bytesPerSecond = -1
	}
	batch.ControlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond)
	})
}
