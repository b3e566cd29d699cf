// Package fingerprint reads the handshakes that a censor sees, and recognizes
// those of Go's crypto/tls and of pion with default settings.
package fingerprint

import (
	"golang.org/x/crypto/cryptobyte"
)

// Handshake message types.
const (
	ClientHello        = 1
	ServerHello        = 2
	HelloVerifyRequest = 3
	Certificate        = 11
	CertificateRequest = 13
)

const (
	contentTypeHandshake = 22
	dtlsMajorVersion     = 0xfe
	tlsMajorVersion      = 3
)

// Fragment is all or part of an unencrypted handshake message.
type Fragment struct {
	IsDTLS        bool
	RecordVersion uint16
	Type          uint8
	// Length is that of the whole message, and Offset the position of Body in it.
	Length, Offset int
	Body           []byte
}

// ParseFragments returns the handshake fragments in a UDP payload, or the first
// one in a TCP payload that starts with a TLS record. They alias payload.
func ParseFragments(payload []byte) (fragments []Fragment) {
	input := cryptobyte.String(payload)
	for {
		var (
			contentType    uint8
			version, epoch uint16
			record         cryptobyte.String
			length, offset uint32
		)
		if !input.ReadUint8(&contentType) || !input.ReadUint16(&version) {
			return fragments
		}
		fragment := Fragment{IsDTLS: version>>8 == dtlsMajorVersion, RecordVersion: version}
		if version>>8 == tlsMajorVersion && contentType == contentTypeHandshake &&
			input.Skip(2) && input.ReadUint8(&fragment.Type) && input.ReadUint24(&length) {
			fragment.Length, fragment.Body = int(length), input[:min(len(input), int(length))]
			return append(fragments, fragment)
		}
		if !fragment.IsDTLS || !input.ReadUint16(&epoch) || !input.Skip(6) || !input.ReadUint16LengthPrefixed(&record) {
			return fragments
		}
		for contentType == contentTypeHandshake && epoch == 0 && record.ReadUint8(&fragment.Type) && record.ReadUint24(&length) &&
			record.Skip(2) && record.ReadUint24(&offset) && record.ReadUint24LengthPrefixed((*cryptobyte.String)(&fragment.Body)) {
			fragment.Length, fragment.Offset = int(length), int(offset)
			fragments = append(fragments, fragment)
		}
	}
}

// Extension is one extension of a Hello.
type Extension struct {
	Type uint16
	Data []byte
}

// Hello is a ClientHello or a ServerHello.
type Hello struct {
	Random, SessionID []byte
	CipherSuites      []uint16
	Extensions        []Extension
}

// ParseHello reads a hello as far as the fragment goes. It returns false for
// another message, and if the fragment ends before the extensions.
func (f Fragment) ParseHello() (hello Hello, isHello bool) {
	var (
		input          = cryptobyte.String(f.Body)
		suites, unused cryptobyte.String
	)
	isHello = f.Offset == 0 && input.Skip(2) && input.ReadBytes(&hello.Random, 32) && input.ReadUint8LengthPrefixed((*cryptobyte.String)(&hello.SessionID))
	switch f.Type {
	case ClientHello:
		isHello = isHello && (!f.IsDTLS || input.ReadUint8LengthPrefixed(&unused)) &&
			input.ReadUint16LengthPrefixed(&suites) && input.ReadUint8LengthPrefixed(&unused)
	case ServerHello:
		isHello = isHello && input.ReadBytes((*[]byte)(&suites), 2) && input.Skip(1)
	default:
		return Hello{}, false
	}
	if !isHello || !input.Skip(2) {
		return Hello{}, false
	}
	for suite := uint16(0); suites.ReadUint16(&suite); {
		hello.CipherSuites = append(hello.CipherSuites, suite)
	}
	for extension := (Extension{}); input.ReadUint16(&extension.Type) && input.ReadUint16LengthPrefixed((*cryptobyte.String)(&extension.Data)); {
		hello.Extensions = append(hello.Extensions, extension)
	}
	return hello, true
}

// ListExtensionTypes returns the types in wire order.
func (h Hello) ListExtensionTypes() (types []uint16) {
	for _, extension := range h.Extensions {
		types = append(types, extension.Type)
	}
	return types
}
