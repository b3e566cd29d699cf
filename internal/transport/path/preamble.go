// Package path implements both ends of a path: a TLS 1.3 connection from a client
// to the bridge node that owns its session, over one untrusted carrier.
//
//	client                                      owner
//	preamble, ClientHello               ──►
//	                                    ◄──     reply, ServerHello ... Finished
//	Finished, request, session frames   ──►
//	                                    ◄──     verdict, session frames
//
// The preamble and the reply are clear, so that any node can route the carrier.
// The client may send session frames after one round trip, without waiting for
// the verdict. docs/protocol/path.md gives the byte layout.
package path

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// version is the first byte of a preamble and of a reply.
	version = 1
	// maxClearBodySize bounds what a peer can make the other end read before TLS.
	maxClearBodySize = 2048
	// maxPaddingSize varies the size of both first messages, which a censor can
	// see through DTLS.
	maxPaddingSize = 400
	// MaxAvoidedOwners bounds Preamble.Avoid, so that it fits maxClearBodySize.
	MaxAvoidedOwners = 4
)

// Preamble is the clear first message of a carrier.
type Preamble struct {
	// Owner names the node that owns the session. It is empty for a new session.
	Owner string
	// Avoid names nodes that should not own a new session if another one can.
	Avoid []string
}

// Marshal returns the padded encoding of p.
func (p Preamble) Marshal() ([]byte, error) {
	return marshalClearMessage(func(builder *cryptobyte.Builder) {
		directory.AddStrings(builder, p.Owner)
		directory.AddList(builder, p.Avoid, func(builder *cryptobyte.Builder, name string) { directory.AddStrings(builder, name) })
	})
}

// ReadPreamble reads exactly one preamble from carrier.
func ReadPreamble(carrier io.Reader) (Preamble, error) {
	body, err := readClearMessage(carrier)
	if err != nil {
		return Preamble{}, err
	}
	var preamble Preamble
	readName := func(input *cryptobyte.String, name *string) bool { return directory.ReadStrings(input, name) }
	if !readName(&body, &preamble.Owner) || !directory.ReadList(&body, &preamble.Avoid, readName) {
		return Preamble{}, fmt.Errorf("%w: truncated preamble", ErrMalformed)
	}
	if len(preamble.Avoid) > MaxAvoidedOwners {
		return Preamble{}, fmt.Errorf("%w: %d avoided owners exceed the limit of %d", ErrMalformed, len(preamble.Avoid), MaxAvoidedOwners)
	}
	return preamble, nil
}

// MarshalReply encodes the answer to a preamble. Server.Accept sends the accepting
// one; any other status is sent instead of a TLS handshake.
func MarshalReply(status Status) []byte {
	reply, _ := marshalClearMessage(func(builder *cryptobyte.Builder) { builder.AddUint8(uint8(status)) }) // One byte always fits.
	return reply
}

// readReply returns nil if a TLS handshake follows the reply.
func readReply(carrier io.Reader) error {
	body, err := readClearMessage(carrier)
	if err != nil {
		return err
	}
	if body.Empty() {
		return fmt.Errorf("%w: empty reply", ErrMalformed)
	}
	return Status(body[0]).getReplyError()
}

// marshalClearMessage encodes the version, a two-byte length, fields and padding.
func marshalClearMessage(addFields cryptobyte.BuilderContinuation) ([]byte, error) {
	var builder cryptobyte.Builder
	builder.AddUint8(version)
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) {
		addFields(builder)
		builder.AddBytes(make([]byte, rand.IntN(maxPaddingSize+1)))
	})
	return builder.Bytes()
}

func readClearMessage(carrier io.Reader) (cryptobyte.String, error) {
	var header [3]byte
	if _, err := io.ReadFull(carrier, header[:]); err != nil {
		return nil, err
	}
	if header[0] != version {
		return nil, fmt.Errorf("%w: the peer sent version %d, expected %d", ErrUnsupportedVersion, header[0], version)
	}
	size := binary.BigEndian.Uint16(header[1:])
	if size > maxClearBodySize {
		return nil, fmt.Errorf("%w: body of %d bytes exceeds the limit of %d", ErrMalformed, size, maxClearBodySize)
	}
	body := make([]byte, size)
	_, err := io.ReadFull(carrier, body)
	return body, err
}
