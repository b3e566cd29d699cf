// Package stunserver is the part of an RFC 5780 server that Snowflake's client
// needs to classify its NAT.
package stunserver

import (
	"context"
	"net"
	"net/netip"

	"github.com/pion/stun/v4"
)

const maxRequestSize = 1500

// Start answers Binding requests at two endpoints of the current network
// namespace until ctx ends. A request with CHANGE-REQUEST is answered from the other.
func Start(ctx context.Context, primary, alternate netip.AddrPort) error {
	var sockets [2]*net.UDPConn
	for index, address := range []netip.AddrPort{primary, alternate} {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
		if err != nil {
			return err
		}
		sockets[index] = socket
		context.AfterFunc(ctx, func() { _ = socket.Close() })
	}
	go serveRequests(sockets[0], sockets[1])
	go serveRequests(sockets[1], sockets[0])
	return nil
}

func serveRequests(socket, other *net.UDPConn) {
	buffer, otherAddress := make([]byte, maxRequestSize), other.LocalAddr().(*net.UDPAddr)
	for {
		size, source, err := socket.ReadFromUDP(buffer)
		if err != nil {
			return
		}
		request := &stun.Message{Raw: buffer[:size]}
		if request.Decode() != nil || request.Type != stun.BindingRequest {
			continue
		}
		response, err := stun.Build(request, stun.BindingSuccess,
			&stun.XORMappedAddress{IP: source.IP, Port: source.Port}, &stun.OtherAddress{IP: otherAddress.IP, Port: otherAddress.Port}, stun.Fingerprint)
		if err != nil {
			continue
		}
		sender := socket
		if request.Contains(stun.AttrChangeRequest) {
			sender = other
		}
		_, _ = sender.WriteToUDP(response.Raw, source)
	}
}
