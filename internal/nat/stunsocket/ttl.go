package stunsocket

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// SendWithTTL is Send with a limit of ttl hops, on a socket that nothing else is sending
// on. A virtual network has no hops, and gets an ordinary packet.
func (s *Socket) SendWithTTL(packet []byte, destination netip.AddrPort, ttl int) bool {
	if conn, isSystemSocket := unwrapConn(s.conn).(*net.UDPConn); isSystemSocket {
		// Systems differ in which option governs IPv4 on a dual-stack socket, and NAT64 sends IPv6.
		ipv4Options, ipv6Options := ipv4.NewConn(conn), ipv6.NewConn(conn)
		defer replaceOption(ipv4Options.TTL, ipv4Options.SetTTL, ttl)()
		defer replaceOption(ipv6Options.HopLimit, ipv6Options.SetHopLimit, ttl)()
	}
	return s.Send(packet, destination)
}

// unwrapConn removes the wrappers of a Network, such as one that counts bytes.
func unwrapConn(conn net.PacketConn) net.PacketConn {
	if wrapper, isWrapper := conn.(interface{ Unwrap() net.PacketConn }); isWrapper {
		return unwrapConn(wrapper.Unwrap())
	}
	return conn
}

// replaceOption ignores an option that the socket lacks.
func replaceOption(getOption func() (int, error), setOption func(int) error, value int) (restore func()) {
	previous, err := getOption()
	if err != nil || setOption(value) != nil {
		return func() {}
	}
	return func() { _ = setOption(previous) } // It fails only on a closed socket.
}
