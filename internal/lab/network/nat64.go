package network

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
)

// NAT64Prefix is the well-known prefix of RFC 6052.
const NAT64Prefix = "64:ff9b::/96"

// MapToNAT64 returns the IPv6 address through which a host behind NAT64 reaches an IPv4 address.
func MapToNAT64(ipv4 netip.Addr) netip.Addr {
	octets := [16]byte{1: 0x64, 2: 0xff, 3: 0x9b}
	copy(octets[12:], ipv4.AsSlice())
	return netip.AddrFrom16(octets)
}

// translator joins an IPv6-only host to its router. It converts TCP and UDP
// between the families without state (RFC 7915), so the router's type decides the
// mapping and filtering. Native IPv6 passes unchanged.
type translator struct {
	routerDevice, hostDevice *os.File
	// addresses are the IPv4 address that the router sees, and the host's IPv6 address.
	addresses atomic.Pointer[[2]netip.Addr]
}

func newTranslator(router, host *Namespace) (*translator, error) {
	outer, err := createTUN(router, lanDevice)
	if err != nil {
		return nil, err
	}
	t := &translator{routerDevice: os.NewFile(uintptr(outer), lanDevice)}
	inner, err := createTUN(host, hostDevice)
	if err != nil {
		t.close()
		return nil, err
	}
	t.hostDevice = os.NewFile(uintptr(inner), hostDevice)
	t.setAddresses(netip.IPv4Unspecified(), netip.IPv6Unspecified())
	go copyPackets(t.routerDevice, t.hostDevice, t.translateOutbound)
	go copyPackets(t.hostDevice, t.routerDevice, t.translateInbound)
	return t, nil
}

func (t *translator) setAddresses(ipv4, ipv6 netip.Addr) {
	t.addresses.Store(&[2]netip.Addr{ipv4, ipv6})
}

func (t *translator) close() { _, _ = t.routerDevice.Close(), t.hostDevice.Close() }

// copyPackets drops the packets for which translate returns nil.
func copyPackets(destination, source *os.File, translate func(Packet) []byte) {
	buffer := make([]byte, maxPacketSize)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		if packet, ok := parsePacket(buffer[:size]); ok {
			if data := translate(packet); data != nil {
				_, _ = destination.Write(data) // A failed write is a lost packet.
			}
		}
	}
}

func (t *translator) translateOutbound(packet Packet) []byte {
	octets := packet.Destination.Addr().As16()
	destination := netip.AddrFrom4([4]byte(octets[12:]))
	if MapToNAT64(destination) != packet.Destination.Addr() {
		return packet.Data
	} else if packet.Destination.Port() == 0 {
		return nil
	}
	const version, dontFragment = 0x45, 0x40
	source, segment := t.addresses.Load()[0], packet.Data[ipv6HeaderSize:]
	header := slices.Concat([]byte{0: version, 6: dontFragment, 8: byte(packet.getTimeToLive()), 9: byte(packet.Protocol), 11: 0}, source.AsSlice(), destination.AsSlice())
	binary.BigEndian.PutUint16(header[2:], uint16(ipv4HeaderSize+len(segment)))
	binary.BigEndian.PutUint16(header[10:], computeChecksum(header))
	return appendSegment(header, packet.Protocol, source, destination, segment)
}

func (t *translator) translateInbound(packet Packet) []byte {
	const version, moreFragments = 0x60, 0x20
	if packet.Source.Addr().Is6() {
		return packet.Data
	} else if packet.Destination.Port() == 0 || packet.Data[6]&moreFragments != 0 {
		return nil
	}
	source, destination, segment := MapToNAT64(packet.Source.Addr()), t.addresses.Load()[1], packet.Data[int(packet.Data[0]&0xf)*4:]
	header := slices.Concat([]byte{0: version, 6: byte(packet.Protocol), 7: byte(packet.getTimeToLive())}, source.AsSlice(), destination.AsSlice())
	binary.BigEndian.PutUint16(header[4:], uint16(len(segment)))
	return appendSegment(header, packet.Protocol, source, destination, segment)
}

// appendSegment appends a TCP or UDP segment with the checksum for its new addresses.
func appendSegment(header []byte, protocol Protocol, source, destination netip.Addr, segment []byte) []byte {
	checksum := segment[6:8]
	if protocol == TCP {
		checksum = segment[16:18]
	}
	clear(checksum)
	lengthAndProtocol := []byte{byte(len(segment) >> 8), byte(len(segment)), 0, byte(protocol)}
	binary.BigEndian.PutUint16(checksum, cmp.Or(computeChecksum(slices.Concat(source.AsSlice(), destination.AsSlice(), lengthAndProtocol, segment)), 0xffff))
	return append(header, segment...)
}

// computeChecksum returns the Internet checksum of RFC 1071.
func computeChecksum(data []byte) uint16 {
	sum := 0
	for index, octet := range data {
		sum += int(octet) << (8 * (1 - index%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
