package fingerprint

import (
	"encoding/binary"
	"regexp"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

// Signature names a way to tell a stock Go or pion handshake from a browser's.
type Signature string

// The signatures. Each is one that a censor can match in a single packet.
const (
	GoClientHello     Signature = "crypto/tls ClientHello extension order"
	PionCheck         Signature = "pion ICE check"
	PionClientHello   Signature = "pion ClientHello extension order"
	PionClientTime    Signature = "time in a DTLS ClientHello's random"
	PionHelloVerify   Signature = "DTLS HelloVerifyRequest"
	PionServerHello   Signature = "pion ServerHello extension order"
	PionRecordVersion Signature = "DTLS ClientHello in a DTLS 1.2 record"
)

// clockTolerance is small enough that a random value matches once in 36 million.
const clockTolerance = time.Minute

// pionUsernamePattern matches a sender's ufrag of 16 letters.
var pionUsernamePattern = regexp.MustCompile(`:[A-Za-z]{16}$`)

// IsStock reports whether a TCP or UDP payload has any signature. It is the
// inspection of a censor that blocks stock fingerprints.
func IsStock(payload []byte) bool { return len(FindSignatures(payload)) > 0 }

// FindSignatures returns the signatures in a TCP or UDP payload.
func FindSignatures(payload []byte) (signatures []Signature) {
	if stunsocket.IsSTUN(payload) {
		var username stun.Username
		if message, isValid := stunsocket.Decode(payload); isValid && username.GetFrom(message) == nil && pionUsernamePattern.Match(username) {
			return []Signature{PionCheck}
		}
	}
	for _, fragment := range ParseFragments(payload) {
		if fragment.IsDTLS && fragment.Type == HelloVerifyRequest {
			signatures = append(signatures, PionHelloVerify)
		}
		if hello, isHello := fragment.ParseHello(); isHello {
			signatures = append(signatures, findHelloSignatures(fragment, hello)...)
		}
	}
	return signatures
}

func findHelloSignatures(fragment Fragment, hello Hello) (signatures []Signature) {
	const dtls12 = 0xfefd
	types := hello.ListExtensionTypes()
	addIf := func(isMatch bool, signature Signature) {
		if isMatch {
			signatures = append(signatures, signature)
		}
	}
	switch {
	case fragment.IsDTLS && fragment.Type == ClientHello:
		helloTime := time.Unix(int64(binary.BigEndian.Uint32(hello.Random)), 0)
		addIf(fragment.Length == len(fragment.Body) && slices.Equal(types, []uint16{13, 65281, 10, 11, 14, 23}), PionClientHello)
		addIf(time.Since(helloTime).Abs() < clockTolerance, PionClientTime)
		addIf(fragment.RecordVersion == dtls12, PionRecordVersion)
	case fragment.IsDTLS:
		addIf(slices.Equal(types, []uint16{23, 14, 65281, 11}), PionServerHello)
	case fragment.Type == ClientHello:
		// The server name and the session ticket depend on the configuration.
		types = slices.DeleteFunc(types, func(extensionType uint16) bool { return extensionType == 0 || extensionType == 35 })
		order := []uint16{11, 65281, 23, 18, 5, 10, 13}
		addIf(slices.Equal(types[:min(len(types), len(order))], order), GoClientHello)
	}
	return signatures
}
