package directory

import (
	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
)

// AddStrings appends each value with a one-byte length.
func AddStrings(builder *cryptobyte.Builder, values ...string) {
	for _, value := range values {
		builder.AddUint8LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes([]byte(value)) })
	}
}

// ReadStrings is the inverse of AddStrings.
func ReadStrings(input *cryptobyte.String, values ...*string) bool {
	for _, value := range values {
		var field cryptobyte.String
		if !input.ReadUint8LengthPrefixed(&field) {
			return false
		}
		*value = string(field)
	}
	return true
}

// AddList appends items as one field of lengthprefix.AppendLong.
func AddList[T any](builder *cryptobyte.Builder, items []T, addItem func(*cryptobyte.Builder, T)) {
	var list cryptobyte.Builder
	for _, item := range items {
		addItem(&list, item)
	}
	encoded, err := list.Bytes()
	if err != nil {
		builder.SetError(err)
	}
	builder.AddBytes(lengthprefix.AppendLong(nil, encoded))
}

// ReadList is the inverse of AddList. readItem must consume at least one byte.
func ReadList[T any](input *cryptobyte.String, items *[]T, readItem func(*cryptobyte.String, *T) bool) bool {
	var list cryptobyte.String
	if !lengthprefix.ReadLong(input, (*[]byte)(&list)) {
		return false
	}
	for !list.Empty() {
		var item T
		if !readItem(&list, &item) {
			return false
		}
		*items = append(*items, item)
	}
	return true
}

func addStringList(builder *cryptobyte.Builder, values []string) {
	AddList(builder, values, func(builder *cryptobyte.Builder, value string) { AddStrings(builder, value) })
}

func readStringList(input *cryptobyte.String, values *[]string) bool {
	return ReadList(input, values, func(input *cryptobyte.String, value *string) bool { return ReadStrings(input, value) })
}
