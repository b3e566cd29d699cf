package smallhpke

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestStandardRecipientOpensTheMessageAndExportsTheSameKey(t *testing.T) {
	privateKey, err := hpke.DHKEM(ecdh.X25519()).GenerateKey()
	require.NoError(t, err)
	seenKeys := map[string]bool{}
	rapid.Check(t, func(r *rapid.T) {
		info, exporterContext, length := rapid.String().Draw(r, "info"), rapid.String().Draw(r, "context"), rapid.IntRange(1, 300).Draw(r, "length")
		header, plaintext := rapid.SliceOf(rapid.Byte()).Draw(r, "header"), rapid.SliceOf(rapid.Byte()).Draw(r, "plaintext")
		encapsulatedKey, sender, err := NewSender([32]byte(privateKey.PublicKey().Bytes()), info)
		if err != nil || seenKeys[string(encapsulatedKey)] {
			r.Fatalf("the encapsulated key %x is missing or repeated: %v", encapsulatedKey, err)
		}
		seenKeys[string(encapsulatedKey)] = true
		recipient, err := hpke.NewRecipient(encapsulatedKey, privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(info))
		if err != nil {
			r.Fatal(err)
		}
		ciphertext, sealError := sender.Seal(header, plaintext)
		opened, openError := recipient.Open(header, ciphertext)
		actual, senderError := sender.Export(exporterContext, length)
		expected, recipientError := recipient.Export(exporterContext, length)
		if err := errors.Join(sealError, openError, senderError, recipientError); err != nil || !bytes.Equal(opened, plaintext) || !bytes.Equal(actual, expected) {
			r.Fatalf("opened %x and exported %x, expected %x and %x: %v", opened, actual, plaintext, expected, err)
		}
		if _, err := sender.Seal(header, plaintext); !errors.Is(err, errReused) {
			r.Fatalf("a second Seal returned %v, expected %v", err, errReused)
		}
	})
}

func TestRecipientKeyOfLowOrderIsRefused(t *testing.T) {
	if _, _, err := NewSender([32]byte{}, ""); err == nil {
		t.Error("NewSender accepted a key whose shared secret is zero")
	}
}
