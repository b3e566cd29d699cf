package ice

import (
	"net"
	"time"
)

// ReadFrom implements net.PacketConn. The address is a placeholder, so that no
// error of a higher layer can contain the peer's.
func (a *Agent) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, _, err := a.incoming.Load().Read(buffer, nil)
	return size, a.LocalAddr(), err
}

// WriteTo implements net.PacketConn. It sends on the selected route whatever the
// address. A packet that cannot be sent counts as lost.
func (a *Agent) WriteTo(packet []byte, _ net.Addr) (int, error) {
	select {
	case <-a.closed:
		return 0, net.ErrClosed
	default:
	}
	if selected := a.selected.Load(); selected != nil && (selected.isValid.Load() || selected.earlyDataCount.Add(1) <= maxEarlyDataCount) {
		a.packetCount.Add(1)
		selected.socket.Send(packet, selected.remote)
	}
	return len(packet), nil
}

// LocalAddr implements net.PacketConn with a placeholder.
func (a *Agent) LocalAddr() net.Addr { return placeholderAddr{} }

// SetDeadline implements net.PacketConn.
func (a *Agent) SetDeadline(deadline time.Time) error { return a.SetReadDeadline(deadline) }

// SetReadDeadline implements net.PacketConn.
func (a *Agent) SetReadDeadline(deadline time.Time) error {
	return a.incoming.Load().SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.PacketConn. Writes do not wait for the peer.
func (a *Agent) SetWriteDeadline(time.Time) error { return nil }

type placeholderAddr struct{}

func (placeholderAddr) Network() string { return "ice" }
func (placeholderAddr) String() string  { return "ice" }
