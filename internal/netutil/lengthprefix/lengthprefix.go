// Package lengthprefix appends the fields that cryptobyte.String reads. A
// cryptobyte.Builder would allocate for each field, and these encoders run several
// times per match on the broker. Use a Builder for a field that may not fit.
package lengthprefix

import "encoding/binary"

// AppendShort appends field after a one-byte length. It must fit.
func AppendShort[T ~string | ~[]byte](output []byte, field T) []byte {
	return append(append(output, uint8(len(field))), field...)
}

// AppendLong appends field after a two-byte length. It must fit.
func AppendLong(output, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(output, uint16(len(field))), field...)
}
