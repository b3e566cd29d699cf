// Package http2server serves HTTP/2 connections that hold small requests for long: thousands on
// each of a broker's, and one or two on each of a front's.
//
// net/http keeps two goroutines for each connection and passes every frame between them. Here input
// is handled where it is read (input.go), on one goroutine or on an event loop (serve.go), and
// frames are queued in a buffer (output.go). A request is dispatched once its whole body has
// arrived, so the package cannot serve uploads or tunnels.
package http2server

import (
	"cmp"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
)

const (
	// RFC 9113 fixes these three initial values.
	initialWindowSize      = 65535
	maxFrameSize           = 16 << 10
	initialHeaderTableSize = 4096

	// streamWindowSize is that of net/http. No stream's window is ever replenished.
	streamWindowSize = 1 << 20
	// outputShareDivisor of Options.MaxBufferedSize may hold DATA frames, so that a large
	// response leaves room for the headers and control frames of other streams.
	outputShareDivisor = 8
	// lingerTimeout lets a peer read the last frames; closing sooner could reset them.
	lingerTimeout = time.Second
	// streamCost is the memory of a Stream, and chargeUnit keeps small changes from Options.ChargeMemory.
	streamCost = 1 << 10
	chargeUnit = 16 << 10
)

// Options has no optional field but OnBusyChange.
type Options struct {
	// MaxStreams bounds the requests of a connection. A stream that the peer resets counts
	// until its handler has responded, so resets cannot multiply the work.
	MaxStreams int
	// MaxHeaderSize bounds a request's decoded header, and MaxBodySize, which must be
	// below 65535, its body.
	MaxHeaderSize, MaxBodySize int
	// MaxBufferedSize bounds a connection's incomplete requests, beyond which one is
	// refused, and also its unsent output, beyond which it is closed.
	MaxBufferedSize int
	// ReceiveWindowSize is the connection's flow-control window. MaxBufferedSize bounds the memory.
	ReceiveWindowSize int
	// ReadTimeout bounds the arrival of one request, and WriteTimeout the sending of one response.
	ReadTimeout, WriteTimeout time.Duration
	// IdleTimeout ends a connection of Serve on which nothing arrives, unless it is 0.
	IdleTimeout time.Duration
	// ChargeMemory gets each change in the bytes that streams and output hold. No lock is held.
	ChargeMemory func(byteCount int64)
	// OnBusyChange is called when the first request is complete, and when the last has had its response. It must not call the Connection.
	OnBusyChange func(isBusy bool)
}

// Handler is called by the connection's reader, and must not block. It may return nil.
type Handler func(request Request, stream *Stream) Canceler

// Canceler is told when the peer has abandoned a request. Respond must still be called.
type Canceler interface{ Cancel() }

// Request is a complete request.
type Request struct {
	// Fields includes the pseudo-header fields. The handler may keep it.
	Fields []hpack.HeaderField
	// Body is valid only during the Handler's call. One that exceeds Options.MaxBodySize
	// is cut one byte after that.
	Body []byte
}

// GetField returns the first value of a lower-case field name, or "".
func (r Request) GetField(name string) string {
	for _, field := range r.Fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// phase is the stage of a connection's life. It only increases.
type phase uint8

const (
	phaseOpen phase = iota
	// phaseDraining follows a GOAWAY without an error. The streams that exist may finish.
	phaseDraining
	// phaseLingering discards input for lingerTimeout.
	phaseLingering
	// phaseAborted sends nothing more.
	phaseAborted
)

// Connection is the server's end of one connection.
type Connection struct {
	conn    net.Conn
	options *Options
	handler Handler
	// socket is the layer under conn after Attach, and otherwise nil.
	socket *eventloop.Conn
	input  inputState

	// mutex guards the fields below, and those of every Stream.
	mutex sync.Mutex
	// streams holds each stream until it is closed and its handler has responded.
	streams      map[uint32]*Stream
	lastStreamID uint32
	// blockedStreams wait for send window or for room in output.
	blockedStreams []*Stream
	// partialCount is the number of incomplete requests.
	partialCount int
	// partialSize counts the bytes of incomplete requests, and copiedSize and keptSize those of the blocked responses of Respond and Finish.
	partialSize, copiedSize, keptSize, unacknowledgedSize int
	sendWindow, initialStreamWindow                       int64
	// inputSize is the incomplete frame, batchSize the buffer being written, and chargedSize the sum passed to Options.ChargeMemory.
	inputSize, batchSize, chargedSize int
	phase                             phase
	// isWriting means that someone will write output. isBusy is the last argument of Options.OnBusyChange.
	isWriting, isBusy bool
	// needsTableSizeUpdate is set from the peer's lowering of its HPACK table size until the next header block (RFC 9113, 4.3.1).
	needsTableSizeUpdate bool
	// output is nil while nothing is queued.
	output *[]byte
}

// New returns a Connection whose preface has yet to be read from conn. The caller must call Serve or Attach.
func New(conn net.Conn, options *Options, handler Handler) *Connection {
	c := &Connection{
		conn: conn, options: options, handler: handler, streams: map[uint32]*Stream{},
		input:      inputState{expectedPreface: http2.ClientPreface, decoder: hpack.NewDecoder(initialHeaderTableSize, nil)},
		sendWindow: initialWindowSize, initialStreamWindow: initialWindowSize,
	}
	c.queueSettings()
	return c
}

// Shutdown takes no further request, and closes the connection after the responses to those that it has.
func (c *Connection) Shutdown() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	c.startDraining()
}

// ShutdownIfIdle is Shutdown unless a request waits for its response. That would keep
// the connection open, beside the one that its peer dials next.
func (c *Connection) ShutdownIfIdle() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	for _, stream := range c.streams {
		if stream.isHandlerRunning {
			return
		}
	}
	c.startDraining()
}

// startDraining needs the mutex.
func (c *Connection) startDraining() {
	if c.phase == phaseOpen {
		c.phase = phaseDraining
		c.queueFrame(http2.FrameGoAway, 0, 0, encodeWords(c.lastStreamID, uint32(http2.ErrCodeNo)))
	}
}

// SendPing does not wait for the reply, which is ignored.
func (c *Connection) SendPing() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.phase < phaseLingering {
		c.queueFrame(http2.FramePing, 0, 0, encodeWords(0, 0))
	}
}

// fail ends the connection with a GOAWAY.
func (c *Connection) fail(code http2.ErrCode) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.phase == phaseOpen {
		c.queueFrame(http2.FrameGoAway, 0, 0, encodeWords(c.lastStreamID, uint32(code)))
	}
	c.startLingering()
}

// startLingering needs the mutex.
func (c *Connection) startLingering() {
	if c.phase < phaseLingering {
		c.phase = phaseLingering
		time.AfterFunc(lingerTimeout, c.Abort)
	}
}

// handleError takes an error of the framer or of handleFrame.
func (c *Connection) handleError(err error) {
	if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		c.mutex.Lock()
		c.queueReset(streamError.StreamID, streamError.Code)
		c.lastStreamID = max(c.lastStreamID, streamError.StreamID)
		c.unlockAndCancel(c.streams[streamError.StreamID])
	} else if code, hasCode := errors.AsType[http2.ConnectionError](err); hasCode {
		c.fail(http2.ErrCode(code))
	} else {
		c.fail(http2.ErrCodeProtocol)
	}
}

func (c *Connection) handleFrame(frame http2.Frame) error {
	c.mutex.Lock()
	if c.phase >= phaseLingering {
		c.mutex.Unlock()
		return nil
	}
	c.replenishWindow(frame.Header())
	stream := c.streams[frame.Header().StreamID]
	err := c.checkStreamState(frame, stream)
	if err != nil {
		c.mutex.Unlock()
		return err
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if frame.StreamID > c.lastStreamID {
			stream, err = c.openStream(frame)
		}
		// Any other HEADERS frame is trailers, or belongs to a closed stream.
		return cmp.Or(c.unlockAndReceive(stream, nil, frame.StreamEnded()), err)
	case *http2.DataFrame:
		return c.unlockAndReceive(stream, frame.Data(), frame.StreamEnded())
	case *http2.RSTStreamFrame:
		c.unlockAndCancel(stream)
		return nil
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.queueFrame(http2.FramePing, http2.FlagPingAck, 0, frame.Data[:])
		}
	case *http2.WindowUpdateFrame:
		err = c.increaseSendWindow(frame, stream)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			err = frame.ForeachSetting(c.applySetting)
			c.queueFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
			c.resumeBlockedStreams()
		}
	case *http2.PushPromiseFrame:
		err = http2.ConnectionError(http2.ErrCodeProtocol)
	}
	c.unlockAndFlush()
	return err
}

// replenishWindow also counts the DATA frames that are discarded. It needs the mutex.
func (c *Connection) replenishWindow(header http2.FrameHeader) {
	if header.Type != http2.FrameData {
		return
	}
	c.unacknowledgedSize += int(header.Length)
	if c.unacknowledgedSize > c.options.ReceiveWindowSize/2 {
		c.queueFrame(http2.FrameWindowUpdate, 0, 0, encodeWords(uint32(c.unacknowledgedSize)))
		c.unacknowledgedSize = 0
	}
}

// checkStreamState applies RFC 9113, sections 5.1 and 8.1. The frames of a closed stream
// pass, and are then discarded. It needs the mutex.
func (c *Connection) checkStreamState(frame http2.Frame, stream *Stream) error {
	header := frame.Header()
	trailers, isHeaders := frame.(*http2.MetaHeadersFrame)
	isData := header.Type == http2.FrameData
	switch {
	case header.StreamID > c.lastStreamID && (isData || header.Type == http2.FrameRSTStream || header.Type == http2.FrameWindowUpdate):
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case stream == nil || stream.isClosed || !isHeaders && !isData:
	case stream.partial == nil && !stream.isPeerSending:
		return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeStreamClosed}
	case isHeaders && (!trailers.StreamEnded() || len(trailers.PseudoFields()) > 0):
		return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeProtocol}
	}
	return nil
}

// increaseSendWindow needs the mutex.
func (c *Connection) increaseSendWindow(frame *http2.WindowUpdateFrame, stream *Stream) error {
	if frame.StreamID == 0 {
		c.sendWindow += int64(frame.Increment)
		if c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream != nil && !stream.isClosed {
		stream.windowIncrease += int64(frame.Increment)
		if c.initialStreamWindow+stream.windowIncrease > math.MaxInt32 {
			return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeFlowControl}
		}
	}
	c.resumeBlockedStreams()
	return nil
}

func (c *Connection) applySetting(setting http2.Setting) error {
	if setting.ID == http2.SettingInitialWindowSize {
		c.initialStreamWindow = int64(setting.Val)
	} else if setting.ID == http2.SettingHeaderTableSize && setting.Val < initialHeaderTableSize {
		c.needsTableSizeUpdate = true
	}
	return setting.Valid()
}

// openStream needs the mutex.
func (c *Connection) openStream(frame *http2.MetaHeadersFrame) (*Stream, error) {
	if frame.StreamID%2 == 0 {
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	c.lastStreamID = frame.StreamID
	contentLength, isValid := validateHeader(frame)
	switch {
	case !isValid:
		return nil, http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeProtocol}
	case len(c.streams) >= c.options.MaxStreams, c.phase != phaseOpen:
		return nil, http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	stream := &Stream{connection: c, id: frame.StreamID, partial: &partialRequest{Request: Request{Fields: frame.Fields}, contentLength: contentLength}}
	for _, field := range frame.Fields {
		stream.partial.size += int(field.Size())
	}
	c.streams[stream.id], c.partialSize = stream, c.partialSize+stream.partial.size
	c.partialCount++
	stream.timer = time.AfterFunc(c.options.ReadTimeout, stream.expireRequest)
	return stream, nil
}

// unlockAndReceive adds data to the request of stream, and dispatches it if that completes it.
// It ignores data for a stream that is nil, closed or dispatched.
func (c *Connection) unlockAndReceive(stream *Stream, data []byte, isEnd bool) error {
	if stream == nil || stream.partial == nil {
		c.unlockAndFlush()
		return nil
	}
	request := stream.partial.Request
	if size, expected := len(request.Body)+len(data), stream.partial.contentLength; expected != unknownLength && (size > expected || isEnd && size < expected) {
		c.unlockAndFlush()
		return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeProtocol}
	}
	data = data[:min(len(data), c.options.MaxBodySize+1-len(request.Body))]
	if !isEnd && len(request.Body)+len(data) <= c.options.MaxBodySize {
		stream.partial.Body, stream.partial.size = append(request.Body, data...), stream.partial.size+len(data)
		c.partialSize += len(data)
		if c.partialSize > c.options.MaxBufferedSize {
			stream.reset(http2.ErrCodeRefusedStream)
		}
		c.unlockAndFlush()
		return nil
	}
	if request.Body != nil {
		data = append(request.Body, data...)
	}
	request.Body = data
	stream.stopReceiving()
	stream.isHandlerRunning, stream.isPeerSending = true, !isEnd
	c.unlockAndFlush()
	stream.canceler = c.handler(request, stream)
	return nil
}

// unlockAndCancel closes stream, which may be nil, and tells its handler.
func (c *Connection) unlockAndCancel(stream *Stream) {
	isAbandoned := stream != nil && !stream.isClosed && stream.isHandlerRunning
	if stream != nil {
		stream.close()
	}
	c.unlockAndFlush()
	if isAbandoned && stream.canceler != nil {
		stream.canceler.Cancel()
	}
}

func (c *Connection) cancelStreams() {
	c.Abort()
	c.mutex.Lock()
	streams := c.streams
	c.streams = map[uint32]*Stream{}
	c.mutex.Unlock()
	for _, stream := range streams {
		c.mutex.Lock()
		c.unlockAndCancel(stream)
	}
}

// Abort ends the connection at once. It does not block.
func (c *Connection) Abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abortLocked()
}

// abortLocked wakes the reader and the writer. Closing a TLS connection here could block.
func (c *Connection) abortLocked() {
	c.phase = phaseAborted
	if c.socket != nil {
		_ = c.socket.Close()
	} else {
		_ = c.conn.SetDeadline(time.Unix(1, 0))
	}
}

// resumeBlockedStreams needs the mutex.
func (c *Connection) resumeBlockedStreams() {
	c.blockedStreams = slices.DeleteFunc(c.blockedStreams, (*Stream).sendBody)
}
