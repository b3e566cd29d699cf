package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	moduleHeaderSize = 8
	dataSectionID    = 11
	// segmentPrefix starts an active segment of memory 0 with i32.const, and opcodeEnd follows the offset.
	segmentPrefix = "\x00\x41"
	opcodeEnd     = "\x0b"
)

var errMalformedModule = errors.New("the module is truncated or has an unexpected encoding")

// mergeDataSegments returns module with one data segment that initializes memory to the same bytes. The linker
// starts a segment after each run of zeros, and their offsets compress far worse than the zeros (journal/browser-relay.md).
func mergeDataSegments(module []byte) ([]byte, error) {
	for rest := module[min(moduleHeaderSize, len(module)):]; len(rest) > 0; {
		section, following, isValid := cutVector(rest[1:])
		if !isValid {
			return nil, errMalformedModule
		}
		if rest[0] == dataSectionID {
			memory, err := buildMemoryImage(section)
			if err != nil {
				return nil, err
			}
			merged := appendVector([]byte("\x01"+segmentPrefix+"\x00"+opcodeEnd), memory)
			return slices.Concat(module[:len(module)-len(rest)], appendVector([]byte{dataSectionID}, merged), following), nil
		}
		rest = following
	}
	return nil, errors.New("the module has no data section")
}

// buildMemoryImage applies the segments of a data section, in order, to zeroed memory.
func buildMemoryImage(section []byte) (memory []byte, err error) {
	segmentCount, rest, isValid := cutInteger(section)
	if !isValid {
		return nil, errMalformedModule
	}
	for index := range segmentCount {
		afterPrefix, hasPrefix := bytes.CutPrefix(rest, []byte(segmentPrefix))
		// The offset is signed, but a positive one decodes the same way.
		offset, afterOffset, hasOffset := cutInteger(afterPrefix)
		afterEnd, hasEnd := bytes.CutPrefix(afterOffset, []byte(opcodeEnd))
		content, following, hasContent := cutVector(afterEnd)
		if slices.Contains([]bool{hasPrefix, hasOffset, hasEnd, hasContent}, false) {
			return nil, fmt.Errorf("data segment %d: %w", index, errMalformedModule)
		}
		memory = append(memory, make([]byte, max(0, offset+len(content)-len(memory)))...)
		copy(memory[offset:], content)
		rest = following
	}
	return memory, nil
}

// cutInteger decodes a LEB128 number below 2^26, which is ten times the size of the core.
func cutInteger(input []byte) (value int, rest []byte, isValid bool) {
	decoded, size := binary.Uvarint(input)
	if size <= 0 || decoded >= 1<<26 {
		return 0, nil, false
	}
	return int(decoded), input[size:], true
}

// cutVector decodes length-prefixed bytes.
func cutVector(input []byte) (content, rest []byte, isValid bool) {
	length, rest, isValid := cutInteger(input)
	if !isValid || length > len(rest) {
		return nil, nil, false
	}
	return rest[:length], rest[length:], true
}

func appendVector(output, content []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(content))), content...)
}
