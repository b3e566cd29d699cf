package tun

import (
	"cmp"
	"encoding/binary"
	"math"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
)

// The layout of struct virtio_net_hdr, which precedes each packet of a device with offloads.
const virtioFlagsOffset, virtioGSOTypeOffset, virtioChecksumStartOffset, virtioChecksumFieldOffset, virtioHeaderSize = 0, 1, 6, 8, 10

// enableOffload passes many TCP segments in one read or write, if the device takes a virtio header.
// Only such a device reads batches. journal/client-cpu.md has the gain.
func (l *deviceLink) enableOffload() {
	if l.device.BatchSize() == 1 {
		return
	}
	rawDevice, err := l.device.File().SyscallConn()
	if err == nil {
		// The kernel then separates UDP datagrams itself.
		err = sockopt.Apply(rawDevice, func(descriptor uintptr) error {
			return unix.IoctlSetInt(int(descriptor), unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4|unix.TUN_F_TSO6)
		})
	}
	if err == nil {
		l.SupportedGSOKind = stack.HostGSOSupported
	}
}

// writeOffloaded takes the bytes of a TCP packet with GSOOptions, after headroom.
func (l *deviceLink) writeOffloaded(packet *stack.PacketBuffer, encoded []byte) error {
	options, gsoType, gsoSize := packet.GSOOptions, byte(unix.VIRTIO_NET_HDR_GSO_NONE), uint16(0)
	if packet.Data().Size() > int(options.MSS) {
		gsoType, gsoSize = unix.VIRTIO_NET_HDR_GSO_TCPV4, options.MSS
		if options.Type == stack.GSOTCPv6 {
			gsoType = unix.VIRTIO_NET_HDR_GSO_TCPV6
		}
	}
	encoded = encoded[headroom-virtioHeaderSize:]
	header := append(encoded[:0], unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, gsoType)
	for _, field := range [...]uint16{uint16(packet.HeaderSize()), gsoSize, options.L3HdrLen, options.CsumOffset} {
		header = binary.NativeEndian.AppendUint16(header, field)
	}
	_, err := l.device.File().Write(encoded)
	return err
}

// readOffloaded replaces the device's Read, which would split each large TCP segment.
func (l *deviceLink) readOffloaded() error {
	for buffer := make([]byte, virtioHeaderSize+math.MaxUint16); ; {
		size, err := l.device.File().Read(buffer)
		if err != nil {
			return err
		}
		if packet := completeOffloadedPacket(buffer[:size]); packet != nil {
			l.injectPacket(packet)
		}
	}
}

// completeOffloadedPacket returns the IP packet after a virtio header, with its checksum. It returns nil for a
// malformed header, and for joined UDP datagrams, which the kernel may have queued before enableOffload.
func completeOffloadedPacket(data []byte) []byte {
	if len(data) < virtioHeaderSize || data[virtioGSOTypeOffset] == unix.VIRTIO_NET_HDR_GSO_UDP_L4 {
		return nil
	}
	packet := data[virtioHeaderSize:]
	if data[virtioFlagsOffset]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM == 0 {
		return packet
	}
	start := int(binary.NativeEndian.Uint16(data[virtioChecksumStartOffset:]))
	fieldOffset := start + int(binary.NativeEndian.Uint16(data[virtioChecksumFieldOffset:]))
	if fieldOffset+checksum.Size > len(packet) {
		return nil
	}
	// The field holds the sum of the pseudo-header. RFC 768: a checksum of zero is sent as all ones.
	checksum.Put(packet[fieldOffset:], cmp.Or(^checksum.Checksum(packet[start:], 0), math.MaxUint16))
	return packet
}
