package tun

import (
	"encoding/binary"

	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// The size and the values of Linux's struct virtio_net_hdr.
const (
	virtioHeaderSize               = 10
	virtioNeedsChecksum            = 1
	virtioGSOTCPv4, virtioGSOTCPv6 = 1, 4
)

// enableOffload lets the stack pass many TCP segments in one write, without their checksums, if the
// device takes a virtio header. Only such a device reads batches. journal/client-cpu.md has the gain.
func (l *deviceLink) enableOffload() {
	if l.device.BatchSize() > 1 {
		l.SupportedGSOKind = stack.HostGSOSupported
	}
}

// writeOffloaded takes the bytes of a TCP packet with GSOOptions, after headroom.
func (l *deviceLink) writeOffloaded(packet *stack.PacketBuffer, encoded []byte) error {
	options, gsoType, gsoSize := packet.GSOOptions, byte(0), uint16(0)
	if packet.Data().Size() > int(options.MSS) {
		gsoType, gsoSize = virtioGSOTCPv4, options.MSS
		if options.Type == stack.GSOTCPv6 {
			gsoType = virtioGSOTCPv6
		}
	}
	encoded = encoded[headroom-virtioHeaderSize:]
	header := append(encoded[:0], virtioNeedsChecksum, gsoType)
	for _, field := range [...]uint16{uint16(packet.HeaderSize()), gsoSize, options.L3HdrLen, options.CsumOffset} {
		header = binary.NativeEndian.AppendUint16(header, field)
	}
	_, err := l.device.File().Write(encoded)
	return err
}
