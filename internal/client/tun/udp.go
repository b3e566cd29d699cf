package tun

import (
	"cmp"
	"math"
	"net"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"pathfrost.org/pathfrost/internal/client/flowtable"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

// maxDirectPeers is several destinations for each direct flow.
const maxDirectPeers = 4 * flowtable.MaxFlows

// directPeer is an application's socket and one of its destinations.
type directPeer struct {
	application netip.AddrPort
	destination udp.Address
}

// handleUDP runs on the goroutine that reads the device, so it does not block.
func (s *server) handleUDP(id stack.TransportEndpointID, packet *stack.PacketBuffer) (isHandled bool) {
	application, destination := toAddrPort(id.RemoteAddress, id.RemotePort), toAddrPort(id.LocalAddress, id.LocalPort)
	// The stack checks this only for its own endpoints, and the exit would compute a new checksum.
	udpHeader := header.UDP(packet.TransportHeader().Slice())
	if _, isValid := header.UDPValid(udpHeader, packet.Data().Checksum, uint16(packet.Data().Size()), packet.NetworkProtocolNumber, id.RemoteAddress, id.LocalAddress, false); !isValid {
		return true
	}
	payload := packet.Data().AsRange().Capped(int(udpHeader.Length()) - header.UDPMinimumSize).ToSlice()
	if destination.Port() != dnsPort {
		return s.sendDatagram(application, destination, payload)
	}
	s.startQuery(destination, payload, func(response []byte) { s.writeUDP(destination, application, response) })
	return true
}

// sendDatagram reports false, for an ICMP error, if no exit would take the destination or its direct route has ended.
func (s *server) sendDatagram(application, destination netip.AddrPort, payload []byte) bool {
	target, isKnown := s.placeholders.TranslateDestination(destination)
	switch {
	case !isKnown:
		return false
	case s.options.Routes.IsDirect(target):
		s.directPeers.Add(directPeer{application, target}, time.Now())
		s.directFlows.SendDatagram(application, target, payload)
	case s.wasDirect(directPeer{application, target}):
		return false
	case target.Name != "" || netpolicy.IsPublic(target.IP):
		s.flows.SendDatagram(application, target, payload)
	default:
		return false
	}
	return true
}

// wasDirect reports whether the flow of peer was direct until its route was removed. Through
// the tunnel it would link the exit's address to the user's.
func (s *server) wasDirect(peer directPeer) bool {
	sendTime, isKnown := s.directPeers.Peek(peer)
	return isKnown && time.Since(sendTime) < flowtable.IdleTimeout
}

func (s *server) deliverDatagram(source net.Addr, application netip.AddrPort, payload []byte) {
	address, _ := udp.FromNetAddr(source) // The IP of a failure is not valid.
	if address.Name != "" {
		address.IP = s.placeholders.FindAddress(address.Name)
	}
	if address.IP.BitLen() == application.Addr().BitLen() {
		s.writeUDP(netip.AddrPortFrom(address.IP, address.Port), application, payload)
	}
}

// writeUDP delivers a datagram from any source. The stack fragments a large one.
func (s *server) writeUDP(source, application netip.AddrPort, payload []byte) {
	protocol := header.IPv6ProtocolNumber
	if application.Addr().Is4() {
		protocol = header.IPv4ProtocolNumber
	}
	route, err := s.stack.FindRoute(nicID, tcpip.AddrFromSlice(source.Addr().AsSlice()), tcpip.AddrFromSlice(application.Addr().AsSlice()), protocol, false)
	if err != nil {
		return
	}
	defer route.Release()
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{ReserveHeaderBytes: header.UDPMinimumSize + int(route.MaxHeaderLength()), Payload: buffer.MakeWithData(payload)})
	defer packet.DecRef()
	packet.TransportProtocolNumber = header.UDPProtocolNumber
	udpHeader, length := header.UDP(packet.TransportHeader().Push(header.UDPMinimumSize)), uint16(header.UDPMinimumSize+len(payload))
	udpHeader.Encode(&header.UDPFields{SrcPort: source.Port(), DstPort: application.Port(), Length: length})
	// RFC 768: a checksum of zero is sent as all ones.
	udpHeader.SetChecksum(cmp.Or(^udpHeader.CalculateChecksum(checksum.Checksum(payload, route.PseudoHeaderChecksum(header.UDPProtocolNumber, length))), math.MaxUint16))
	_ = route.WritePacket(stack.NetworkHeaderParams{Protocol: header.UDPProtocolNumber, TTL: route.DefaultTTL()}, packet)
}
