package front

import (
	"net"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

// peekInput returns the start of buffer with the input that has arrived. It neither waits nor consumes it.
func peekInput(conn net.Conn, buffer []byte) (input []byte) {
	batch.ControlSocket(conn, func(descriptor int) {
		if size, _, err := unix.Recvfrom(descriptor, buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT); err == nil {
			input = buffer[:size]
		}
	})
	return input
}

// closeWithReply consumes input, a result of peekInput, and sends reply in one packet with the FIN.
func closeWithReply(conn net.Conn, input []byte, reply string) {
	batch.ControlSocket(conn, func(descriptor int) {
		// Either call fails only if the peer has gone.
		_, _ = unix.Read(descriptor, input)
		_ = unix.Send(descriptor, []byte(reply), unix.MSG_MORE|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	})
	_ = conn.Close()
}
