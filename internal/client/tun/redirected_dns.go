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

// redirectedDNS takes the queries that are bound to an interface, as those for link-local name servers and
// systemd-resolved's are. The firewall redirects each to its source address, and admits none from another host.
type redirectedDNS struct {
	listener *net.TCPListener
	socket   *net.UDPConn
}

func listenRedirectedDNS() (_ *redirectedDNS, err error) {
	for range maxListenAttempts {
		var l redirectedDNS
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

func (l *redirectedDNS) getPort() int { return l.listener.Addr().(*net.TCPAddr).Port }

func (l *redirectedDNS) Close() error { return errors.Join(l.listener.Close(), l.socket.Close()) }

// serveRedirectedDNS returns when s stops.
func (s *server) serveRedirectedDNS(l *redirectedDNS) {
	defer context.AfterFunc(s.ctx, func() { _ = l.Close() })()
	var readers sync.WaitGroup
	defer readers.Wait()
	// The redirection has replaced the server's address, so the exit's resolver answers.
	destination := netip.AddrPortFrom(netip.IPv6Unspecified(), dnsPort)
	readers.Go(func() {
		for s.ctx.Err() == nil {
			conn, err := l.listener.Accept()
			if err != nil {
				_ = backoff.Sleep(s.ctx, acceptRetryDelay)
			} else if !isHostAddress(conn.RemoteAddr().(*net.TCPAddr).AddrPort()) || !s.startHandler(func() { s.serveDNSConnection(conn, destination) }) {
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
		if isHostAddress(application) {
			s.startQuery(destination, slices.Clone(buffer[:size]), func(response []byte) { l.sendResponse(response, application) })
		}
	}
}

// sendResponse corrects the zone of an unbound socket, whose query arrives on loopback. Its real zone
// is one of the interfaces that have its address, and the response stays on this host for each of them.
func (l *redirectedDNS) sendResponse(response []byte, application netip.AddrPort) {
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

// isHostAddress matters while the firewall is missing: routing blocks a response to a link-local
// neighbour, but would send one to a remote host through the tunnel.
func isHostAddress(source netip.AddrPort) bool {
	address := source.Addr().Unmap()
	if address.Is6() && address.IsLinkLocalUnicast() {
		return true
	}
	ownAddresses, _ := net.InterfaceAddrs() // A failure is a lost query.
	return containsAddress(ownAddresses, address.AsSlice())
}

// containsAddress takes the result of net.InterfaceAddrs.
func containsAddress(ownAddresses []net.Addr, address net.IP) bool {
	return slices.ContainsFunc(ownAddresses, func(own net.Addr) bool { return own.(*net.IPNet).IP.Equal(address) })
}
