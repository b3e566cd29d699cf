// Package channelheader encodes what a bridge process says of a channel that it forwards to another.
package channelheader

import (
	"encoding/binary"
	"fmt"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// Header is what an ingress node tells the owner of a channel.
type Header struct {
	// Match is the content of the token that the ingress node has verified.
	Match token.Match
	// Channel is the channel's number on the client's carrier.
	Channel uint8
	// IsStandby means that the channel comes from a front. Match then has only a random ID.
	IsStandby bool
}

// encodedHeader is a Header in wire order. A new field goes at its end, where earlier
// releases ignore it, and is zero if they sent the header.
type encodedHeader struct {
	MatchID         signaling.MatchID
	RelayClass      nat.Class
	IsSpare         bool
	RelayFamilies   nat.Families
	IsMovable       bool
	Channel         uint8
	IsPaced         bool
	Source          token.SourceTag
	IsStandby       bool
	RelayAcceptsTCP bool
	IsTCP           bool
}

// minHeaderSize is the size of an encodedHeader up to its Channel.
const minHeaderSize = 21

// Marshal returns the payload of the frame that opens the channel.
func (h Header) Marshal() []byte {
	match := h.Match
	// Append fails only for a type without a fixed size.
	encoded, _ := binary.Append(nil, binary.BigEndian, encodedHeader{
		match.ID, match.RelayClass, match.IsSpare, match.RelayFamilies, match.IsMovable, h.Channel, match.IsPaced, match.Source, h.IsStandby, match.RelayAcceptsTCP, match.IsTCP,
	})
	return encoded
}

// Parse decodes the result of Marshal.
func Parse(payload []byte) (Header, error) {
	if len(payload) < minHeaderSize {
		return Header{}, fmt.Errorf("channel header of %d bytes, expected at least %d", len(payload), minHeaderSize)
	}
	var fields encodedHeader
	padded := make([]byte, binary.Size(fields))
	copy(padded, payload)
	_, err := binary.Decode(padded, binary.BigEndian, &fields)
	return Header{Channel: fields.Channel, IsStandby: fields.IsStandby, Match: token.Match{
		ID: fields.MatchID, RelayClass: fields.RelayClass, IsSpare: fields.IsSpare, RelayFamilies: fields.RelayFamilies, IsMovable: fields.IsMovable, IsPaced: fields.IsPaced,
		Source: fields.Source, RelayAcceptsTCP: fields.RelayAcceptsTCP, IsTCP: fields.IsTCP,
	}}, err
}
