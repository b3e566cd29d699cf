package rtc

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/replaydetector"
)

// recordOpener decrypts the application records that a DTLS server receives. Pion's reader passes
// each through three goroutines, which costs a download more than all its other work.
// journal/client-cpu.md has the measurements. It is not safe for concurrent use.
type recordOpener struct {
	cipher   *ciphersuite.GCM
	detector replaydetector.ReplayDetector
	buffer   []byte
}

// newRecordOpener takes the server's end of a finished handshake. It fails for any suite but AES-128-GCM.
func newRecordOpener(conn *dtls.Conn) (*recordOpener, error) {
	keys, err := deriveKeys(conn, true)
	if err != nil {
		return nil, err
	}
	cipher, err := ciphersuite.NewGCM(keys.ServerWriteKey, keys.ServerWriteIV, keys.ClientWriteKey, keys.ClientWriteIV)
	return &recordOpener{cipher: cipher, detector: replaydetector.New(replayWindow, recordlayer.MaxSequenceNumber)}, err
}

// deriveKeys takes either end of a finished handshake. It fails for any suite but AES-128-GCM.
func deriveKeys(conn *dtls.Conn, isServer bool) (*prf.EncryptionKeys, error) {
	state, _ := conn.ConnectionState()
	if state.CipherSuiteID != dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 {
		return nil, fmt.Errorf("cipher suite is %v, expected AES-128-GCM", state.CipherSuiteID)
	}
	// The serialized state is pion's only export of these fields.
	var secrets struct {
		LocalRandom, RemoteRandom [handshake.RandomLength]byte
		MasterSecret              []byte
	}
	serialized, err := state.MarshalBinary()
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(serialized)).Decode(&secrets)
	}
	if err != nil || len(secrets.MasterSecret) == 0 {
		return nil, errors.Join(errors.New("the DTLS state has no master secret"), err)
	}
	const macSize, keySize, ivSize = 0, 16, 4
	clientRandom, serverRandom := secrets.LocalRandom, secrets.RemoteRandom
	if isServer {
		clientRandom, serverRandom = serverRandom, clientRandom
	}
	return prf.GenerateEncryptionKeys(secrets.MasterSecret, clientRandom[:], serverRandom[:], macSize, keySize, ivSize, sha256.New)
}

// openRecord reports false unless packet is exactly one application record. The plaintext is valid until
// the next call, and is nil for a forged or replayed record.
func (o *recordOpener) openRecord(packet []byte) (plaintext []byte, isApplicationRecord bool) {
	var header recordlayer.Header
	if header.Unmarshal(packet) != nil || header.ContentType != protocol.ContentTypeApplicationData {
		return nil, false
	}
	// Unmarshal leaves out the length, which ends the header.
	if header.Size()+int(binary.BigEndian.Uint16(packet[header.Size()-2:])) != len(packet) {
		return nil, false
	}
	accept, isNew := o.detector.Check(header.SequenceNumber)
	if !isNew {
		return nil, true
	}
	o.buffer = append(o.buffer[:0], packet...)
	record, err := o.cipher.Decrypt(header, o.buffer)
	if err != nil {
		return nil, true
	}
	accept()
	return record[header.Size():], true
}
