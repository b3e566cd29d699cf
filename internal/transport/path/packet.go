package path

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// A packet is the channel number, the low 16 bits of the packet number, the
// encrypted payload and the tag.
const (
	packetHeaderSize = 3
	// Overhead is what protection adds to a session's packet.
	Overhead = packetHeaderSize + tagSize
	// Each key protects 2^epochShift packets, half of AES-GCM's confidentiality limit
	// (RFC 9001, section 6.6). The packet number selects the key, so an update needs
	// no signal and cannot be lost.
	epochShift = 22
	// maxForgeryCount ends a path far below the integrity limit of 2^36.
	maxForgeryCount = 1 << 16
	// packetsPerBatch fill one WebSocket message.
	packetsPerBatch = carrier.MaxBatchSize / (carrier.MaxDatagramSize + carrier.BatchOverhead)
)

var errTooManyForgeries = errors.New("too many packets failed authentication")

// DatagramWriter is the sending half of a carrier.Conn.
type DatagramWriter interface {
	WriteDatagrams(datagrams [][]byte) error
}

// batchScratch is the memory of one call, so that an idle path holds none.
type batchScratch struct {
	datagrams [packetsPerBatch][]byte
	packets   [packetsPerBatch]session.Packet
	bytes     [packetsPerBatch][carrier.MaxDatagramSize]byte
}

var scratchPool = sync.Pool{New: func() any { return new(batchScratch) }}

// keySchedule holds the key of one epoch and the secret of the next.
type keySchedule struct {
	epoch      uint64
	key        *packetKey
	nextSecret secret
}

func newKeySchedule(epoch uint64, current secret) keySchedule {
	return keySchedule{epoch, current.deriveKey(), current.deriveNextSecret()}
}

func (k keySchedule) deriveNext() keySchedule { return newKeySchedule(k.epoch+1, k.nextSecret) }

// packetSealer protects one direction of a path. The session's lock serializes its use.
type packetSealer struct {
	channel  uint8
	schedule keySchedule
	// nextNumber is the lowest number that has not been used as a nonce.
	nextNumber uint64
}

func (s *packetSealer) writePackets(output DatagramWriter, packets []session.Packet) {
	scratch := scratchPool.Get().(*batchScratch)
	defer scratchPool.Put(scratch)
	for batch := range slices.Chunk(packets, packetsPerBatch) {
		for index, packet := range batch {
			scratch.datagrams[index] = s.sealPacket(scratch.bytes[index][:0], packet)
		}
		_ = output.WriteDatagrams(scratch.datagrams[:len(batch)]) // The reader reports the end of a carrier.
	}
}

// sealPacket panics on a repeated number, which would reveal the key.
func (s *packetSealer) sealPacket(buffer []byte, packet session.Packet) []byte {
	if packet.Number < s.nextNumber {
		panic("path: packet numbers must increase")
	}
	s.nextNumber = packet.Number + 1
	for s.schedule.epoch < packet.Number>>epochShift {
		s.schedule = s.schedule.deriveNext()
	}
	header := binary.BigEndian.AppendUint16(append(buffer, s.channel), uint16(packet.Number))
	return s.schedule.key.seal(header, packet.Number, packet.Payload)
}

// packetOpener checks one direction of a path. It belongs to the carrier's reader.
type packetOpener struct {
	schedule keySchedule
	// previousKey is of the epoch before schedule's, or nil. pending is of the epoch after
	// it, from the first packet that claims to be until the first that is authentic.
	previousKey  *packetKey
	pending      keySchedule
	window       replayWindow
	forgeryCount int
}

// deliverPackets decrypts datagrams of KindPacket in place and passes the fresh,
// authentic ones to target. It skips other kinds.
func (o *packetOpener) deliverPackets(target *session.Path, datagrams [][]byte) {
	scratch := scratchPool.Get().(*batchScratch)
	defer scratchPool.Put(scratch)
	for batch := range slices.Chunk(datagrams, packetsPerBatch) {
		packets := scratch.packets[:0]
		for _, datagram := range batch {
			if packet, isValid := o.openPacket(datagram); isValid {
				packets = append(packets, packet)
			}
		}
		if len(packets) > 0 {
			target.Receive(packets)
			clear(packets)
		}
	}
	if o.forgeryCount >= maxForgeryCount {
		target.Fail(errTooManyForgeries)
	}
}

func (o *packetOpener) openPacket(datagram []byte) (_ session.Packet, isValid bool) {
	if len(datagram) < Overhead || !IsPacket(datagram) {
		return session.Packet{}, false
	}
	number := decodePacketNumber(o.window.next, binary.BigEndian.Uint16(datagram[1:]))
	if !o.window.isFresh(number) {
		return session.Packet{}, false
	}
	// A fresh number is within 2^15 of the highest, so its epoch is adjacent at most.
	key, epoch := o.schedule.key, number>>epochShift
	if epoch < o.schedule.epoch {
		key = o.previousKey
	} else if epoch > o.schedule.epoch {
		if o.pending.key == nil {
			o.pending = o.schedule.deriveNext()
		}
		key = o.pending.key
	}
	payload, isAuthentic := key.open(datagram[:packetHeaderSize], number, datagram[packetHeaderSize:])
	if !isAuthentic {
		o.forgeryCount++
		return session.Packet{}, false
	}
	if epoch > o.schedule.epoch {
		o.previousKey, o.schedule, o.pending = o.schedule.key, o.pending, keySchedule{}
	}
	o.window.acceptNumber(number)
	return session.Packet{Number: number, Payload: payload}, true
}

// decodePacketNumber returns the number closest to expected that ends in truncated
// (RFC 9000, appendix A.3).
func decodePacketNumber(expected uint64, truncated uint16) uint64 {
	number := int64(expected) + int64(int16(truncated-uint16(expected)))
	if number < 0 {
		return uint64(truncated)
	}
	return uint64(number)
}

// protection is both directions of one path.
type protection struct {
	id     pathID
	sealer packetSealer
	opener packetOpener
}

func newProtection(channel uint8, id pathID, sendSecret, receiveSecret secret) *protection {
	return &protection{
		id:     id,
		sealer: packetSealer{channel: channel, schedule: newKeySchedule(0, sendSecret.derivePathSecret(id))},
		opener: packetOpener{schedule: newKeySchedule(0, receiveSecret.derivePathSecret(id))},
	}
}

func (p *protection) addPath(target *session.Session, writer session.PacketWriter, traits session.PathTraits, firstHopRTT time.Duration) (*session.Path, error) {
	return target.AddPath(writer, session.PathOptions{
		ID: uint64(p.id), MinPacketSize: carrier.MinDatagramSize - Overhead, MaxPacketSize: carrier.MaxDatagramSize - Overhead, PathTraits: traits,
		FirstHopRTT: firstHopRTT,
	})
}
