// Package control encodes the messages that a client and its session's owner
// exchange through Session.SendControl. Each is a type byte and its fields. A
// receiver ignores unknown types and trailing bytes, so both can be added later.
package control

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// ErrUnknownType reports a message of a later release. Receivers ignore it.
var ErrUnknownType = errors.New("unknown control message type")

const (
	typeHello = iota + 1
	typeTickets
	typeDirectory
	typeDraining
	typeScarcity
	typeOverload
	typeServing
	typeTicketRequest
	typeBrokerAccess
	typeBrokerRequest
	typeBrokerCancel
	typeBrokerReply
	typeDirectoryPart
	typeSpoolOffer
	typeSpoolRequest
)

// Message is one of the message types of this package.
type Message interface {
	addTo(builder *cryptobyte.Builder)
}

// Hello goes from the client to the owner when the session starts, and again
// whenever a field changes.
type Hello struct {
	// DirectoryVersion is the newest version that the client has.
	DirectoryVersion uint64
	// Class is the client's nat.Class. It selects the scarcity that applies to the session.
	Class uint8
}

// TicketRequest asks the owner for Tickets, because an offer has lost one.
type TicketRequest struct{}

// Tickets gives the client fresh resume tickets, which replace all that it holds.
type Tickets struct{ Tickets [][]byte }

// Draining tells the client to open new streams in another session. A later Draining
// replaces an earlier one.
type Draining struct {
	// Remaining is how long existing streams may still run, in whole seconds.
	Remaining time.Duration
	// IsUpgrade means that only the session's process is being replaced: the node keeps its
	// carriers and takes the next session. Otherwise that session belongs on another node.
	IsUpgrade bool
	// IsExitDown means that the node keeps running, but reaches no canary, or is much slower or lossier than another.
	IsExitDown bool
}

// Serving withdraws Draining.
type Serving struct{}

// Scarcity tells the client whether relays for its class are short. While they
// are, it requests no spares, and the owner closes the ones that it holds. A
// session starts with IsScarce false.
type Scarcity struct {
	IsScarce bool
	// MustReleaseOpenRelays asks the client to move off open relays, which another class needs.
	MustReleaseOpenRelays bool
	// LacksBrokerLink means that no broker can ask the owner to take a spare back.
	LacksBrokerLink bool
}

// Overload tells the client whether the owner is the bottleneck. While it is, another
// relay would not help, and the client keeps the ones that it has. A session starts
// with IsOverloaded false.
type Overload struct{ IsOverloaded bool }

func (m Hello) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeHello)
	builder.AddUint64(m.DirectoryVersion)
	builder.AddUint8(m.Class)
}

func (TicketRequest) addTo(builder *cryptobyte.Builder) { builder.AddUint8(typeTicketRequest) }

func (m Tickets) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeTickets)
	directory.AddList(builder, m.Tickets, func(builder *cryptobyte.Builder, ticket []byte) { directory.AddStrings(builder, string(ticket)) })
}

func (m Draining) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeDraining)
	builder.AddUint32(uint32(max(m.Remaining, 0) / time.Second))
	builder.AddUint8(packFlags(m.IsUpgrade, m.IsExitDown))
}

func (Serving) addTo(builder *cryptobyte.Builder) { builder.AddUint8(typeServing) }

func (m Scarcity) addTo(builder *cryptobyte.Builder) {
	builder.AddBytes([]byte{typeScarcity, packFlags(m.IsScarce, m.MustReleaseOpenRelays, m.LacksBrokerLink)})
}

func (m Overload) addTo(builder *cryptobyte.Builder) {
	builder.AddBytes([]byte{typeOverload, packFlags(m.IsOverloaded)})
}

// packFlags puts the first of flags in the lowest bit of one byte.
func packFlags(flags ...bool) (bits uint8) {
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	return bits
}

// Marshal encodes message. It panics if a ticket exceeds 255 bytes or a directory or a body
// 65,535, which their own packages rule out.
func Marshal(message Message) []byte {
	var builder cryptobyte.Builder
	message.addTo(&builder)
	return builder.BytesOrPanic()
}

// Parse decodes one message, as a value that does not alias encoded.
func Parse(encoded []byte) (Message, error) {
	if len(encoded) == 0 {
		return nil, errors.New("control message is empty")
	}
	input := cryptobyte.String(append([]byte(nil), encoded[1:]...))
	var message Message
	var isComplete bool
	switch encoded[0] {
	case typeHello:
		var hello Hello
		isComplete = input.ReadUint64(&hello.DirectoryVersion) && input.ReadUint8(&hello.Class)
		message = hello
	case typeTicketRequest:
		message, isComplete = TicketRequest{}, true
	case typeTickets:
		var tickets [][]byte
		isComplete = directory.ReadList(&input, &tickets, func(input *cryptobyte.String, ticket *[]byte) bool {
			return input.ReadUint8LengthPrefixed((*cryptobyte.String)(ticket))
		})
		message = Tickets{tickets}
	case typeDirectory:
		var signed cryptobyte.String
		isComplete = input.ReadUint16LengthPrefixed(&signed)
		message = Directory{signed}
	case typeDirectoryPart:
		message, isComplete = readDirectoryPart(&input)
	case typeDraining:
		var seconds uint32
		isComplete = input.ReadUint32(&seconds)
		var flags uint8
		input.ReadUint8(&flags) // It is optional.
		message = Draining{time.Duration(seconds) * time.Second, flags&1 != 0, flags&2 != 0}
	case typeServing:
		message, isComplete = Serving{}, true
	case typeScarcity:
		var flag uint8
		isComplete = input.ReadUint8(&flag)
		message = Scarcity{flag&1 != 0, flag&2 != 0, flag&4 != 0}
	case typeOverload:
		var flag uint8
		isComplete = input.ReadUint8(&flag)
		message = Overload{flag&1 != 0}
	case typeBrokerAccess:
		message, isComplete = BrokerAccess{}, true
	case typeBrokerRequest:
		message, isComplete = readBrokerRequest(&input)
	case typeBrokerCancel:
		message, isComplete = readBrokerCancel(&input)
	case typeBrokerReply:
		message, isComplete = readBrokerReply(&input)
	case typeSpoolOffer:
		message, isComplete = readSpoolOffer(&input)
	case typeSpoolRequest:
		message, isComplete = readSpoolRequest(&input)
	default:
		return nil, fmt.Errorf("%w %d", ErrUnknownType, encoded[0])
	}
	if !isComplete {
		return nil, fmt.Errorf("control message of type %d is truncated at %d bytes", encoded[0], len(encoded))
	}
	return message, nil
}
