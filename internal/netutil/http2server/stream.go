package http2server

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

var errStreamClosed = errors.New("the HTTP/2 stream is closed")

// Stream is one request's way back.
type Stream struct {
	connection *connection
	id         uint32
	// canceler is used only by the reading goroutine.
	canceler Canceler

	// The connection's mutex guards the fields below.

	// partial is nil once the request is dispatched or the stream closed.
	partial *partialRequest
	// timer enforces Options.ReadTimeout on partial, and later Options.WriteTimeout once
	// the response has blocked.
	timer *time.Timer
	// isPeerSending means that the request was dispatched before its end.
	isHandlerRunning, isPeerSending, isClosed bool
	windowIncrease                            int64
	// unsent is the blocked part of the body; with isLastPart it ends the stream.
	unsent     []byte
	isLastPart bool
	// unblocked, if set, is closed when unsent has gone. If it is nil, unsent is a copy.
	unblocked chan struct{}
}

type partialRequest struct {
	Request
	// size is this request's share of connection.partialSize.
	size int
	// contentLength is the announced length of the body, or unknownLength.
	contentLength int
}

// responsePart is the next part of a response.
type responsePart struct {
	// status is 0 after the first part.
	status int
	fields []hpack.HeaderField
	body   []byte
	isLast bool
}

// Respond sends the whole response. It must be called exactly once, from any goroutine.
// It does not block, and does not keep fields or body.
func (s *Stream) Respond(status int, fields []hpack.HeaderField, body []byte) {
	c := s.connection
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if !s.queuePart(responsePart{status, fields, body, true}) {
		s.unsent, c.copiedSize = bytes.Clone(s.unsent), c.copiedSize+len(s.unsent)
	}
}

// sendPart returns once the part is in the connection's output, or the stream is closed.
func (s *Stream) sendPart(part responsePart) error {
	c := s.connection
	c.mutex.Lock()
	if !s.queuePart(part) {
		unblocked := make(chan struct{})
		s.unblocked = unblocked
		c.unlockAndFlush()
		<-unblocked
		c.mutex.Lock()
	}
	defer c.unlockAndFlush()
	if s.isClosed && !part.isLast {
		return errStreamClosed
	}
	return nil
}

// abort ends the response of a handler that cannot finish it.
func (s *Stream) abort() {
	s.connection.mutex.Lock()
	defer s.connection.unlockAndFlush()
	s.isHandlerRunning = false
	s.reset(http2.ErrCodeInternal)
}

// expireRequest and expireResponse are the two uses of timer.
func (s *Stream) expireRequest() {
	s.connection.mutex.Lock()
	defer s.connection.unlockAndFlush()
	if s.partial != nil {
		s.reset(http2.ErrCodeCancel)
	}
}

func (s *Stream) expireResponse() {
	s.connection.mutex.Lock()
	defer s.connection.unlockAndFlush()
	s.reset(http2.ErrCodeCancel)
}

// The methods below need the connection's mutex.

// queuePart reports whether nothing of part is left to send.
func (s *Stream) queuePart(part responsePart) (isDone bool) {
	c := s.connection
	if s.isHandlerRunning = !part.isLast; s.isClosed {
		s.close()
		return true
	}
	if part.status != 0 {
		c.headerBlock.Reset()
		_ = c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(part.status)})
		for _, field := range part.fields {
			_ = c.encoder.WriteField(field)
		}
		fragment := c.headerBlock.Next(maxFrameSize)
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: fragment, EndHeaders: c.headerBlock.Len() == 0})
		for c.headerBlock.Len() > 0 {
			fragment = c.headerBlock.Next(maxFrameSize)
			_ = c.framer.WriteContinuation(s.id, c.headerBlock.Len() == 0, fragment)
		}
	}
	s.unsent, s.isLastPart = part.body, part.isLast
	if s.writeData() {
		return true
	}
	c.blockedStreams = append(c.blockedStreams, s)
	if s.timer == nil {
		s.timer = time.AfterFunc(c.options.WriteTimeout, s.expireResponse)
	}
	return false
}

// writeData queues what the windows and the output's size allow, and reports whether that was all of unsent.
func (s *Stream) writeData() (isDone bool) {
	c := s.connection
	for len(s.unsent) > 0 || s.isLastPart {
		room := int64(c.options.MaxBufferedSize/outputShareDivisor - c.output.Len())
		size := max(min(int64(len(s.unsent)), maxFrameSize, room, c.sendWindow, c.initialStreamWindow+s.windowIncrease), 0)
		isEnd := s.isLastPart && size == int64(len(s.unsent))
		if size == 0 && !isEnd {
			return false
		}
		_ = c.framer.WriteData(s.id, isEnd, s.unsent[:size])
		s.unsent, s.windowIncrease, c.sendWindow = s.unsent[size:], s.windowIncrease-size, c.sendWindow-size
		if isEnd {
			if s.isPeerSending {
				_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeNo)
			}
			s.markClosed()
			break
		}
	}
	s.unsent = nil
	return true
}

// sendBody continues a blocked part, and reports whether it is no longer blocked.
func (s *Stream) sendBody() (isDone bool) {
	previousSize := len(s.unsent)
	isDone = s.writeData()
	if s.unblocked == nil {
		s.connection.copiedSize -= previousSize - len(s.unsent)
	} else if isDone {
		close(s.unblocked)
	}
	return isDone
}

func (s *Stream) stopReceiving() {
	if s.partial != nil {
		s.timer.Stop()
		s.connection.partialSize -= s.partial.size
		s.partial, s.timer = nil, nil
	}
}

func (s *Stream) reset(code http2.ErrCode) {
	if !s.isClosed {
		_ = s.connection.framer.WriteRSTStream(s.id, code)
	}
	s.close()
}

// close drops whatever is unsent. It is idempotent.
func (s *Stream) close() {
	c := s.connection
	if len(s.unsent) > 0 {
		c.blockedStreams = slices.DeleteFunc(c.blockedStreams, func(other *Stream) bool { return other == s })
		if s.unblocked == nil {
			c.copiedSize -= len(s.unsent)
		} else {
			close(s.unblocked)
		}
		s.unsent = nil
	}
	s.markClosed()
}

func (s *Stream) markClosed() {
	s.stopReceiving()
	if s.timer != nil {
		s.timer.Stop()
	}
	if s.isClosed = true; !s.isHandlerRunning {
		delete(s.connection.streams, s.id)
	}
}
