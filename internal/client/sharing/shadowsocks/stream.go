package shadowsocks

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	lengthSize       = 2
	sealedLengthSize = lengthSize + tagSize
	maxPayloadSize   = 0x3fff
)

var (
	errInvalidChunk   = errors.New("the chunk is forged, replayed or too large")
	errTruncatedChunk = errors.New("the connection ended inside a chunk")
)

// decoder takes a client's bytes in pieces of any size.
type decoder struct {
	keys *keyring
	// cipher is nil before the salt and the first length, which authenticates that.
	cipher *countingCipher
	// partial holds less than one chunk between calls of decode.
	partial bytes.Buffer
	// sealedPayloadSize is 0 while a length is next.
	sealedPayloadSize int
}

// decode writes the payload of each chunk that data completes.
func (d *decoder) decode(data []byte, output io.Writer) (err error) {
	d.partial.Write(data)
	for err == nil && d.partial.Len() >= d.getExpectedSize() {
		err = d.decodePart(d.partial.Next(d.getExpectedSize()), output)
	}
	return err
}

func (d *decoder) getExpectedSize() int {
	switch {
	case d.cipher == nil:
		return saltSize + sealedLengthSize
	case d.sealedPayloadSize == 0:
		return sealedLengthSize
	default:
		return d.sealedPayloadSize
	}
}

func (d *decoder) decodePart(part []byte, output io.Writer) error {
	if d.cipher == nil {
		d.cipher = d.keys.deriveCipher(salt(part))
		err := d.decodePart(part[saltSize:], output)
		if err != nil || !d.keys.claimSalt(salt(part)) {
			return errInvalidChunk
		}
		return nil
	}
	plaintext, err := d.cipher.open(part)
	switch {
	case err != nil:
		return errInvalidChunk
	case d.sealedPayloadSize > 0:
		d.sealedPayloadSize = 0
		_, err = output.Write(plaintext)
		return err
	case binary.BigEndian.Uint16(plaintext) > maxPayloadSize:
		return errInvalidChunk
	default:
		d.sealedPayloadSize = int(binary.BigEndian.Uint16(plaintext)) + tagSize
		return nil
	}
}

// encryptedStream is a stream to a destination as the client sees it.
type encryptedStream struct {
	proxy.Stream
	decoder *decoder
	// cipher is nil until Read has returned the salt.
	cipher *countingCipher
}

// Write resets the stream after an invalid chunk, so that the destination takes no prefix for the whole.
func (s *encryptedStream) Write(data []byte) (int, error) {
	err := s.decoder.decode(data, s.Stream)
	if errors.Is(err, errInvalidChunk) {
		s.Reset(session.CodeAborted)
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *encryptedStream) CloseWrite() error {
	if s.decoder.partial.Len()+s.decoder.sealedPayloadSize > 0 {
		s.Reset(session.CodeAborted)
		return errTruncatedChunk
	}
	return s.Stream.CloseWrite()
}

// Read returns one chunk, which it seals in buffer.
func (s *encryptedStream) Read(buffer []byte) (int, error) {
	payloadOffset := sealedLengthSize
	if s.cipher == nil {
		payloadOffset += saltSize
	}
	payloadLimit := min(len(buffer)-payloadOffset-tagSize, maxPayloadSize)
	if payloadLimit <= 0 {
		return 0, io.ErrShortBuffer
	}
	size, err := s.Stream.Read(buffer[payloadOffset:][:payloadLimit])
	if size == 0 {
		return 0, err
	}
	chunk := buffer[:0]
	if s.cipher == nil {
		value := s.decoder.keys.createSalt()
		chunk, s.cipher = append(chunk, value[:]...), s.decoder.keys.deriveCipher(value)
	}
	chunk = s.cipher.seal(chunk, binary.BigEndian.AppendUint16(nil, uint16(size)))
	return len(s.cipher.seal(chunk, buffer[payloadOffset:][:size])), err
}

// SetReaderLevel implements splice.MeteredStream.
func (s *encryptedStream) SetReaderLevel(level int) {
	if metered, isMetered := s.Stream.(splice.MeteredStream); isMetered {
		metered.SetReaderLevel(level)
	}
}
