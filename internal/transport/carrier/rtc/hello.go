package rtc

import (
	"crypto/ecdh"
	"crypto/mlkem"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	mathrand "math/rand/v2"
	"net"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/hash"
	"github.com/pion/dtls/v3/pkg/crypto/signature"
	"github.com/pion/dtls/v3/pkg/crypto/signaturehash"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// This file gives the handshake the form of Chromium 156's. The lab tests compare
// it with a capture of the installed Chromium.

const (
	// handshakeFragmentSize splits the ClientHello at a datagram of 1,200 bytes.
	handshakeFragmentSize = 1175
	sessionIDSize         = 32

	groupX25519         = 0x001d
	groupX25519MLKEM768 = 0x11ec

	extensionPSKKeyExchangeModes extension.TypeValue = 45

	// signatureSchemes lists ECDSA, RSA-PSS and RSA PKCS #1 by hash, then RSA-SHA1.
	signatureSchemes = "\x04\x03\x08\x04\x04\x01\x05\x03\x08\x05\x05\x01\x08\x06\x06\x01\x02\x01"
)

// rawExtension is an extension with a fixed body.
type rawExtension struct {
	typeValue extension.TypeValue
	body      string
}

func (e rawExtension) TypeValue() extension.TypeValue { return e.typeValue }
func (e rawExtension) Unmarshal([]byte) error         { return errors.ErrUnsupported }
func (e rawExtension) Marshal() ([]byte, error) {
	return appendTypeLengthValue(nil, uint16(e.typeValue), []byte(e.body)), nil
}

func appendTypeLengthValue(encoded []byte, typeValue uint16, value []byte) []byte {
	encoded = binary.BigEndian.AppendUint16(encoded, typeValue)
	return append(binary.BigEndian.AppendUint16(encoded, uint16(len(value))), value...)
}

// newClientHelloHook offers more than pion implements, DTLS 1.3 included. That is
// safe because the server is always this package, which selects DTLS 1.2 with
// AES-128-GCM and X25519.
func newClientHelloHook() (func(handshake.MessageClientHello) handshake.Message, error) {
	keyShares, err := generateKeyShares()
	if err != nil {
		return nil, err
	}
	extensions := []extension.Extension{
		rawExtension{extension.SupportedEllipticCurvesTypeValue, "\x00\x08\x11\xec\x00\x1d\x00\x17\x00\x18"},
		rawExtension{extension.SupportedPointFormatsTypeValue, "\x01\x00"},
		rawExtension{extension.SupportedSignatureAlgorithmsTypeValue, "\x00\x12" + signatureSchemes},
		rawExtension{extension.UseSRTPTypeValue, "\x00\x06\x00\x01\x00\x08\x00\x07\x00"},
		rawExtension{extension.UseExtendedMasterSecretTypeValue, ""},
		rawExtension{extension.SupportedVersionsTypeValue, "\x04\xfe\xfc\xfe\xfd"},
		rawExtension{extensionPSKKeyExchangeModes, "\x01\x01"},
		rawExtension{extension.KeyShareTypeValue, string(keyShares)},
		rawExtension{extension.RenegotiationInfoTypeValue, "\x00"},
	}
	mathrand.Shuffle(len(extensions), func(i, j int) { extensions[i], extensions[j] = extensions[j], extensions[i] })
	return func(hello handshake.MessageClientHello) handshake.Message {
		hello.CipherSuiteIDs = []uint16{
			0x1301, 0x1302, 0x1303, 0xc02b, 0xc02f, 0xcca9, 0xcca8, 0xc009, 0xc013, 0xc00a, 0xc014, 0x009c, 0x002f, 0x0035,
		}
		hello.Extensions = extensions
		return &hello
	}, nil
}

// generateKeyShares returns real public keys, which are never used. Random bytes
// would not be a valid ML-KEM key, and a censor can test that.
func generateKeyShares() ([]byte, error) {
	latticeKey, latticeErr := mlkem.GenerateKey768()
	hybridKey, hybridErr := ecdh.X25519().GenerateKey(rand.Reader)
	classicKey, classicErr := ecdh.X25519().GenerateKey(rand.Reader)
	if err := errors.Join(latticeErr, hybridErr, classicErr); err != nil {
		return nil, err
	}
	shares := appendTypeLengthValue(nil, groupX25519MLKEM768, slices.Concat(latticeKey.EncapsulationKey().Bytes(), hybridKey.PublicKey().Bytes()))
	shares = appendTypeLengthValue(shares, groupX25519, classicKey.PublicKey().Bytes())
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(shares))), shares...), nil
}

// rewriteServerHello adds a session ID, which is never resumed, and orders the
// extensions that pion selected.
func rewriteServerHello(hello handshake.MessageServerHello) handshake.Message {
	hello.SessionID = make([]byte, sessionIDSize)
	_, _ = rand.Read(hello.SessionID) // It never fails.
	order := []extension.TypeValue{
		extension.UseExtendedMasterSecretTypeValue, extension.RenegotiationInfoTypeValue,
		extension.SupportedPointFormatsTypeValue, extension.UseSRTPTypeValue,
	}
	slices.SortStableFunc(hello.Extensions, func(a, b extension.Extension) int {
		return slices.Index(order, a.TypeValue()) - slices.Index(order, b.TypeValue())
	})
	return &hello
}

// rewriteCertificateRequest lists signatureSchemes. Peers have P-256 keys, and so
// select the first.
func rewriteCertificateRequest(request handshake.MessageCertificateRequest) handshake.Message {
	request.SignatureHashAlgorithms = nil
	for scheme := range slices.Chunk([]byte(signatureSchemes), 2) {
		request.SignatureHashAlgorithms = append(request.SignatureHashAlgorithms,
			signaturehash.Algorithm{Hash: hash.Algorithm(scheme[0]), Signature: signature.Algorithm(scheme[1])})
	}
	return &request
}

// helloMask edits the two fields of a ClientHello that no hook reaches. Pion
// starts the random with the time, where a browser has random bytes, and labels
// the record DTLS 1.2, where a browser says 1.0. The answerer masks the time with
// a digest of its ICE password, and the offerer restores it before DTLS reads it.
type helloMask struct {
	net.PacketConn
	mask [4]byte
}

func newHelloMask(conn net.PacketConn, answerPassword string) helloMask {
	digest := sha256.Sum256([]byte("pathfrost hello mask\x00" + answerPassword))
	return helloMask{conn, [4]byte(digest[:])}
}

// Offsets in a datagram that starts with a handshake record.
const (
	recordVersionOffset  = 1
	recordEpochOffset    = 3
	handshakeTypeOffset  = 13
	fragmentOffsetOffset = 19
	helloBodyOffset      = 25
	helloRandomOffset    = 27
)

func isClientHello(packet []byte) bool { return isHello(packet, handshake.TypeClientHello) }

func isHello(packet []byte, helloType handshake.Type) bool {
	return len(packet) >= helloRandomOffset+4 && protocol.ContentType(packet[0]) == protocol.ContentTypeHandshake &&
		binary.BigEndian.Uint16(packet[recordEpochOffset:]) == 0 && handshake.Type(packet[handshakeTypeOffset]) == helloType
}

func (m helloMask) toggleMask(clientHello []byte) {
	if isFirstFragment := [3]byte(clientHello[fragmentOffsetOffset:]) == [3]byte{}; isFirstFragment {
		timeBytes := clientHello[helloRandomOffset:]
		subtle.XORBytes(timeBytes, timeBytes, m.mask[:])
	}
}

func (m helloMask) WriteTo(packet []byte, address net.Addr) (int, error) {
	if isClientHello(packet) {
		packet = slices.Clone(packet)
		copy(packet[recordVersionOffset:], []byte{protocol.Version1_0.Major, protocol.Version1_0.Minor})
		m.toggleMask(packet)
	}
	return m.PacketConn.WriteTo(packet, address)
}

func (m helloMask) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, address, err := m.PacketConn.ReadFrom(buffer)
	if isClientHello(buffer[:size]) {
		m.toggleMask(buffer)
	}
	return size, address, err
}
