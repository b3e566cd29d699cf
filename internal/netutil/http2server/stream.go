package http2server

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// ErrStreamClosed means that the peer has gone, has reset the stream, or has not accepted the response in time.
var ErrStreamClosed = errors.New("the HTTP/2 stream is closed")

// Header is the start of a response.
type Header struct {
	Status int
	Fields []hpack.HeaderField
}

// Stream is one request's way back.
type Stream struct {
	connection *Connection
	id         uint32
	// canceler is used only by the connection's reader.
	canceler Canceler

	// The connection's mutex guards the fields below.

	// partial is nil once the request is dispatched or the stream closed.
	partial *partialRequest
	// timer enforces Options.ReadTimeout on partial, and later Options.WriteTimeout once
	// the response has blocked.
	timer *time.Timer
	// isPeerSending means that the request was dispatched before its end.
	isHandlerRunning, isPeerSending bool
	// isReset means that the stream was closed before the end of its response.
	isClosed, isReset bool
	windowIncrease    int64
	// unsent is the blocked part of the body. Either it counts in heldSize, or Write waits for sent to be closed.
	unsent   []byte
	heldSize *int
	sent     chan struct{}
}

type partialRequest struct {
	Request
	// size is this request's share of connection.partialSize.
	size int
	// contentLength is the announced length of the body, or unknownLength.
	contentLength int
}

// Respond sends the whole response. It may be called from any goroutine, does not block, and does not
// keep fields or body. Each stream needs exactly one call of Respond, Finish or Reset, or of Write with isEnd.
func (s *Stream) Respond(status int, fields []hpack.HeaderField, body []byte) {
	c := s.connection
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if !s.queueResponse(&Header{status, fields}, body, true) {
		s.unsent, s.heldSize = bytes.Clone(s.unsent), &c.copiedSize
		c.copiedSize += len(s.unsent)
	}
}

// Finish is Respond that keeps body. Only Options.ChargeMemory then bounds the responses that wait for the peer.
func (s *Stream) Finish(header *Header, body []byte) {
	c := s.connection
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if !s.queueResponse(header, body, true) {
		s.heldSize = &c.keptSize
		c.keptSize += len(s.unsent)
	}
}

// Write sends a part of the response, and blocks until flow control has let all of data pass.
// Only the first call has a header. Options.WriteTimeout counts from the first call that blocks.
func (s *Stream) Write(header *Header, data []byte, isEnd bool) error {
	c := s.connection
	c.mutex.Lock()
	if !s.queueResponse(header, data, isEnd) {
		sent := make(chan struct{})
		s.sent = sent
		c.unlockAndFlush()
		<-sent
		c.mutex.Lock()
	}
	defer c.unlockAndFlush()
	if s.isReset {
		return ErrStreamClosed
	}
	return nil
}

// Reset ends a response that cannot be completed.
func (s *Stream) Reset() {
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

// queueResponse reports whether nothing is left to send. header may be nil.
func (s *Stream) queueResponse(header *Header, data []byte, isEnd bool) (isDone bool) {
	c := s.connection
	s.isHandlerRunning = !isEnd
	if s.isClosed {
		s.close()
		return true
	}
	if header != nil {
		c.queueHeader(s.id, header)
	}
	s.unsent = data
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
	for {
		room := int64(c.options.MaxBufferedSize/outputShareDivisor - c.getOutputSize())
		size := max(min(int64(len(s.unsent)), maxFrameSize, room, c.sendWindow, c.initialStreamWindow+s.windowIncrease), 0)
		isEnd := size == int64(len(s.unsent)) && !s.isHandlerRunning
		if size == 0 && !isEnd {
			return len(s.unsent) == 0
		}
		var flags http2.Flags
		if isEnd {
			flags = http2.FlagDataEndStream
		}
		c.queueFrame(http2.FrameData, flags, s.id, s.unsent[:size])
		s.unsent, s.windowIncrease, c.sendWindow = s.unsent[size:], s.windowIncrease-size, c.sendWindow-size
		if isEnd {
			break
		}
	}
	if s.isPeerSending {
		c.queueReset(s.id, http2.ErrCodeNo)
	}
	s.markClosed()
	return true
}

// sendBody continues a blocked part, and reports whether it is no longer blocked.
func (s *Stream) sendBody() (isDone bool) {
	previousSize := len(s.unsent)
	isDone = s.writeData()
	s.releaseUnsent(previousSize-len(s.unsent), isDone)
	return isDone
}

// releaseUnsent follows the sending or the dropping of byteCount blocked bytes.
func (s *Stream) releaseUnsent(byteCount int, isDone bool) {
	if s.sent == nil {
		*s.heldSize -= byteCount
	} else if isDone {
		close(s.sent)
		s.sent = nil
	}
}

func (s *Stream) stopReceiving() {
	if s.partial != nil {
		s.timer.Stop()
		s.connection.partialCount--
		s.connection.partialSize -= s.partial.size
		s.partial, s.timer = nil, nil
	}
}

func (s *Stream) reset(code http2.ErrCode) {
	if !s.isClosed {
		s.connection.queueReset(s.id, code)
	}
	s.close()
}

// close drops whatever is unsent. It is idempotent.
func (s *Stream) close() {
	c := s.connection
	if len(s.unsent) > 0 {
		c.blockedStreams = slices.DeleteFunc(c.blockedStreams, func(other *Stream) bool { return other == s })
		s.releaseUnsent(len(s.unsent), true)
		s.unsent = nil
	}
	s.isReset = s.isReset || !s.isClosed
	s.markClosed()
}

func (s *Stream) markClosed() {
	s.stopReceiving()
	if s.timer != nil {
		s.timer.Stop()
	}
	s.isClosed = true
	if !s.isHandlerRunning {
		delete(s.connection.streams, s.id)
	}
}
