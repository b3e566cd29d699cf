package path

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

const (
	// applicationProtocol carries the version inside the authenticated handshake.
	applicationProtocol = "pathfrost-path/1"
	exporterLabel       = "EXPORTER-pathfrost-path-attach"

	requestKindCreate = 1
	requestKindAttach = 2
)

// SessionID names a session at its owner. The client chooses it at random.
type SessionID [16]byte

// Secret authorizes paths to join a session. The client chooses it at random.
type Secret [32]byte

// request is the first message inside TLS. Its fields are in wire order.
type request struct {
	Kind      uint8
	SessionID SessionID
	// Credential is the Secret in a create request and the proof in an attach request.
	Credential [32]byte
	// FirstUptime is the owner's uptime in seconds in the session's first handshake.
	FirstUptime uint32
}

func readRequest(input io.Reader) (request, error) {
	var parsed request
	if err := binary.Read(input, binary.BigEndian, &parsed); err != nil {
		return request{}, fmt.Errorf("read path request: %w", err)
	}
	if parsed.Kind != requestKindCreate && parsed.Kind != requestKindAttach {
		return request{}, fmt.Errorf("%w: unknown request kind %d", ErrMalformed, parsed.Kind)
	}
	return parsed, nil
}

// Request is a client's request to create or join a session.
type Request struct {
	SessionID SessionID
	// NewSecret is set if the session may be created. A client repeats a create
	// request until it has seen a verdict, so the session may exist already.
	NewSecret *Secret

	credential [32]byte
	exporter   []byte
}

// MaxCreateAge is how long after a session's first handshake its create request
// is honoured. It exceeds the client's 75 s window for reconnecting. An owner that
// remembers an ended session's ID until MaxCreateAge after the session's creation
// never creates one session twice, so it never replays a stream.
const MaxCreateAge = 2 * time.Minute

// IsAuthorized reports whether the client proved that it knows secret.
func (r Request) IsAuthorized(secret Secret) bool {
	expected := [32]byte(secret)
	if r.exporter != nil {
		expected = computeProof(secret, r.exporter)
	}
	return hmac.Equal(expected[:], r.credential[:])
}

func exportKeyingMaterial(conn *tls.Conn) ([]byte, error) {
	state := conn.ConnectionState()
	return state.ExportKeyingMaterial(exporterLabel, nil, sha256.Size)
}

// computeProof binds knowledge of secret to one TLS connection.
func computeProof(secret Secret, exporter []byte) [32]byte {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(exporter)
	return [32]byte(mac.Sum(nil))
}
