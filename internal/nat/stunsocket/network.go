package stunsocket

import (
	"net"
	"net/netip"
)

// Network opens UDP sockets. Pion's transport.Net satisfies it, so many peers
// can share a process on a virtual network. It has no way to list interfaces,
// which needs netlink and is denied to Android applications.
type Network interface {
	ListenPacket(network, address string) (net.PacketConn, error)
	Dial(network, address string) (net.Conn, error)
	ResolveUDPAddr(network, address string) (*net.UDPAddr, error)
}

// socketBufferSize holds 100 ms of packets at 80 Mbit/s. Linux's default holds 90
// packets, so a brief pause of the reader would halve the sender's congestion window.
const socketBufferSize = 1 << 20

// HostNetwork is the operating system's network.
type HostNetwork struct{}

// ListenPacket implements Network.
func (HostNetwork) ListenPacket(network, address string) (net.PacketConn, error) {
	conn, err := net.ListenPacket(network, address)
	if udpConn, isUDP := conn.(*net.UDPConn); isUDP {
		_ = udpConn.SetReadBuffer(socketBufferSize) // A system with a lower limit keeps that.
	}
	return conn, err
}

// Dial implements Network.
func (HostNetwork) Dial(network, address string) (net.Conn, error) { return net.Dial(network, address) }

// ResolveUDPAddr implements Network.
func (HostNetwork) ResolveUDPAddr(network, address string) (*net.UDPAddr, error) {
	return net.ResolveUDPAddr(network, address)
}

// FindSourceAddress returns the local address that the routing table selects
// for destination, or the zero Addr if there is no route. It sends no packet.
func FindSourceAddress(network Network, destination netip.AddrPort) netip.Addr {
	conn, err := network.Dial("udp", destination.String())
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	source := ToAddrPort(conn.LocalAddr()).Addr()
	if source.Is4() != destination.Addr().Is4() {
		return netip.Addr{} // Pion's virtual network has an IPv4 source for any destination.
	}
	return source
}

// ToAddrPort converts a *net.UDPAddr, without IPv4 mapping.
func ToAddrPort(address net.Addr) netip.AddrPort {
	udpAddress, _ := address.(*net.UDPAddr)
	converted := udpAddress.AddrPort()
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}
