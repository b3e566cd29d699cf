package transport

import (
	"encoding/binary"
	"net"
	"slices"

	"golang.org/x/net/http2"
)

const (
	frameHeaderSize, windowUpdateSize = 9, 13
	// maxHeldSize holds a first header block and the window updates for a burst of responses.
	maxHeldSize = 2 << 10
)

// frameJoiner sends an HTTP/2 request in one TLS record. The client writes its header, its body and each window update
// apart, and a front's cost follows the packets. One goroutine at a time may write.
type frameJoiner struct {
	net.Conn
	held []byte
}

func (j *frameJoiner) Write(data []byte) (int, error) {
	if isFrame(data, http2.FramePing, 0) {
		return j.Conn.Write(data) // It can come between a header and its body, which stay in one record.
	}
	kept, canWait := data, isFrame(data, http2.FrameHeaders, http2.FlagHeadersEndHeaders) // Its body or a reset must follow.
	if connectionUpdate, isUpdate := findConnectionUpdate(data); isUpdate {
		kept, canWait = connectionUpdate, true
	}
	if j.held = append(j.held, kept...); canWait && len(j.held) <= maxHeldSize {
		return len(data), nil
	}
	joined := j.held
	j.held = nil
	if _, err := j.Conn.Write(joined); err != nil {
		return 0, err
	}
	return len(data), nil
}

func isFrame(data []byte, frameType http2.FrameType, flags http2.Flags) bool {
	return len(data) >= frameHeaderSize && binary.BigEndian.Uint32(data) == uint32(len(data)-frameHeaderSize)<<8|uint32(frameType) && data[4] == byte(flags)
}

// findConnectionUpdate reports whether data has only window updates, and returns that of the connection, if any. That can wait: the
// window has 1 GiB, and only a further request lets the peer use it. A stream needs no update, since its 4 MiB exceed every reply.
func findConnectionUpdate(data []byte) (update []byte, isUpdate bool) {
	for frame := range slices.Chunk(data, windowUpdateSize) {
		if len(frame) != windowUpdateSize || !isFrame(frame, http2.FrameWindowUpdate, 0) {
			return nil, false
		}
		if binary.BigEndian.Uint32(frame[5:]) == 0 {
			update = append(update, frame...)
		}
	}
	return update, true
}
