package lookup

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	// These are the sizes of a message's header, and of the fields after the name of a question and of a record.
	headerSize, questionFieldsSize, recordFieldsSize = 12, 4, 10
	maxLabelLength                                   = 63

	typeDNAME dnsmessage.Type = 39
)

// DotSubstitute is the byte that stands for a dot inside a label, which package dnsmessage refuses.
// The zero value substitutes nothing.
type DotSubstitute byte

// isValid excludes letters, because name servers ignore their case.
func (s DotSubstitute) isValid() bool {
	const lowerCaseBit = 0x20
	return s != 0 && s != '.' && (s|lowerCaseBit < 'a' || s|lowerCaseBit > 'z')
}

// UnpackQuery is dnsmessage.Message.Unpack for a message with one question, whose labels may contain dots.
// If they do, the names in message have substitute instead, which is a byte that the question's name lacks.
func UnpackQuery(encoded []byte) (message dnsmessage.Message, substitute DotSubstitute, _ error) {
	var characters []byte
	visitLabels(encoded, headerSize, func(label []byte) { characters = append(characters, label...) })
	if bytes.IndexByte(characters, '.') >= 0 {
		// substitute wraps to 0 if the name contains every candidate.
		for substitute = 1; substitute != 0 && (!substitute.isValid() || bytes.IndexByte(characters, byte(substitute)) >= 0); {
			substitute++
		}
	}
	if message.Unpack(substitute.SwapDots(encoded)) != nil || len(message.Questions) != 1 {
		return dnsmessage.Message{}, 0, ErrMalformed
	}
	return message, substitute, nil
}

// SwapDots returns message with s and the dot exchanged in the labels of its questions, of its records' owners, and of
// the data of NS, CNAME, DNAME, PTR, MX, SRV and SOA records. A second call undoes it. message is not modified.
func (s DotSubstitute) SwapDots(message []byte) []byte {
	if s == 0 || len(message) < headerSize {
		return message
	}
	message = bytes.Clone(message)
	swapLabel := func(label []byte) {
		for index, character := range label {
			switch character {
			case '.':
				label[index] = byte(s)
			case byte(s):
				label[index] = '.'
			}
		}
	}
	offset := headerSize
	for questionCount := binary.BigEndian.Uint16(message[4:]); questionCount > 0 && offset < len(message); questionCount-- {
		offset = visitLabels(message, offset, swapLabel) + questionFieldsSize
	}
	for {
		offset = visitLabels(message, offset, swapLabel) + recordFieldsSize
		if offset > len(message) {
			return message
		}
		fields := message[offset-recordFieldsSize : offset]
		data := message[offset:min(offset+int(binary.BigEndian.Uint16(fields[8:])), len(message))]
		switch dnsmessage.Type(binary.BigEndian.Uint16(fields)) {
		case dnsmessage.TypeNS, dnsmessage.TypeCNAME, typeDNAME, dnsmessage.TypePTR:
			visitLabels(data, 0, swapLabel)
		case dnsmessage.TypeMX:
			visitLabels(data, 2, swapLabel) // The name follows a preference.
		case dnsmessage.TypeSRV:
			visitLabels(data, 6, swapLabel) // The name follows a priority, a weight and a port.
		case dnsmessage.TypeSOA:
			visitLabels(data, visitLabels(data, 0, swapLabel), swapLabel)
		default:
		}
		offset += len(data)
	}
}

// visitLabels calls visit for each label of the name at offset, up to a compression pointer.
// It returns the offset after the name, which exceeds len(data) if the name is cut off.
func visitLabels(data []byte, offset int, visit func(label []byte)) (endOffset int) {
	for offset < len(data) && data[offset] != 0 {
		length := int(data[offset])
		if length > maxLabelLength {
			return offset + 2
		}
		visit(data[offset+1 : min(offset+1+length, len(data))])
		offset += 1 + length
	}
	return offset + 1
}
