// Package smallhpke is the sender of HPKE (RFC 9180) in base mode, for the one suite of DHKEM(X25519),
// HKDF-SHA256 and ChaCha20-Poly1305. Only the volunteer page uses it: crypto/hpke links the NIST
// curves and ML-KEM, which the page would have to download. journal/browser-relay.md has the sizes.
package smallhpke

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// suite is the prefix of every label: the version and a suite ID (RFC 9180, sections 4.1 and 5.1).
type suite string

const (
	kemSuite  suite = "HPKE-v1" + "KEM\x00\x20"
	hpkeSuite suite = "HPKE-v1" + "HPKE\x00\x20\x00\x01\x00\x03"
	baseMode        = 0
)

var errReused = errors.New("this HPKE sender has already sealed its one message")

func (s suite) extract(salt []byte, label string, keyMaterial []byte) []byte {
	key, err := hkdf.Extract(sha256.New, append([]byte(string(s)+label), keyMaterial...), salt)
	if err != nil {
		panic(err) // Only FIPS 140-only mode refuses an input, and it also refuses X25519.
	}
	return key
}

func (s suite) expand(key []byte, label string, info []byte, length int) ([]byte, error) {
	return hkdf.Expand(sha256.New, key, string([]byte{byte(length >> 8), byte(length)})+string(s)+label+string(info), length)
}

// Sender seals one message. It is not safe for concurrent use.
type Sender struct {
	secret, scheduleContext []byte
	hasSealed               bool
}

// NewSender returns a fresh encapsulated key for recipientKey, and its context.
func NewSender(recipientKey [32]byte, info string) ([]byte, *Sender, error) {
	publicKey, publicError := ecdh.X25519().NewPublicKey(recipientKey[:])
	ephemeralKey, ephemeralError := ecdh.X25519().GenerateKey(rand.Reader)
	if err := errors.Join(publicError, ephemeralError); err != nil {
		return nil, nil, err
	}
	agreed, err := ephemeralKey.ECDH(publicKey)
	if err != nil {
		return nil, nil, err
	}
	encapsulatedKey := ephemeralKey.PublicKey().Bytes()
	sharedSecret, err := kemSuite.expand(kemSuite.extract(nil, "eae_prk", agreed), "shared_secret", slices.Concat(encapsulatedKey, recipientKey[:]), sha256.Size)
	if err != nil {
		return nil, nil, err
	}
	return encapsulatedKey, &Sender{
		secret:          hpkeSuite.extract(sharedSecret, "secret", nil),
		scheduleContext: slices.Concat([]byte{baseMode}, hpkeSuite.extract(nil, "psk_id_hash", nil), hpkeSuite.extract(nil, "info_hash", []byte(info))),
	}, nil
}

// Seal encrypts the context's first message. A second call fails, so no nonce is used twice.
func (s *Sender) Seal(associatedData, plaintext []byte) ([]byte, error) {
	if s.hasSealed {
		return nil, errReused
	}
	s.hasSealed = true
	key, keyError := hpkeSuite.expand(s.secret, "key", s.scheduleContext, chacha20poly1305.KeySize)
	nonce, nonceError := hpkeSuite.expand(s.secret, "base_nonce", s.scheduleContext, chacha20poly1305.NonceSize)
	aead, cipherError := chacha20poly1305.New(key)
	if err := errors.Join(keyError, nonceError, cipherError); err != nil {
		return nil, err
	}
	return aead.Seal(nil, nonce, plaintext, associatedData), nil
}

// Export derives length bytes that the recipient can derive too.
func (s *Sender) Export(exporterContext string, length int) ([]byte, error) {
	exporterSecret, err := hpkeSuite.expand(s.secret, "exp", s.scheduleContext, sha256.Size)
	if err != nil {
		return nil, err
	}
	return hpkeSuite.expand(exporterSecret, "sec", []byte(exporterContext), length)
}
