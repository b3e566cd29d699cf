package network

import (
	"bufio"
	"encoding/binary"
	"io"
)

// The pcap file format, draft-ietf-opsawg-pcap.
const (
	pcapMagic       = 0xa1b2c3d4 // microsecond timestamps
	pcapVersion     = 4<<16 | 2  // 2.4, as two little-endian 16-bit fields
	pcapLinkTypeRaw = 101
)

// Capture writes the packets on the host's access link to output in pcap format,
// including those that a filter added later drops. Stop returns the first write error.
func (h *Host) Capture(output io.Writer) (stop func() error) {
	writer := bufio.NewWriter(output) // Its errors are sticky, so Flush reports them.
	_ = binary.Write(writer, binary.LittleEndian, []uint32{pcapMagic, pcapVersion, 0, 0, maxPacketSize, pcapLinkTypeRaw})
	remove := h.AddFilter(func(packet *Packet) bool {
		size := uint32(len(packet.Data))
		_ = binary.Write(writer, binary.LittleEndian, []uint32{uint32(packet.Time.Unix()), uint32(packet.Time.Nanosecond() / 1000), size, size})
		_, _ = writer.Write(packet.Data)
		return true
	})
	return func() error {
		remove()
		return writer.Flush()
	}
}
