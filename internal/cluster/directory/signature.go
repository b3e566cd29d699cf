package directory

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// formatVersion is the first byte of every signed document and link.
	formatVersion     = 1
	delegationContext = "pathfrost delegation v1\x00"
	// DelegationSize is the encoded size of a Delegation.
	DelegationSize = 4 + ed25519.PublicKeySize + ed25519.SignatureSize
	// headerSize covers the format version, the delegation and the sequence number.
	headerSize = 1 + DelegationSize + 4
)

// ErrSignature reports a document that does not chain to the expected root key.
var ErrSignature = errors.New("document is not signed by this operator")

// Delegation is the root key's statement that a signing key may publish:
// serial (4 bytes), signing key (32), root signature (64). Documents under a
// higher serial supersede every document under a lower one, which is how a
// stolen signing key is revoked.
type Delegation [DelegationSize]byte

// NewDelegation authorizes signingKey under the given serial.
func NewDelegation(rootKey ed25519.PrivateKey, serial uint32, signingKey ed25519.PublicKey) Delegation {
	statement := append(binary.BigEndian.AppendUint32(nil, serial), signingKey...)
	return Delegation(append(statement, ed25519.Sign(rootKey, addContext(delegationContext, statement))...))
}

// Serial returns the delegation's serial number.
func (d Delegation) Serial() uint32 { return binary.BigEndian.Uint32(d[:]) }

// SigningKey returns the delegated public key.
func (d Delegation) SigningKey() ed25519.PublicKey { return d[4 : 4+ed25519.PublicKeySize] }

// Signer signs documents with a delegated key.
type Signer struct {
	Delegation Delegation
	PrivateKey ed25519.PrivateKey
}

// Sign returns format version, delegation, sequence, payload and signature,
// concatenated. The context separates kinds of document.
func (s Signer) Sign(context string, sequence uint32, payload []byte) []byte {
	body := slices.Concat([]byte{formatVersion}, s.Delegation[:], binary.BigEndian.AppendUint32(nil, sequence), payload)
	return append(body, ed25519.Sign(s.PrivateKey, addContext(context, body))...)
}

// Document is a verified signed document.
type Document struct {
	// Version is the delegation's serial in the high 32 bits and the sequence
	// number in the low 32 bits.
	Version    uint64
	SigningKey ed25519.PublicKey
	Payload    cryptobyte.String
}

// Verify checks the output of Signer.Sign against rootKey. It does not read a
// clock. The payload aliases signed.
func Verify(rootKey ed25519.PublicKey, context string, signed []byte) (Document, error) {
	if len(signed) < headerSize+ed25519.SignatureSize {
		return Document{}, fmt.Errorf("signed document is truncated at %d bytes", len(signed))
	}
	if signed[0] != formatVersion {
		return Document{}, fmt.Errorf("signed document has format version %d; this release reads version %d", signed[0], formatVersion)
	}
	delegation := Delegation(signed[1:])
	if !hasValidSignature(rootKey, delegationContext, delegation[:]) || !hasValidSignature(delegation.SigningKey(), context, signed) {
		return Document{}, ErrSignature
	}
	return Document{
		Version:    uint64(delegation.Serial())<<32 | uint64(binary.BigEndian.Uint32(signed[1+DelegationSize:])),
		SigningKey: delegation.SigningKey(),
		Payload:    signed[headerSize : len(signed)-ed25519.SignatureSize],
	}, nil
}

// IsDelegatedTo reports whether the start of a signed document has rootKey's delegation to signingKey.
func IsDelegatedTo(rootKey ed25519.PublicKey, start []byte, signingKey ed25519.PublicKey) bool {
	if len(start) < headerSize {
		return false
	}
	delegation := Delegation(start[1:])
	return delegation.SigningKey().Equal(signingKey) && hasValidSignature(rootKey, delegationContext, delegation[:])
}

// hasValidSignature checks a message that ends in its own signature.
func hasValidSignature(key ed25519.PublicKey, context string, message []byte) bool {
	bodySize := len(message) - ed25519.SignatureSize
	return ed25519.Verify(key, addContext(context, message[:bodySize]), message[bodySize:])
}

func addContext(context string, body []byte) []byte { return append([]byte(context), body...) }
