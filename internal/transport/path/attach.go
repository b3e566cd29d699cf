package path

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
)

// identifier names one path of one session to its owner, and to nobody else. It is
// the AES encryption of the path ID and 64 zero bits under a key of the session.
// So a client can make any number of them, and two cannot be linked without the key.
type identifier [aes.BlockSize]byte

// maxPathID keeps the arithmetic on path IDs from overflowing.
const maxPathID = 1 << 62

// attachKeys are derived from the client's handshake secret, since an attach
// signal carries the client's Finished. They are safe for concurrent use.
type attachKeys struct {
	secret secret
	block  cipher.Block
}

func newAttachKeys(clientHandshakeSecret secret) attachKeys {
	return attachKeys{clientHandshakeSecret, mustSucceed(aes.NewCipher(clientHandshakeSecret.expandLabel("pathfrost identifier", nil, 16)))}
}

func (k attachKeys) encodeIdentifier(id pathID) (encoded identifier) {
	binary.BigEndian.PutUint64(encoded[:], uint64(id))
	k.block.Encrypt(encoded[:], encoded[:])
	return encoded
}

// decodeIdentifier overwrites scratch, which a search over many keys allocates once.
func (k attachKeys) decodeIdentifier(encoded, scratch *identifier) (id pathID, isOwn bool) {
	k.block.Decrypt(scratch[:], encoded[:])
	id = pathID(binary.BigEndian.Uint64(scratch[:]))
	return id, binary.BigEndian.Uint64(scratch[8:]) == 0 && id < maxPathID
}

// marshalAttach may be called once for each id. finished may be empty.
func (k attachKeys) marshalAttach(header Header, id pathID, finished []byte) []byte {
	encoded := k.encodeIdentifier(id)
	return k.secret.derivePathSecret(id).deriveKey().seal(append(header.marshal(), encoded[:]...), 0, appendPadding(appendField(nil, finished)))
}

// attachSignal is a parsed datagram of KindAttach. It does not alias the datagram.
type attachSignal struct {
	identifier     identifier
	header, sealed []byte
}

func parseAttach(header Header) (*attachSignal, error) {
	size := len(identifier{})
	if len(header.body) < size+tagSize {
		return nil, fmt.Errorf("%w: attach body has %d bytes, expected at least %d", ErrMalformed, len(header.body), size+tagSize)
	}
	return &attachSignal{identifier(header.body), append(header.marshal(), header.body[:size]...), slices.Clone(header.body[size:])}, nil
}

// openAttach authenticates signal and returns the client's Finished, if it has one.
func (k attachKeys) openAttach(signal *attachSignal, id pathID) (finished []byte, err error) {
	payload, isAuthentic := k.secret.derivePathSecret(id).deriveKey().open(signal.header, 0, signal.sealed)
	if !isAuthentic {
		return nil, fmt.Errorf("%w: attach failed authentication", ErrMalformed)
	}
	finished, _, err = cutField(payload)
	return finished, err
}

// getUnknownStatement returns what an owner signs to state that none of its sessions
// made encoded. The identifier is unpredictable, so the statement cannot be made in
// advance, and it stays true. The prefix differs from all else that a node key signs.
func getUnknownStatement(encoded identifier) []byte {
	return append([]byte("pathfrost unknown session\x00"), encoded[:]...)
}

func marshalUnknownSession(channel uint8, key ed25519.PrivateKey, encoded identifier) []byte {
	header := Header{Channel: channel, Kind: KindClose, Status: StatusUnknownSession}
	return appendPadding(append(header.marshal(), ed25519.Sign(key, getUnknownStatement(encoded))...))
}

func isUnknownSessionSigned(header Header, key ed25519.PublicKey, encoded identifier) bool {
	return header.Status == StatusUnknownSession && len(header.body) >= ed25519.SignatureSize &&
		ed25519.Verify(key, getUnknownStatement(encoded), header.body[:ed25519.SignatureSize])
}
