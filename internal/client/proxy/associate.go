package proxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/netutil/openfiles"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

// datagramPrefix is the reserved field and the fragment number. Fragments are dropped,
// as RFC 1928 allows.
const datagramPrefix = "\x00\x00\x00"

// association joins a local UDP socket to a flow, for one application.
type association struct {
	local *net.UDPConn
	flow  net.PacketConn
	// application has the control connection's IP address. Its port is 0 until the first
	// accepted datagram sets it.
	application atomic.Pointer[netip.AddrPort]
	// announcedPort is from the request. RFC 1928 means the application's own port, but
	// some applications give the destination's.
	announcedPort uint16
}

// serveAssociation lasts until the application closes socket. If the flow breaks first,
// the caller's close resets socket.
func serveAssociation(ctx context.Context, socket *net.TCPConn, in *input, parsed *request, tunnel Tunnel) {
	a := &association{announcedPort: parsed.applicationPort}
	sentCount, err := dialWhileConnected(ctx, socket, in, parsed, func(ctx context.Context) (abort func(), err error) {
		a.flow, err = tunnel.ListenPacket(ctx)
		return func() { _ = a.flow.Close() }, err
	})
	if err == nil {
		defer a.flow.Close()
		localAddress := socket.LocalAddr().(*net.TCPAddr)
		var local net.PacketConn
		config := net.ListenConfig{Control: egress.JoinControls(openfiles.CheckSocket, tunnel.ControlSocket)}
		local, err = config.ListenPacket(ctx, "udp", (&net.UDPAddr{IP: localAddress.IP, Zone: localAddress.Zone}).String())
		a.local, _ = local.(*net.UDPConn)
	}
	if err != nil {
		refuseConnection(socket, parsed.formatFailure(err)[sentCount:])
		return
	}
	a.application.Store(new(netip.AddrPortFrom(socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), 0)))

	var workers sync.WaitGroup
	workers.Go(a.forwardToFlow)
	workers.Go(func() {
		a.forwardToApplication()
		_ = socket.Close()
	})
	reply := udp.AppendDatagram([]byte{socksVersion, replySucceeded, 0}, udp.FromAddrPort(a.local.LocalAddr().(*net.UDPAddr).AddrPort()), nil)
	if _, err = socket.Write(reply[sentCount:]); err == nil {
		_, err = io.Copy(io.Discard, socket)
	}
	if err == nil {
		_ = splice.CloseCleanly(socket)
	}
	_ = a.local.Close()
	_ = a.flow.Close()
	workers.Wait()
}

func (a *association) forwardToFlow() {
	// A datagram that fills the buffer may be cut. It exceeds the flow's limit, and is dropped.
	buffer := make([]byte, len(datagramPrefix)+udp.MaxDatagramSize+1)
	for {
		size, source, err := a.local.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		source = netip.AddrPortFrom(source.Addr().Unmap(), source.Port())
		expected := *a.application.Load()
		datagram, isUnfragmented := bytes.CutPrefix(buffer[:size], []byte(datagramPrefix))
		if err != nil || !isUnfragmented || source.Addr() != expected.Addr() || (expected.Port() != 0 && source != expected) {
			continue
		}
		destination, payload, err := udp.ParseDatagram(datagram)
		if err != nil {
			continue
		}
		if expected.Port() == 0 {
			if !slices.Contains([]uint16{0, source.Port(), destination.Port}, a.announcedPort) {
				continue
			}
			a.application.Store(new(source))
		}
		_, _ = a.flow.WriteTo(payload, destination)
	}
}

func (a *association) forwardToApplication() {
	payload, datagram := make([]byte, udp.MaxDatagramSize), []byte(datagramPrefix)
	for {
		size, source, err := a.flow.ReadFrom(payload)
		if err != nil {
			return
		}
		if address, err := udp.FromNetAddr(source); err == nil {
			datagram = udp.AppendDatagram(datagram[:len(datagramPrefix)], address, payload[:size])
			_, _ = a.local.WriteToUDPAddrPort(datagram, *a.application.Load())
		}
	}
}
