package control

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// maxDirectoryPartSize is a control message's 64 KiB, less the type, the length and DirectoryPart's flags.
const maxDirectoryPartSize = 64<<10 - 4

// Directory gives the client a signed directory newer than the one in its Hello.
type Directory struct{ Signed []byte }

// DirectoryPart is one of the consecutive pieces of a Directory that exceeds a message.
type DirectoryPart struct {
	Bytes           []byte
	IsFirst, IsLast bool
}

func (m Directory) addTo(builder *cryptobyte.Builder) {
	builder.AddUint8(typeDirectory)
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(m.Signed) })
}

func (m DirectoryPart) addTo(builder *cryptobyte.Builder) {
	builder.AddBytes([]byte{typeDirectoryPart, packFlags(m.IsFirst, m.IsLast)})
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(m.Bytes) })
}

func readDirectoryPart(input *cryptobyte.String) (m DirectoryPart, isComplete bool) {
	var flags uint8
	isComplete = input.ReadUint8(&flags) && input.ReadUint16LengthPrefixed((*cryptobyte.String)(&m.Bytes))
	m.IsFirst, m.IsLast = flags&1 != 0, flags&2 != 0
	return m, isComplete
}

// SplitDirectory returns the messages that carry signed, in order.
func SplitDirectory(signed []byte) (messages []Message) {
	if len(signed) <= maxDirectoryPartSize {
		return []Message{Directory{signed}}
	}
	parts := slices.Collect(slices.Chunk(signed, maxDirectoryPartSize))
	for index, part := range parts {
		messages = append(messages, DirectoryPart{part, index == 0, index == len(parts)-1})
	}
	return messages
}

// DirectoryAssembler reverses SplitDirectory. The zero value is ready.
type DirectoryAssembler struct{ received []byte }

// AddMessage returns a Directory in place of its last part, and any other message unchanged. It keeps
// at most directory.MaxSignedSize bytes, so a longer directory fails its signature check.
func (a *DirectoryAssembler) AddMessage(message Message) Message {
	part, isPart := message.(DirectoryPart)
	if !isPart {
		return message
	}
	if part.IsFirst {
		a.received = nil
	}
	a.received = append(a.received, part.Bytes[:min(len(part.Bytes), directory.MaxSignedSize-len(a.received))]...)
	if part.IsLast {
		message, a.received = Directory{a.received}, nil
	}
	return message
}
