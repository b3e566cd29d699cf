package rtc

import (
	"net"
	"slices"
	"sync"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// encryptedEpoch follows the only handshake. Pion does not renegotiate.
const encryptedEpoch = 1

// recordSealer is the transport of a DTLS connection, and encrypts its application records. Pion's writer
// starts a goroutine for each record. journal/client-cpu.md has the measurements. It is safe for concurrent use.
//
// A record's sequence number is its nonce, so one counter must number them all. After takeOverWrites, the
// records that pion still writes, an alert or a repeated Finished, are therefore encrypted again with this one.
type recordSealer struct {
	net.PacketConn

	// mutex guards the fields below, and is held while a packet is sent.
	mutex              sync.Mutex
	nextSequenceNumber uint64
	// cipher encrypts with this end's key, and decrypts with the same. It is nil before takeOverWrites.
	cipher   *ciphersuite.GCM
	buffer   []byte
	isClosed bool
}

// takeOverWrites takes the connection over s after its handshake, and returns what replaces its Write.
// That drops a packet that it cannot send, because the reader reports every failure.
func (s *recordSealer) takeOverWrites(conn *dtls.Conn, isServer bool) (sendPacket func(plaintext []byte)) {
	keys, err := deriveKeys(conn, isServer)
	var cipher *ciphersuite.GCM
	if err == nil {
		key, iv := keys.ClientWriteKey, keys.ClientWriteIV
		if isServer {
			key, iv = keys.ServerWriteKey, keys.ServerWriteIV
		}
		cipher, err = ciphersuite.NewGCM(key, iv, key, iv)
	}
	if err != nil {
		return func(plaintext []byte) { _, _ = conn.Write(plaintext) }
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cipher = cipher
	return s.sendApplicationRecord
}

func (s *recordSealer) sendApplicationRecord(plaintext []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return // The agent may already lead to a relay's backup.
	}
	if record, err := s.sealRecord(protocol.ContentTypeApplicationData, plaintext); err == nil {
		_, _ = s.PacketConn.WriteTo(record, s.LocalAddr())
	}
}

// sealRecord needs the mutex. It fails once the sequence numbers are exhausted.
func (s *recordSealer) sealRecord(contentType protocol.ContentType, plaintext []byte) ([]byte, error) {
	header := recordlayer.Header{ContentType: contentType, Version: protocol.Version1_2, Epoch: encryptedEpoch, SequenceNumber: s.nextSequenceNumber}
	encodedHeader, err := header.Marshal()
	if err != nil {
		return nil, err
	}
	s.nextSequenceNumber++
	s.buffer = append(append(s.buffer[:0], encodedHeader...), plaintext...)
	return s.cipher.Encrypt(&recordlayer.RecordLayer{Header: header}, s.buffer)
}

// WriteTo takes pion's packets.
func (s *recordSealer) WriteTo(packet []byte, address net.Addr) (int, error) {
	records, err := recordlayer.UnpackDatagram(packet)
	if err != nil {
		return 0, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, record := range records {
		if records[index], err = s.renumberRecord(record); err != nil {
			return 0, err
		}
	}
	_, err = s.PacketConn.WriteTo(slices.Concat(records...), address)
	return len(packet), err
}

// renumberRecord needs the mutex.
func (s *recordSealer) renumberRecord(record []byte) ([]byte, error) {
	var header recordlayer.Header
	if err := header.Unmarshal(record); err != nil || header.Epoch != encryptedEpoch {
		return record, err
	}
	if s.cipher == nil {
		s.nextSequenceNumber = max(s.nextSequenceNumber, header.SequenceNumber+1)
		return record, nil
	}
	decrypted, err := s.cipher.Decrypt(header, slices.Clone(record))
	if err != nil {
		return nil, err
	}
	return s.sealRecord(header.ContentType, decrypted[header.Size():])
}

// Close follows pion's last alert.
func (s *recordSealer) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	return s.PacketConn.Close()
}
