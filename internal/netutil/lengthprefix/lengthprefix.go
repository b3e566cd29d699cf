// Package lengthprefix appends the fields that cryptobyte.String reads. A
// cryptobyte.Builder would allocate for each field, and these encoders run several
// times per match on the broker. Use a Builder for a field that may not fit.
package lengthprefix

import (
	"encoding/binary"
	"math"

	"golang.org/x/crypto/cryptobyte"
)

// EscapeLength, in place of a two-byte length, is followed by a zero byte and a three-byte length.
const EscapeLength = math.MaxUint16

// AppendShort appends field after a one-byte length. It must fit.
func AppendShort[T ~string | ~[]byte](output []byte, field T) []byte {
	return append(append(output, uint8(len(field))), field...)
}

// AppendLong appends field after a two-byte length, or after EscapeLength if it needs that. It must be under 16 MiB.
func AppendLong(output, field []byte) []byte {
	output = binary.BigEndian.AppendUint16(output, uint16(min(len(field), EscapeLength)))
	if len(field) >= EscapeLength {
		output = binary.BigEndian.AppendUint32(output, uint32(len(field)))
	}
	return append(output, field...)
}

// ReadLong is the inverse of AppendLong. field aliases input. Without the zero byte EscapeLength is a
// plain length, as in a stored list of exactly that size, whose first name is not empty.
func ReadLong(input *cryptobyte.String, field *[]byte) bool {
	var length uint16
	if !input.ReadUint16(&length) {
		return false
	}
	if rest := *input; length == EscapeLength && len(rest) > 0 && rest[0] == 0 {
		return input.Skip(1) && input.ReadUint24LengthPrefixed((*cryptobyte.String)(field))
	}
	return input.ReadBytes(field, int(length))
}
