package session

import "encoding/binary"

// frameType is the first byte of a frame. Fields are unsigned LEB128 integers.
type frameType uint8

const (
	// frameHello (flags, length), then length bytes of padding. It is the first
	// frame in each direction of a path, and is acknowledged at once.
	frameHello frameType = 1
	// framePing has no fields, and is acknowledged at once.
	framePing frameType = 2
	// frameAck (position) acknowledges the first position bytes of this path.
	frameAck frameType = 3
	// frameStreamAck (stream, offset) acknowledges a stream's prefix, whichever
	// paths carried it.
	frameStreamAck frameType = 4
	// frameWindow (stream, limit, epoch) lets the peer send up to offset limit.
	frameWindow frameType = 5
	// frameRelease (stream, limit, epoch) returns the credit above limit and
	// starts a new epoch, which voids window updates still in transit.
	frameRelease frameType = 6
	// frameReset (stream, code) aborts both directions of a stream.
	frameReset frameType = 7
	// frameRetire has no fields. It asks the peer to stop using this path.
	frameRetire frameType = 8
	// frameClose has no fields. It ends the session.
	frameClose frameType = 9
	// frameData (flags, stream, offset, length), then length bytes of payload.
	frameData frameType = 10
)

// Flags of frameHello and frameData. Unknown flags are ignored.
const (
	flagMetered = 1 << 0 // hello: do not duplicate interactive frames

	flagFIN         = 1 << 0 // data: the stream ends after this payload
	flagBulk        = 1 << 1 // data: the sender has more data than its paths take
	flagInteractive = 1 << 2 // data: the sender has an interactive stream
)

// maxHeaderSize is the type and four fields.
const maxHeaderSize = 1 + 4*binary.MaxVarintLen64

// frame is a frame without its payload.
type frame struct {
	kind     frameType
	flags    uint64
	streamID uint64
	// offset is also the position of frameAck and the limit of frameWindow and
	// frameRelease.
	offset uint64
	// length is the size of the payload.
	length uint64
	// value is the epoch of frameWindow and frameRelease, or the code of frameReset.
	value uint64
}

// getFields returns the fields of f in wire order, and their count. The count
// is -1 for an unknown type.
func (f *frame) getFields() (fields [4]*uint64, count int) {
	switch f.kind {
	case framePing, frameRetire, frameClose:
		return fields, 0
	case frameAck:
		return [4]*uint64{&f.offset}, 1
	case frameHello:
		return [4]*uint64{&f.flags, &f.length}, 2
	case frameStreamAck:
		return [4]*uint64{&f.streamID, &f.offset}, 2
	case frameReset:
		return [4]*uint64{&f.streamID, &f.value}, 2
	case frameWindow, frameRelease:
		return [4]*uint64{&f.streamID, &f.offset, &f.value}, 3
	case frameData:
		return [4]*uint64{&f.flags, &f.streamID, &f.offset, &f.length}, 4
	}
	return fields, -1
}

func (f *frame) hasFIN() bool { return f.kind == frameData && f.flags&flagFIN != 0 }

// appendHeader appends the encoding of f, without its payload, to output.
func (f *frame) appendHeader(output []byte) []byte {
	output = append(output, byte(f.kind))
	fields, count := f.getFields()
	for _, field := range fields[:count] {
		output = binary.AppendUvarint(output, *field)
	}
	return output
}

// parseHeader decodes a header from the start of the non-empty input. It
// returns the header's size, or zero if input holds only a part of it.
func (f *frame) parseHeader(input []byte) (int, error) {
	*f = frame{kind: frameType(input[0])}
	fields, count := f.getFields()
	if count < 0 {
		return 0, newProtocolError("unknown frame type %d", f.kind)
	}
	size := 1
	for index, field := range fields[:count] {
		value, fieldSize := binary.Uvarint(input[size:])
		if fieldSize == 0 && len(input)-size < binary.MaxVarintLen64 {
			return 0, nil
		}
		if fieldSize <= 0 || value > maxFieldValue {
			return 0, newProtocolError("field %d of frame type %d exceeds 62 bits", index, f.kind)
		}
		*field = value
		size += fieldSize
	}
	if f.length > maxFrameSize {
		return 0, newProtocolError("payload length %d exceeds %d", f.length, maxFrameSize)
	}
	return size, nil
}

// frameParser splits a path's bytes into frames. It buffers only a partial
// header: a payload is returned in pieces as it arrives.
type frameParser struct {
	header     [maxHeaderSize]byte
	headerSize int
	// current describes the rest of the frame in progress, if its length is not zero.
	current frame
}

// framePiece is a frame, or a part of its payload with offset and length adjusted.
type framePiece struct {
	frame
	payload []byte
	isLast  bool
}

// parseNext consumes a prefix of the non-empty input and returns the rest. The
// piece has kind zero if that prefix was an incomplete header.
func (p *frameParser) parseNext(input []byte) (piece framePiece, rest []byte, err error) {
	if p.current.length == 0 {
		copiedSize := copy(p.header[p.headerSize:], input)
		size, err := p.current.parseHeader(p.header[:p.headerSize+copiedSize])
		if size == 0 {
			p.current = frame{}
			p.headerSize += copiedSize
			return framePiece{}, nil, err
		}
		input = input[size-p.headerSize:]
		p.headerSize = 0
	}
	piece.frame = p.current
	piece.length = min(p.current.length, uint64(len(input)))
	piece.payload = input[:piece.length]
	p.current.offset += piece.length
	p.current.length -= piece.length
	piece.isLast = p.current.length == 0
	if !piece.isLast && piece.kind == frameData {
		piece.flags &^= flagFIN
	}
	return piece, input[piece.length:], nil
}
