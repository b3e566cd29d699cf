package network

import (
	"encoding/binary"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// Protocol is an IP protocol number.
type Protocol uint8

// The protocols whose ports and payload a Packet exposes.
const (
	TCP Protocol = unix.IPPROTO_TCP
	UDP Protocol = unix.IPPROTO_UDP
)

const (
	ipv4HeaderSize = 20
	ipv6HeaderSize = 40
	udpHeaderSize  = 8
	tcpHeaderSize  = 20
)

// Packet is an IP packet on a host's access link, outside its routers.
type Packet struct {
	Time time.Time
	// IsOutbound is true for a packet that the host sent.
	IsOutbound          bool
	Protocol            Protocol
	Source, Destination netip.AddrPort
	// Data is the whole packet, and Payload the part after the TCP or UDP header.
	// A filter may modify them in place, and must copy what it keeps.
	Data, Payload []byte
}

// Filter inspects a packet and returns false to drop it. Calls for one host do
// not overlap, but calls for different hosts do.
type Filter func(*Packet) (pass bool)

// GetLocal returns the host's end of the packet.
func (p *Packet) GetLocal() netip.AddrPort {
	if p.IsOutbound {
		return p.Source
	}
	return p.Destination
}

// GetRemote returns the other end of the packet.
func (p *Packet) GetRemote() netip.AddrPort {
	if p.IsOutbound {
		return p.Destination
	}
	return p.Source
}

func (p *Packet) getTimeToLive() int {
	if p.Source.Addr().Is4() {
		return int(p.Data[8])
	}
	return int(p.Data[7])
}

// parsePacket decodes the headers of data. Other protocols, and fragments after
// the first, have port 0 and no payload.
func parsePacket(data []byte) (packet Packet, ok bool) {
	var source, destination netip.Addr
	var segment []byte
	switch {
	case len(data) >= ipv4HeaderSize && data[0]>>4 == 4:
		source, destination = netip.AddrFrom4([4]byte(data[12:])), netip.AddrFrom4([4]byte(data[16:]))
		packet.Protocol = Protocol(data[9])
		if fragmentOffset := binary.BigEndian.Uint16(data[6:]) & 0x1fff; fragmentOffset == 0 {
			segment = data[min(int(data[0]&0xf)*4, len(data)):]
		}
	case len(data) >= ipv6HeaderSize && data[0]>>4 == 6:
		source, destination = netip.AddrFrom16([16]byte(data[8:])), netip.AddrFrom16([16]byte(data[24:]))
		packet.Protocol, segment = Protocol(data[6]), data[ipv6HeaderSize:]
	default:
		return packet, false
	}
	headerSize := 0
	if packet.Protocol == UDP && len(segment) >= udpHeaderSize {
		headerSize = udpHeaderSize
	} else if packet.Protocol == TCP && len(segment) >= tcpHeaderSize {
		headerSize = min(int(segment[12]>>4)*4, len(segment))
	}
	var sourcePort, destinationPort uint16
	if headerSize > 0 {
		sourcePort, destinationPort = binary.BigEndian.Uint16(segment), binary.BigEndian.Uint16(segment[2:])
		packet.Payload = segment[headerSize:]
	}
	packet.Data = data
	packet.Source, packet.Destination = netip.AddrPortFrom(source, sourcePort), netip.AddrPortFrom(destination, destinationPort)
	return packet, true
}

// SetTCPReset sets the RST flag of a TCP packet, whose sequence numbers its receiver therefore accepts.
func (p *Packet) SetTCPReset() {
	const flagsOffset, resetFlag = 13, 0x04
	headerSize := ipv6HeaderSize
	if p.Source.Addr().Is4() {
		headerSize = int(p.Data[0]&0xf) * 4
	}
	if segment := p.Data[headerSize:]; len(segment) >= tcpHeaderSize {
		segment[flagsOffset] |= resetFlag
		appendSegment(nil, TCP, p.Source.Addr(), p.Destination.Addr(), segment) // It updates the checksum in segment.
	}
}

// minCorruptedPayloadSize spares STUN and acknowledgements, so that a corrupting
// host still looks alive.
const minCorruptedPayloadSize = 128

// CorruptPayload is a Filter that swaps two 16-bit words in the middle of every
// larger outbound payload. The swap keeps the TCP or UDP checksum valid.
func CorruptPayload(packet *Packet) bool {
	if packet.IsOutbound && len(packet.Payload) >= minCorruptedPayloadSize {
		words := packet.Payload[len(packet.Payload)/4*2:]
		words[0], words[1], words[2], words[3] = words[2], words[3], words[0], words[1]
	}
	return true
}
