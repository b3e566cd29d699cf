package udp

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/transport/session"
)

// MaxDatagramSize is the session's limit, which includes the address.
const MaxDatagramSize = session.MaxDatagramSize

// Stream is the part of a session stream that carries a flow.
type Stream interface {
	// WriteDatagram neither blocks nor retains datagram.
	WriteDatagram(datagram []byte) error
	ReadDatagram(buffer []byte) (int, error)
	SetReadDeadline(deadline time.Time) error
	Close() error
}

var bufferPool = sync.Pool{New: func() any { return new([MaxDatagramSize]byte) }}

// WriteDatagram sends payload with the address of the remote end.
func WriteDatagram(stream Stream, address Address, payload []byte) error {
	buffer := bufferPool.Get().(*[MaxDatagramSize]byte)
	defer bufferPool.Put(buffer)
	return stream.WriteDatagram(AppendDatagram(buffer[:0], address, payload))
}

// FromAddrPort converts an IP address with a port.
func FromAddrPort(address netip.AddrPort) Address {
	return Address{IP: address.Addr().Unmap().WithZone(""), Port: address.Port()}
}

// FromNetAddr converts any net.Addr whose text is "host:port".
func FromNetAddr(address net.Addr) (Address, error) {
	if socketAddress, isUDP := address.(*net.UDPAddr); isUDP && socketAddress.AddrPort().IsValid() {
		return FromAddrPort(socketAddress.AddrPort()), nil
	} else if address == nil {
		return Address{}, ErrMalformed
	}
	return ParseAddress(address.String())
}

// NewPacketConn returns the client's end of a flow.
func NewPacketConn(stream Stream) net.PacketConn { return packetConn{stream} }

type packetConn struct{ stream Stream }

// ReadFrom returns a *net.UDPAddr, or an Address if the destination was given by name.
func (c packetConn) ReadFrom(output []byte) (int, net.Addr, error) {
	buffer := bufferPool.Get().(*[MaxDatagramSize]byte)
	defer bufferPool.Put(buffer)
	size, err := c.stream.ReadDatagram(buffer[:])
	if err != nil {
		return 0, nil, err
	}
	address, payload, err := ParseDatagram(buffer[:size])
	if err != nil {
		return 0, nil, err
	}
	if address.Name != "" {
		return copy(output, payload), address, nil
	}
	return copy(output, payload), net.UDPAddrFromAddrPort(netip.AddrPortFrom(address.IP, address.Port)), nil
}

func (c packetConn) WriteTo(payload []byte, destination net.Addr) (int, error) {
	address, err := FromNetAddr(destination)
	if err == nil {
		err = WriteDatagram(c.stream, address, payload)
	}
	if err != nil {
		return 0, err
	}
	return len(payload), nil
}

func (c packetConn) Close() error { return c.stream.Close() }

// LocalAddr is unspecified: the exit does not disclose its address.
func (packetConn) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv6unspecified} }

func (c packetConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

func (c packetConn) SetReadDeadline(deadline time.Time) error {
	return c.stream.SetReadDeadline(deadline)
}

// SetWriteDeadline has no effect, since a write never blocks.
func (packetConn) SetWriteDeadline(time.Time) error { return nil }
