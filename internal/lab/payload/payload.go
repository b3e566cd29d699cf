// Package payload generates the content that the lab, the demo and tests send and verify.
package payload

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"io"
)

const (
	// DisplacementWindow is how far from its offset a wrong byte is searched for.
	// It exceeds any send buffer, so skipped and repeated data are recognized.
	DisplacementWindow = 16 << 20
	// SignatureSize bytes of payload are unique within the window.
	SignatureSize = 8
)

// Payload is the endless content of one flow: an AES-CTR key stream, so that
// every byte depends on its flow and offset.
type Payload struct{ block cipher.Block }

// New returns the content of one direction of a stream.
func New(streamID uint64, isUpstream bool) Payload {
	var key [aes.BlockSize]byte
	binary.BigEndian.PutUint64(key[:], streamID)
	if isUpstream {
		key[len(key)-1] = 1
	}
	block, _ := aes.NewCipher(key[:]) // The key size is valid.
	return Payload{block}
}

// Generate returns size bytes from offset, reusing the memory of buffer.
func (p Payload) Generate(buffer []byte, offset int64, size int) []byte {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	skipped := int(offset % aes.BlockSize)
	buffer = append(buffer[:0], make([]byte, skipped+size)...)
	cipher.NewCTR(p.block, counter[:]).XORKeyStream(buffer, buffer)
	return buffer[skipped:]
}

// ReadAt implements io.ReaderAt. It never fails.
func (p Payload) ReadAt(buffer []byte, offset int64) (int, error) {
	return copy(buffer, p.Generate(nil, offset, len(buffer))), nil
}

// NewReader returns the first size bytes.
func (p Payload) NewReader(size int64) *io.SectionReader { return io.NewSectionReader(p, 0, size) }

// FindDisplacement returns how far from offset the start of data belongs, or 0.
func (p Payload) FindDisplacement(data []byte, offset int64) int64 {
	if len(data) < SignatureSize {
		return 0
	}
	start := max(0, offset-DisplacementWindow)
	index := bytes.Index(p.Generate(nil, start, 2*DisplacementWindow), data[:SignatureSize])
	if index < 0 {
		return 0
	}
	return start + int64(index) - offset
}
