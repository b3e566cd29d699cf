package brokerload

import (
	"bytes"
	"errors"
	"math/rand/v2"

	"github.com/cloudflare/circl/hpke"

	"pathfrost.org/pathfrost/internal/signaling"
)

// encapsulationCount distinct keys keep the broker's arithmetic from repeating.
const encapsulationCount = 1024

// precomputeEncapsulations returns an Encapsulator that reuses a fixed set of HPKE
// contexts, since a fresh one costs a requester three times the broker's work. A
// broker caches nothing of a key exchange, so its work is unchanged. Reuse gives
// up secrecy, which simulated hosts do not need.
func precomputeEncapsulations(brokerKey [32]byte) (signaling.Encapsulator, error) {
	const kem = hpke.KEM_X25519_HKDF_SHA256 //nolint:staticcheck // Deprecated as not post-quantum; it is the KEM of the protocol.
	publicKey, err := kem.Scheme().UnmarshalBinaryPublicKey(brokerKey[:])
	if err != nil {
		return nil, err
	}
	sender, err := hpke.NewSuite(kem, hpke.KDF_HKDF_SHA256, hpke.AEAD_ChaCha20Poly1305).NewSender(publicKey, []byte(signaling.HPKEInfo))
	if err != nil {
		return nil, err
	}
	var encapsulatedKeys, contexts [encapsulationCount][]byte
	for index := range contexts {
		var sealer hpke.Sealer
		if encapsulatedKeys[index], sealer, err = sender.Setup(nil); err == nil {
			contexts[index], err = sealer.MarshalBinary()
		}
		if err != nil {
			return nil, err
		}
	}
	return func(requestedKey [32]byte) ([]byte, signaling.Sender, error) {
		if requestedKey != brokerKey {
			return nil, nil, errors.New("the key changed during the run")
		}
		index := rand.IntN(encapsulationCount)
		sealer, err := hpke.UnmarshalSealer(bytes.Clone(contexts[index])) // It advances its sequence number in place.
		return encapsulatedKeys[index], copiedSender{sealer}, err
	}, nil
}

// copiedSender adapts CIRCL's context, which unlike crypto/hpke's can be copied.
type copiedSender struct{ sealer hpke.Sealer }

func (s copiedSender) Seal(associatedData, plaintext []byte) ([]byte, error) {
	return s.sealer.Seal(plaintext, associatedData)
}

func (s copiedSender) Export(exporterContext string, length int) ([]byte, error) {
	return s.sealer.Export([]byte(exporterContext), uint(length)), nil
}
