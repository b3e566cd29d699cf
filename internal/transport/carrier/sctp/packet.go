package sctp

import (
	"encoding/binary"
	"hash/crc32"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

type chunkType uint8

// Chunk types of RFC 9260, RFC 6525 and RFC 3758.
const (
	chunkData         chunkType = 0
	chunkInit         chunkType = 1
	chunkInitAck      chunkType = 2
	chunkSACK         chunkType = 3
	chunkHeartbeat    chunkType = 4
	chunkHeartbeatAck chunkType = 5
	chunkAbort        chunkType = 6
	chunkShutdown     chunkType = 7
	chunkError        chunkType = 9
	chunkCookieEcho   chunkType = 10
	chunkCookieAck    chunkType = 11
	chunkReconfig     chunkType = 130
	chunkForwardTSN   chunkType = 192
)

const (
	port = 5000
	// The common header has both ports, the verification tag and the checksum.
	commonHeaderSize, tagOffset, checksumOffset = 12, 4, 8
	// elementHeaderSize is the header of a chunk, parameter or error cause. It ends
	// with a 16-bit length that includes it.
	elementHeaderSize = 4
	// The fields of a DATA chunk are the TSN, the stream, its sequence number and the
	// payload protocol.
	dataFieldsSize, protocolOffset = 12, 8
	// The fields of a SACK are the cumulative TSN, the window and two counts.
	sackFieldsSize, gapCountOffset, gapBlockSize = 12, 8, 4

	flagEnd, flagBeginning, flagUnordered = 1, 2, 4
	// Payload protocols of RFC 8831. A string message announces the relay's exit.
	protocolString, protocolBinary = 51, 53

	// maxBundleSize bounds a packet of several chunks, so that it passes any link that
	// a datagram of carrier.MinDatagramSize passes.
	maxBundleSize = commonHeaderSize + elementHeaderSize + dataFieldsSize + carrier.MinDatagramSize
	// receiveWindow is Chromium's. Nothing is buffered, so it never shrinks.
	receiveWindow = 5 << 20
)

// tsn is a transmission sequence number, which wraps around.
type tsn uint32

func (t tsn) isAfter(other tsn) bool { return int32(t-other) > 0 }

func readTSN(encoded []byte) tsn { return tsn(binary.BigEndian.Uint32(encoded)) }

// readElement reads a chunk, parameter or error cause, and its padding if there is any.
// A chunk's type is the high byte of elementType, and its flags the low byte.
func readElement(input *cryptobyte.String) (elementType uint16, body []byte, isValid bool) {
	var length uint16
	isValid = input.ReadUint16(&elementType) && input.ReadUint16(&length) && input.ReadBytes(&body, int(length)-elementHeaderSize)
	input.Skip(min(len(*input), getPaddingSize(len(body))))
	return elementType, body, isValid
}

func getPaddingSize(length int) int { return -length & 3 }

// packetWriter bundles chunks into packets.
type packetWriter struct {
	send func(packet []byte)
	// tag is the verification tag of the next packet.
	tag    uint32
	packet []byte
}

// addChunk first sends the pending chunks, if this one does not fit beside them.
func (w *packetWriter) addChunk(kind chunkType, flags uint8, fields, payload []byte) {
	length := elementHeaderSize + len(fields) + len(payload)
	if len(w.packet)+length > maxBundleSize {
		w.flush()
	}
	if len(w.packet) == 0 {
		w.packet = append(w.packet, make([]byte, commonHeaderSize)...)
	}
	w.packet = binary.BigEndian.AppendUint16(append(w.packet, byte(kind), flags), uint16(length))
	w.packet = append(append(append(w.packet, fields...), payload...), make([]byte, getPaddingSize(length))...)
}

func (w *packetWriter) addData(number tsn, protocol uint32, payload []byte) {
	var fields [dataFieldsSize]byte
	binary.BigEndian.PutUint32(fields[:], uint32(number))
	binary.BigEndian.PutUint32(fields[protocolOffset:], protocol)
	w.addChunk(chunkData, flagUnordered|flagBeginning|flagEnd, fields[:], payload)
}

// addSACK takes the gap blocks in their wire encoding.
func (w *packetWriter) addSACK(cumulative tsn, gapBlocks []byte) {
	var fields [sackFieldsSize]byte
	binary.BigEndian.PutUint32(fields[:], uint32(cumulative))
	binary.BigEndian.PutUint32(fields[4:], receiveWindow)
	binary.BigEndian.PutUint16(fields[gapCountOffset:], uint16(len(gapBlocks)/gapBlockSize))
	w.addChunk(chunkSACK, 0, fields[:], gapBlocks)
}

// flush sends the pending chunks, if there are any.
func (w *packetWriter) flush() {
	if len(w.packet) == 0 {
		return
	}
	binary.BigEndian.PutUint32(w.packet, port<<16|port)
	binary.BigEndian.PutUint32(w.packet[tagOffset:], w.tag)
	binary.LittleEndian.PutUint32(w.packet[checksumOffset:], crc32.Checksum(w.packet, crc32.MakeTable(crc32.Castagnoli)))
	w.send(w.packet)
	w.packet = w.packet[:0]
}
