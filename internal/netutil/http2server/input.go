package http2server

import (
	"bytes"
	"encoding/binary"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const frameHeaderSize = 9

// inputState belongs to the connection's reader.
type inputState struct {
	// expectedPreface is what has yet to arrive of the client's preface.
	expectedPreface string
	// incomplete is the start of a frame or of a header block, and nil between them.
	incomplete []byte
	// timer enforces Options.ReadTimeout on the preface and on incomplete.
	timer   *time.Timer
	decoder *hpack.Decoder
}

// frameParser keeps no state between whole frames and header blocks, so connections share it and its buffer.
type frameParser struct {
	reader bytes.Reader
	framer *http2.Framer
}

var parserPool = sync.Pool{New: func() any {
	parser := &frameParser{}
	parser.framer = http2.NewFramer(nil, &parser.reader)
	parser.framer.SetReuseFrames()
	return parser
}}

// receive handles the next bytes from the peer, and does not keep data.
func (c *Connection) receive(data []byte) {
	input := &c.input
	prefaceSize := min(len(data), len(input.expectedPreface))
	remainder, isPreface := strings.CutPrefix(input.expectedPreface, string(data[:prefaceSize]))
	if !isPreface {
		c.Abort()
		return
	}
	input.expectedPreface, data = remainder, data[prefaceSize:]
	if input.incomplete != nil {
		data = append(input.incomplete, data...)
	}
	rest := c.handleFrames(data)
	hasProgressed := len(rest) < len(data) || prefaceSize > 0 && remainder == ""
	switch {
	case len(rest) == 0:
		input.incomplete = nil
	case hasProgressed || input.incomplete == nil:
		input.incomplete = bytes.Clone(rest)
	default:
		input.incomplete = rest
	}
	if hasProgressed {
		c.stopInputTimer()
	}
	if input.incomplete != nil && input.timer == nil {
		c.startInputTimer()
	}
	if cap(input.incomplete) != c.inputSize { // Only the reader changes inputSize.
		c.mutex.Lock()
		c.inputSize = cap(input.incomplete)
		c.unlockAndFlush()
	}
}

func (c *Connection) startInputTimer() {
	c.input.timer = time.AfterFunc(c.options.ReadTimeout, func() { c.fail(http2.ErrCodeNo) })
}

func (c *Connection) stopInputTimer() {
	if c.input.timer != nil {
		c.input.timer.Stop()
		c.input.timer = nil
	}
}

// handleFrames returns the end of data that is not a whole frame or header block.
func (c *Connection) handleFrames(data []byte) (rest []byte) {
	for {
		size, err := measureUnit(data, c.options.MaxHeaderSize+maxFrameSize)
		if err != nil {
			c.handleError(err)
			return nil
		} else if size == 0 {
			return data
		}
		if err := c.handleUnit(data[:size]); err != nil {
			c.handleError(err)
		}
		data = data[size:]
	}
}

// measureUnit returns the size of the first frame, with its CONTINUATION frames if it starts
// a header block of up to maxBlockSize bytes. The size is 0 if data lacks some of that.
func measureUnit(data []byte, maxBlockSize int) (size int, _ error) {
	for len(data) >= size+frameHeaderSize {
		length, frameType, flags := int(binary.BigEndian.Uint32(data[size:])>>8), http2.FrameType(data[size+3]), http2.Flags(data[size+4])
		expectedType := http2.FrameContinuation
		if size == 0 {
			expectedType = http2.FrameHeaders
		}
		switch size += frameHeaderSize + length; {
		case length > maxFrameSize:
			return 0, http2.ConnectionError(http2.ErrCodeFrameSize)
		case size > maxBlockSize+frameHeaderSize:
			return 0, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		case size > len(data):
			return 0, nil
		case frameType != expectedType || flags.Has(http2.FlagHeadersEndHeaders):
			return size, nil
		}
	}
	return 0, nil
}

// handleUnit takes what measureUnit has measured.
func (c *Connection) handleUnit(unit []byte) error {
	parser := parserPool.Get().(*frameParser)
	parser.reader.Reset(unit)
	parser.framer.MaxHeaderListSize, parser.framer.ReadMetaHeaders = uint32(c.options.MaxHeaderSize), c.input.decoder
	frame, err := parser.framer.ReadFrame()
	if err != nil {
		// The parser may be inside a header block, so it is not reused.
		if parser.reader.Len() > 0 {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		return err
	}
	defer parserPool.Put(parser)
	return c.handleFrame(frame)
}
