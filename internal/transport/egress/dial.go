package egress

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// keepAlivePeriod detects a vanished destination at little cost per idle stream.
const keepAlivePeriod = time.Minute

// ControlFunc prepares a socket, as the Control function of a net.Dialer does.
type ControlFunc = func(network, address string, socket syscall.RawConn) error

// DialAddress takes a "host:port". source may be zero.
func DialAddress(ctx context.Context, source netip.Addr, address string, control ControlFunc) (*net.TCPConn, error) {
	dialer := net.Dialer{KeepAlive: keepAlivePeriod, Control: control}
	if source.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// CanRoute reports whether this host has a route from source to destination. It sends nothing, and is
// also true if no socket is left to find out. source may be zero, and control nil.
func CanRoute(source, destination netip.Addr, control ControlFunc) bool {
	dialer := net.Dialer{Control: control}
	socket, err := dialer.DialUDP(context.Background(), "udp", netip.AddrPortFrom(source, 0), netip.AddrPortFrom(destination, 1))
	return err == nil && socket.Close() == nil || IsResourceError(err)
}

// ListenUDP opens a socket for datagrams to the IP version of destination. source may be zero, and control nil.
func ListenUDP(ctx context.Context, source, destination netip.Addr, control ControlFunc) (*net.UDPConn, error) {
	network := "udp6"
	if destination.Is4() {
		network = "udp4"
	}
	config := net.ListenConfig{Control: JoinControls(disableBroadcast, control)}
	conn, err := config.ListenPacket(ctx, network, net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0)).String())
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}

// JoinControls applies first, and then second unless that is nil.
func JoinControls(first, second ControlFunc) ControlFunc {
	return func(network, address string, socket syscall.RawConn) error {
		if err := first(network, address, socket); err != nil || second == nil {
			return err
		}
		return second(network, address, socket)
	}
}
