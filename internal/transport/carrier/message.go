package carrier

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// MaxMessageSize bounds a hop message, type byte included. It holds a full
	// TLS record, and every browser accepts it on a data channel.
	MaxMessageSize = 32 << 10
	// MaxDataSize bounds the payload of a data message.
	MaxDataSize = MaxMessageSize - 1
	// MaxTokenSize bounds the payload of a token message.
	MaxTokenSize = 512
	// MaxCarriersPerMatch bounds the carriers open at once in one match, the
	// first included. Goodput under loss was measured to scale up to four.
	MaxCarriersPerMatch = 4
	// MinPacingRate, in bytes per second, keeps the delay after one message below a
	// second. MaxPacingRate is far above what WindowSize allows on the internet.
	MinPacingRate, MaxPacingRate = 64 << 10, 1 << 30
	// WebSocketPath follows a bridge's URL in the relay's WebSocket request.
	WebSocketPath = "/v1/carrier"
)

// ErrProtocol is wrapped by every error that a peer's invalid message causes.
var ErrProtocol = errors.New("hop protocol violation")

// MessageConn is one hop: a reliable, ordered channel of binary messages.
type MessageConn interface {
	// ReadMessage returns the next message, which is valid until the next call.
	// One goroutine at a time may call it.
	ReadMessage() ([]byte, error)
	// WriteMessage sends a message of 1 to MaxMessageSize bytes and does not
	// retain it. It may block, and is safe for concurrent use.
	WriteMessage(message []byte) error
	// Close unblocks both. It does not wait for the peer, may discard unsent
	// messages, and may be called more than once.
	Close() error
}

// MessageType is the first byte of a hop message.
type MessageType uint8

const (
	// TypeData carries 1 to MaxDataSize stream bytes, end to end.
	TypeData MessageType = iota + 1
	// TypeCredit returns a uint32 count of consumed stream bytes, end to end.
	TypeCredit
	// TypeToken carries the match token. It is the relay's first message to the
	// bridge.
	TypeToken
	// TypeExit tells the client that the relay will stop soon. It is empty.
	TypeExit
	// TypeExtraOffer asks the relay for another carrier in the same match:
	// a request ID byte and the client's descriptor.
	TypeExtraOffer
	// TypeExtraAnswer is the reply: the request ID and the relay's descriptor,
	// or the request ID alone for a refusal.
	TypeExtraAnswer

	// typePaddedData is TypeData with a uint16 padding length and the padding
	// before the stream bytes. ParseMessage reports it as TypeData, so a relay
	// must forward the message that it received.
	typePaddedData

	// TypePacingRate asks the relay to send this carrier's messages no faster than
	// a uint32 count of bytes per second. 0 removes the limit.
	TypePacingRate
)

const (
	paddingLengthSize = 2
	// maxPaddingSize is above the spread of the handshake messages that it hides.
	maxPaddingSize = 512
)

// Message is a decoded hop message.
type Message struct {
	Type MessageType
	// Payload is the data or the token. It aliases the encoded message.
	Payload []byte
	// Credit is set for TypeCredit.
	Credit int
	// PacingRate is set for TypePacingRate.
	PacingRate int
	// RequestID pairs an extra answer with its offer.
	RequestID uint8
	// Descriptor is set for an extra offer or answer, and nil for a refusal.
	Descriptor *Descriptor
}

// Marshal returns the encoding that ParseMessage reads.
func (m Message) Marshal() []byte {
	encoded := []byte{byte(m.Type)}
	switch m.Type {
	case TypeCredit:
		return binary.BigEndian.AppendUint32(encoded, uint32(m.Credit))
	case TypePacingRate:
		return binary.BigEndian.AppendUint32(encoded, uint32(m.PacingRate))
	case TypeExtraOffer, TypeExtraAnswer:
		encoded = append(encoded, m.RequestID)
		if m.Descriptor != nil {
			encoded = append(encoded, m.Descriptor.Marshal()...)
		}
		return encoded
	default:
		return append(encoded, m.Payload...)
	}
}

// ParseMessage decodes a hop message and checks its limits. It does not
// allocate for data and credit messages.
func ParseMessage(encoded []byte) (Message, error) {
	if len(encoded) == 0 {
		return Message{}, fmt.Errorf("%w: empty message", ErrProtocol)
	}
	message, body := Message{Type: MessageType(encoded[0])}, encoded[1:]
	if message.Type == typePaddedData {
		var padding cryptobyte.String
		if !(*cryptobyte.String)(&body).ReadUint16LengthPrefixed(&padding) || len(padding) > maxPaddingSize {
			return Message{}, fmt.Errorf("%w: padding is truncated or exceeds %d bytes", ErrProtocol, maxPaddingSize)
		}
		message.Type = TypeData
	}
	minSize, maxSize, isKnown := message.Type.getBodyLimits()
	if !isKnown {
		return Message{}, fmt.Errorf("%w: unknown message type %d", ErrProtocol, message.Type)
	}
	if len(body) < minSize || len(body) > maxSize {
		return Message{}, fmt.Errorf("%w: message type %d has %d body bytes, expected %d to %d",
			ErrProtocol, message.Type, len(body), minSize, maxSize)
	}
	switch message.Type {
	case TypeCredit:
		credit := binary.BigEndian.Uint32(body)
		if credit == 0 || credit > WindowSize {
			return Message{}, fmt.Errorf("%w: credit is %d, expected 1 to %d", ErrProtocol, credit, WindowSize)
		}
		message.Credit = int(credit)
	case TypePacingRate:
		rate := binary.BigEndian.Uint32(body)
		if rate != 0 && (rate < MinPacingRate || rate > MaxPacingRate) {
			return Message{}, fmt.Errorf("%w: pacing rate is %d, expected 0 or %d to %d", ErrProtocol, rate, MinPacingRate, MaxPacingRate)
		}
		message.PacingRate = int(rate)
	case TypeExtraOffer, TypeExtraAnswer:
		message.RequestID = body[0]
		if len(body) > 1 {
			descriptor, err := ParseDescriptor(body[1:])
			if err != nil {
				return Message{}, fmt.Errorf("%w: %w", ErrProtocol, err)
			}
			message.Descriptor = &descriptor
		}
	default:
		message.Payload = body
	}
	return message, nil
}

func (t MessageType) getBodyLimits() (minSize, maxSize int, isKnown bool) {
	switch t {
	case TypeData:
		return 1, MaxDataSize, true
	case TypeCredit, TypePacingRate:
		return 4, 4, true
	case TypeToken:
		return 1, MaxTokenSize, true
	case TypeExit:
		return 0, 0, true
	case TypeExtraOffer:
		return 2, 1 + MaxDescriptorSize, true
	case TypeExtraAnswer:
		return 1, 1 + MaxDescriptorSize, true
	}
	return 0, 0, false
}

// ReadToken reads a relay's first message on the bridge and returns a copy of
// the match token in it.
func ReadToken(conn MessageConn) ([]byte, error) {
	encoded, err := conn.ReadMessage()
	if err != nil {
		return nil, err
	}
	message, err := ParseMessage(encoded)
	if err != nil {
		return nil, err
	}
	if message.Type != TypeToken {
		return nil, fmt.Errorf("%w: first message has type %d, expected a match token", ErrProtocol, message.Type)
	}
	return append([]byte(nil), message.Payload...), nil
}
