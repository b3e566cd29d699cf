package tun

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

// maxListenAttempts is how many of the kernel's TCP ports are tried for one that is free for UDP too.
const maxListenAttempts = 16

// acceptRetryDelay lets descriptors become free after Accept failed.
const acceptRetryDelay = time.Second

// linkLocalDNS takes the queries for link-local name servers. The firewall redirects each to the
// address from which it was sent, and admits none from another host.
type linkLocalDNS struct {
	listener *net.TCPListener
	socket   *net.UDPConn
}

func listenLinkLocalDNS() (_ *linkLocalDNS, err error) {
	for range maxListenAttempts {
		var l linkLocalDNS
		if l.listener, err = net.ListenTCP("tcp", nil); err != nil {
			break
		}
		if l.socket, err = net.ListenUDP("udp", &net.UDPAddr{Port: l.getPort()}); err == nil {
			return &l, nil
		}
		_ = l.listener.Close()
	}
	return nil, err
}

func (l *linkLocalDNS) getPort() int { return l.listener.Addr().(*net.TCPAddr).Port }

func (l *linkLocalDNS) Close() error { return errors.Join(l.listener.Close(), l.socket.Close()) }

// serveLinkLocalDNS returns when s stops.
func (s *server) serveLinkLocalDNS(l *linkLocalDNS) {
	defer context.AfterFunc(s.ctx, func() { _ = l.Close() })()
	var readers sync.WaitGroup
	defer readers.Wait()
	// The redirection has replaced the server's address, and no link-local one is reachable through the tunnel.
	destination := netip.AddrPortFrom(netip.IPv6Unspecified(), dnsPort)
	readers.Go(func() {
		for s.ctx.Err() == nil {
			conn, err := l.listener.Accept()
			if err != nil {
				_ = backoff.Sleep(s.ctx, acceptRetryDelay)
			} else if !isLinkLocalIPv6(conn.RemoteAddr().(*net.TCPAddr).AddrPort()) || !s.startHandler(func() { s.serveDNSConnection(conn, destination) }) {
				_ = conn.Close()
			}
		}
	})
	buffer := make([]byte, udp.MaxDatagramSize)
	for {
		size, application, err := l.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if isLinkLocalIPv6(application) {
			s.startQuery(destination, slices.Clone(buffer[:size]), func(response []byte) { l.sendResponse(response, application) })
		}
	}
}

// sendResponse corrects the zone of an unbound socket, whose query arrives on loopback. Its real zone
// is one of the interfaces that have its address, and the response stays on this host for each of them.
func (l *linkLocalDNS) sendResponse(response []byte, application netip.AddrPort) {
	if arrival, err := net.InterfaceByName(application.Addr().Zone()); err != nil || arrival.Flags&net.FlagLoopback == 0 {
		_, _ = l.socket.WriteToUDPAddrPort(response, application)
		return
	}
	destination := net.UDPAddrFromAddrPort(application)
	interfaces, _ := net.Interfaces() // Each failure here is a lost response.
	for _, owner := range interfaces {
		addresses, _ := owner.Addrs()
		for _, address := range addresses {
			if prefix, isPrefix := address.(*net.IPNet); isPrefix && prefix.IP.Equal(destination.IP) {
				destination.Zone = owner.Name
				_, _ = l.socket.WriteToUDP(response, destination)
			}
		}
	}
}

// isLinkLocalIPv6 matters while the firewall is missing: routing blocks a response to a neighbour,
// but would send one to a remote host through the tunnel.
func isLinkLocalIPv6(source netip.AddrPort) bool {
	return source.Addr().Unmap().Is6() && source.Addr().IsLinkLocalUnicast()
}
