package tun

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// encodeOffloadedUDP returns what a device with offloads reads for a datagram.
func encodeOffloadedUDP(gsoType byte, payload string) []byte {
	datagram := encodeUDP(1000, []byte(payload))
	datagram.SetChecksum(header.PseudoHeaderChecksum(header.UDPProtocolNumber, applicationIP, destinationIP, datagram.Length()))
	virtioHeader := binary.NativeEndian.AppendUint16([]byte{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, gsoType, 0, 0, 0, 0}, header.IPv4MinimumSize)
	return slices.Concat(binary.NativeEndian.AppendUint16(virtioHeader, 6), splitIntoFragments(1, datagram)[0])
}

func TestOffloadedPacketGetsItsChecksum(t *testing.T) {
	datagram := header.UDP(header.IPv4(completeOffloadedPacket(encodeOffloadedUDP(unix.VIRTIO_NET_HDR_GSO_NONE, "payload"))).Payload())
	if string(datagram.Payload()) != "payload" || !datagram.IsChecksumValid(applicationIP, destinationIP, checksum.Checksum(datagram.Payload(), 0)) {
		t.Errorf("the datagram is %x, expected its payload and a valid checksum", []byte(datagram))
	}
	if packet := completeOffloadedPacket(encodeOffloadedUDP(unix.VIRTIO_NET_HDR_GSO_UDP_L4, "joined")); packet != nil {
		t.Errorf("joined datagrams gave the packet %x, expected none", packet)
	}
}

func FuzzOffloadedPacket(f *testing.F) {
	seed := encodeOffloadedUDP(unix.VIRTIO_NET_HDR_GSO_NONE, "payload")
	for size := range len(seed) {
		f.Add(seed[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if packet := completeOffloadedPacket(slices.Clone(data)); packet != nil && len(packet) != len(data)-virtioHeaderSize {
			t.Errorf("%d bytes gave a packet of %d", len(data), len(packet))
		}
	})
}
