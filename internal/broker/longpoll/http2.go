package longpoll

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// RFC 9113 fixes these three initial values.
	initialWindowSize      = 65535
	maxFrameSize           = 16 << 10
	initialHeaderTableSize = 4096

	// maxStreams bounds the requests of one connection. One goroutine reads them,
	// so a limit below a node's polls also spreads a front over several cores.
	maxStreams = 16384
	// receiveWindowSize never stalls a front. Memory is bounded by maxPartialSize.
	receiveWindowSize = 16 << 20
	// maxPartialSize bounds the bodies that have begun and not ended.
	maxPartialSize = 1 << 20
	// maxUnsentSize bounds the frames and bodies that a peer has not read or has
	// given no window for: a response to every stream.
	maxUnsentSize = 32 << 20
	// frameBufferSize lets one read return a batch of requests.
	frameBufferSize = 32 << 10
)

var errLimitExceeded = errors.New("HTTP/2 peer exceeded a limit")

// http2Connection is one connection. One goroutine reads and handles requests;
// frames are queued in output, and a second goroutine writes them in batches.
type http2Connection struct {
	server *server
	conn   net.Conn
	peer   netip.Addr
	// wake has capacity 1 and tells the writer that output is not empty.
	wake chan struct{}

	// Only the reading goroutine uses these three.
	lastStreamID                    uint32
	unacknowledgedSize, partialSize int

	// mutex guards the fields below, and those that http2Stream marks.
	mutex   sync.Mutex
	streams map[uint32]*http2Stream
	// blockedStreams wait for send window, with blockedSize bytes in all.
	blockedStreams                  []*http2Stream
	blockedSize                     int
	sendWindow, initialStreamWindow int64
	output, headerBlock             bytes.Buffer
	framer                          *http2.Framer
	encoder                         *hpack.Encoder
}

// http2Stream is one request.
type http2Stream struct {
	connection  *http2Connection
	id          uint32
	client      netip.Addr
	isForwarded bool
	// Only the reading goroutine uses these three.
	isReceiving bool
	partialBody []byte
	canceler    Canceler

	// windowIncrease and unsent are guarded by the connection's mutex.
	windowIncrease int64
	unsent         []byte
}

// serveHTTP2 serves a connection whose first bytes are already in buffered.
func serveHTTP2(s *server, conn net.Conn, peer netip.Addr, buffered []byte) {
	input := bufio.NewReaderSize(io.MultiReader(bytes.NewReader(buffered), idleReader{conn}), frameBufferSize)
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(input, preface); err != nil || string(preface) != http2.ClientPreface {
		return
	}
	c := &http2Connection{
		server: s, conn: conn, peer: peer, wake: make(chan struct{}, 1),
		streams: map[uint32]*http2Stream{}, sendWindow: initialWindowSize, initialStreamWindow: initialWindowSize,
	}
	c.framer, c.encoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	done := make(chan struct{})
	defer close(done)
	go c.writeOutput(done)
	c.update(func() {
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams}, http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderSize})
		_ = c.framer.WriteWindowUpdate(0, receiveWindowSize)
	})

	reader := http2.NewFramer(nil, input)
	reader.SetMaxReadFrameSize(maxFrameSize)
	reader.SetReuseFrames()
	reader.MaxHeaderListSize, reader.ReadMetaHeaders = maxHeaderSize, hpack.NewDecoder(initialHeaderTableSize, nil)
	for {
		frame, err := reader.ReadFrame()
		if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			c.resetStream(streamError.StreamID, streamError.Code)
		} else if err != nil || c.handleFrame(frame) != nil {
			break
		}
	}
	c.mutex.Lock()
	abandoned := c.streams
	c.streams = nil
	c.mutex.Unlock()
	for _, stream := range abandoned {
		stream.cancel()
	}
}

// idleReader fails a read that takes longer than idleTimeout.
type idleReader struct{ conn net.Conn }

func (r idleReader) Read(buffer []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return 0, err
	}
	return r.conn.Read(buffer)
}

// update runs change under the mutex and has the frames that it wrote sent.
// Writing a valid frame to a bytes.Buffer cannot fail.
func (c *http2Connection) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	if c.output.Len()+c.blockedSize > maxUnsentSize {
		_ = c.conn.Close()
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *http2Connection) writeOutput(done <-chan struct{}) {
	defer c.conn.Close()
	var batch bytes.Buffer
	for {
		select {
		case <-c.wake:
		case <-done:
			return
		}
		c.mutex.Lock()
		batch, c.output = c.output, batch
		c.mutex.Unlock()
		if c.conn.SetWriteDeadline(time.Now().Add(writeTimeout)) != nil {
			return
		}
		if _, err := batch.WriteTo(c.conn); err != nil {
			return
		}
	}
}

func (c *http2Connection) handleFrame(frame http2.Frame) (err error) {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		if c.unacknowledgedSize += int(frame.Length); c.unacknowledgedSize > receiveWindowSize/2 {
			c.update(func() { _ = c.framer.WriteWindowUpdate(0, uint32(c.unacknowledgedSize)) })
			c.unacknowledgedSize = 0
		}
		return c.receiveBody(c.findStream(frame.StreamID), frame.Data(), frame.StreamEnded())
	case *http2.RSTStreamFrame:
		c.removeStream(frame.StreamID)
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.update(func() { _ = c.framer.WritePing(true, frame.Data) })
		}
	case *http2.WindowUpdateFrame:
		c.update(func() {
			if frame.StreamID == 0 {
				c.sendWindow = min(c.sendWindow+int64(frame.Increment), math.MaxInt32)
			} else if stream := c.streams[frame.StreamID]; stream != nil {
				stream.windowIncrease = min(stream.windowIncrease+int64(frame.Increment), math.MaxInt32)
			}
			c.resumeBlockedStreams()
		})
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			c.update(func() {
				err = frame.ForeachSetting(c.applySetting)
				_ = c.framer.WriteSettingsAck()
				c.resumeBlockedStreams()
			})
		}
	}
	return err
}

func (c *http2Connection) applySetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingInitialWindowSize:
		c.initialStreamWindow = int64(setting.Val)
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(setting.Val)
	}
	return setting.Valid()
}

func (c *http2Connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	if frame.StreamID <= c.lastStreamID {
		return c.receiveBody(c.findStream(frame.StreamID), nil, frame.StreamEnded()) // Trailers.
	}
	c.lastStreamID = frame.StreamID
	forwardedFor := make([]string, 0, 2)
	for _, field := range frame.RegularFields() {
		if field.Name == "x-forwarded-for" {
			forwardedFor = append(forwardedFor, field.Value)
		}
	}
	stream := &http2Stream{connection: c, id: frame.StreamID, client: c.server.TrustedProxies.ResolveClientAddress(c.peer, forwardedFor), isForwarded: len(forwardedFor) > 0}
	c.mutex.Lock()
	c.streams[stream.id] = stream
	streamCount := len(c.streams)
	c.mutex.Unlock()
	switch {
	case streamCount > maxStreams || frame.Truncated:
		c.resetStream(stream.id, http2.ErrCodeRefusedStream)
	case !c.server.isServed(frame.PseudoValue("method"), frame.PseudoValue("path")):
		stream.Respond(http.StatusNotFound, []byte(notFoundText))
	default:
		stream.isReceiving = true
		return c.receiveBody(stream, nil, frame.StreamEnded())
	}
	return nil
}

// receiveBody ignores data for a stream that is closed or already answered.
func (c *http2Connection) receiveBody(stream *http2Stream, data []byte, isEnd bool) error {
	if stream == nil || !stream.isReceiving {
		return nil
	}
	isTooLarge := len(stream.partialBody)+len(data) > c.server.MaxBodySize
	if !isEnd && !isTooLarge {
		stream.partialBody = append(stream.partialBody, data...)
		if c.partialSize += len(data); c.partialSize > maxPartialSize {
			return errLimitExceeded
		}
		return nil
	}
	if stream.partialBody != nil {
		data = append(stream.partialBody, data...)
	}
	stream.stopReceiving()
	if isTooLarge {
		stream.Respond(http.StatusRequestEntityTooLarge, []byte(tooLargeText))
	} else {
		stream.canceler = c.server.Handler.Handle(Request{Body: data, Peer: c.peer, Client: stream.client, IsForwarded: stream.isForwarded}, stream)
	}
	return nil
}

func (c *http2Connection) findStream(id uint32) *http2Stream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.streams[id]
}

func (c *http2Connection) resetStream(id uint32, code http2.ErrCode) {
	c.update(func() { _ = c.framer.WriteRSTStream(id, code) })
	c.removeStream(id)
}

func (c *http2Connection) removeStream(id uint32) {
	c.mutex.Lock()
	stream := c.streams[id]
	delete(c.streams, id)
	c.mutex.Unlock()
	if stream != nil {
		stream.cancel()
	}
}

func (c *http2Connection) resumeBlockedStreams() {
	c.blockedStreams = slices.DeleteFunc(c.blockedStreams, (*http2Stream).sendBody)
}

func (s *http2Stream) stopReceiving() {
	s.connection.partialSize -= len(s.partialBody)
	s.isReceiving, s.partialBody = false, nil
}

func (s *http2Stream) cancel() {
	s.stopReceiving()
	if s.canceler != nil {
		s.canceler.Cancel()
	}
}

// CanHold implements Responder. A stream needs no descriptor of its own.
func (s *http2Stream) CanHold() bool { return true }

// Respond implements Responder.
func (s *http2Stream) Respond(status int, body []byte) {
	c := s.connection
	c.update(func() {
		if c.streams[s.id] != s {
			return
		}
		c.headerBlock.Reset()
		_ = c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
		_ = c.encoder.WriteField(hpack.HeaderField{Name: "cache-control", Value: "no-store"})
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true})
		s.unsent, c.blockedSize = body, c.blockedSize+len(body)
		if !s.sendBody() {
			s.unsent, c.blockedStreams = bytes.Clone(s.unsent), append(c.blockedStreams, s)
		}
	})
}

// sendBody sends what the windows allow, and reports whether the stream is finished.
func (s *http2Stream) sendBody() (isFinished bool) {
	c := s.connection
	for c.streams[s.id] == s {
		size := max(min(int64(len(s.unsent)), maxFrameSize, c.sendWindow, c.initialStreamWindow+s.windowIncrease), 0)
		isLast := size == int64(len(s.unsent))
		if size == 0 && !isLast {
			return false
		}
		_ = c.framer.WriteData(s.id, isLast, s.unsent[:size])
		s.unsent, s.windowIncrease, c.sendWindow, c.blockedSize = s.unsent[size:], s.windowIncrease-size, c.sendWindow-size, c.blockedSize-int(size)
		if isLast {
			delete(c.streams, s.id)
		}
	}
	s.unsent, c.blockedSize = nil, c.blockedSize-len(s.unsent)
	return true
}
