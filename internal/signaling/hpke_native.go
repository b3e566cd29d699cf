//go:build !js

package signaling

import (
	"crypto/ecdh"
	"crypto/hpke"
)

func encapsulateKey(brokerKey [32]byte) ([]byte, Sender, error) {
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(brokerKey[:])
	if err != nil {
		return nil, nil, err
	}
	return hpke.NewSender(publicKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(HPKEInfo))
}

// OpenWithPrivateKey opens an offer or a registration.
func (e *Envelope) OpenWithPrivateKey(privateKey hpke.PrivateKey) ([]byte, ReplyKey, error) {
	recipient, err := hpke.NewRecipient(e.payload[:encapsulatedKeySize], privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(HPKEInfo))
	if err != nil {
		return nil, ReplyKey{}, ErrAuthentication
	}
	plaintext, err := recipient.Open(e.header, e.payload[encapsulatedKeySize:])
	if err != nil {
		return nil, ReplyKey{}, ErrAuthentication
	}
	key, err := recipient.Export(exporterContext, len(Key{}))
	if err != nil {
		return nil, ReplyKey{}, err
	}
	return plaintext, ReplyKey{Key(key), [requestTagSize]byte(e.payload), e.Type}, nil
}
