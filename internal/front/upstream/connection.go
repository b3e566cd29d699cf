package upstream

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// RFC 9113 fixes these three initial values.
	initialWindowSize      = 65535
	maxFrameSize           = 16 << 10
	initialHeaderTableSize = 4096
	// receiveWindowSize never stalls a node. It is also each stream's window, whose reply receiveBody limits.
	receiveWindowSize = 1 << 30
	// lastStreamID retires a connection before its 31-bit stream IDs run out.
	lastStreamID = 1 << 30
	// maxHeaderListSize is far above the few headers of a broker's response.
	maxHeaderListSize = 16 << 10
	// readBufferSize lets one read return a batch of responses.
	readBufferSize = 32 << 10
)

var (
	errConnectionClosed = errors.New("the connection to the broker node is closed")
	errStreamFailed     = errors.New("the broker node reset the request or sent an invalid response")
)

// connection is an HTTP/2 client for requests that fit one DATA frame. One
// goroutine reads, and one writes the queued frames in batches. The client of
// x/net/http2 adds a goroutine, a pipe and two header maps to each request.
type connection struct {
	socket    net.Conn
	authority string
	// hasOutput has capacity 1. closed is closed with the connection.
	hasOutput, closed chan struct{}

	// mutex guards the fields below, and those of each stream until it is done.
	mutex sync.Mutex
	// streams is nil once the connection is closed.
	streams                  map[uint32]*stream
	pings                    map[uint64]chan struct{}
	nextStreamID, maxStreams uint32
	pingCount                uint64
	sendWindow, streamWindow int
	unacknowledgedSize       int
	isRetired                bool
	output, headerBlock      bytes.Buffer
	// framer writes to output, which cannot fail.
	framer  *http2.Framer
	encoder *hpack.Encoder
	// readerCallback is the onEnd of the stream that the current frame has completed, or nil.
	readerCallback func()
}

// stream is one request. Its response and err may be read once done is closed.
type stream struct {
	connection *connection
	id         uint32
	done       chan struct{}
	response   Response
	err        error
	// onEnd is set by notifyAtEnd.
	onEnd func()
}

// newConnection takes ownership of socket.
func newConnection(socket net.Conn, authority string) *connection {
	c := &connection{
		socket: socket, authority: authority, hasOutput: make(chan struct{}, 1), closed: make(chan struct{}),
		streams: map[uint32]*stream{}, pings: map[uint64]chan struct{}{},
		nextStreamID: 1, maxStreams: lastStreamID, sendWindow: initialWindowSize, streamWindow: initialWindowSize,
	}
	c.framer, c.encoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	c.output.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowSize})
	_ = c.framer.WriteWindowUpdate(0, receiveWindowSize)
	go c.readFrames()
	go c.writeFrames()
	return c
}

// unlockAndFlush releases the mutex and has the queued frames sent.
func (c *connection) unlockAndFlush() {
	hasFrames, isFinished := c.output.Len() > 0, c.isRetired && len(c.streams) == 0
	c.mutex.Unlock()
	if isFinished {
		c.close()
	} else if hasFrames {
		select {
		case c.hasOutput <- struct{}{}:
		default:
		}
	}
}

func (c *connection) writeFrames() {
	defer c.close()
	var batch bytes.Buffer
	for {
		select {
		case <-c.hasOutput:
		case <-c.closed:
			return
		}
		c.mutex.Lock()
		batch, c.output = c.output, batch
		c.mutex.Unlock()
		_ = c.socket.SetWriteDeadline(time.Now().Add(silenceTimeout)) // The write reports a closed socket.
		if _, err := batch.WriteTo(c.socket); err != nil {
			return
		}
	}
}

// close fails every request. It is idempotent.
func (c *connection) close() {
	_ = c.socket.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams == nil {
		return
	}
	for _, s := range c.streams {
		c.finishStream(s, errConnectionClosed)
	}
	c.streams = nil
	close(c.closed)
}

func (c *connection) isClosed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.streams == nil
}

// hasRoom reports whether a request of bodySize bytes can be sent now.
func (c *connection) hasRoom(bodySize int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasRoomLocked(bodySize)
}

func (c *connection) hasRoomLocked(bodySize int) bool {
	return c.streams != nil && !c.isRetired && uint32(len(c.streams)) < c.maxStreams && bodySize <= min(c.sendWindow, c.streamWindow)
}

// startStream sends request, or returns nil if the node's stream limit or flow
// control leaves no room for it. The windows thus also bound the output buffer.
func (c *connection) startStream(request Request) *stream {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if !c.hasRoomLocked(len(request.Body)) {
		return nil
	}
	s := &stream{connection: c, id: c.nextStreamID, done: make(chan struct{})}
	c.streams[s.id], c.nextStreamID, c.sendWindow, c.isRetired = s, s.id+2, c.sendWindow-len(request.Body), s.id > lastStreamID
	c.headerBlock.Reset()
	for _, field := range [...]hpack.HeaderField{
		{Name: ":method", Value: http.MethodPost}, {Name: ":scheme", Value: "http"},
		{Name: ":authority", Value: c.authority}, {Name: ":path", Value: request.Path},
	} {
		_ = c.encoder.WriteField(field)
	}
	if request.ClientAddress.IsValid() {
		// Indexing each address would only evict the fields above from the table.
		_ = c.encoder.WriteField(hpack.HeaderField{Name: "x-forwarded-for", Value: request.ClientAddress.String(), Sensitive: true})
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true})
	_ = c.framer.WriteData(s.id, true, request.Body)
	return s
}

func (s *stream) isDone() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// cancel withdraws the request unless it is done.
func (s *stream) cancel() {
	c := s.connection
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.streams[s.id] == s {
		c.resetStream(s)
	}
}

func (c *connection) resetStream(s *stream) {
	_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
	c.finishStream(s, errStreamFailed)
}

func (c *connection) finishStream(s *stream, err error) {
	delete(c.streams, s.id)
	s.err = err
	close(s.done)
	s.scheduleCallback()
}

// ping returns once the node has answered a PING, and so has sent its SETTINGS.
// After an error the caller must close the connection.
func (c *connection) ping(ctx context.Context) error {
	answered := make(chan struct{})
	c.mutex.Lock()
	c.pingCount++
	c.pings[c.pingCount] = answered
	_ = c.framer.WritePing(false, [8]byte(binary.BigEndian.AppendUint64(nil, c.pingCount)))
	c.unlockAndFlush()
	select {
	case <-answered:
		return nil
	case <-c.closed:
		return errConnectionClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *connection) readFrames() {
	defer c.close()
	reader := http2.NewFramer(nil, bufio.NewReaderSize(c.socket, readBufferSize))
	reader.SetMaxReadFrameSize(maxFrameSize)
	reader.SetReuseFrames()
	reader.MaxHeaderListSize, reader.ReadMetaHeaders = maxHeaderListSize, hpack.NewDecoder(initialHeaderTableSize, nil)
	for {
		frame, err := reader.ReadFrame()
		if err != nil {
			return
		}
		c.mutex.Lock()
		c.handleFrame(frame)
		callback := c.readerCallback
		c.readerCallback = nil
		if c.unlockAndFlush(); callback != nil {
			callback()
		}
	}
}

func (c *connection) handleFrame(frame http2.Frame) {
	s := c.streams[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if s != nil {
			s.readHeaders(frame)
			c.receiveBody(s, nil, frame.StreamEnded())
		}
	case *http2.DataFrame:
		c.unacknowledgedSize += int(frame.Length)
		if c.unacknowledgedSize > receiveWindowSize/2 {
			_ = c.framer.WriteWindowUpdate(0, uint32(c.unacknowledgedSize))
			c.unacknowledgedSize = 0
		}
		if s != nil {
			c.receiveBody(s, frame.Data(), frame.StreamEnded())
		}
	case *http2.RSTStreamFrame:
		if s != nil {
			c.finishStream(s, errStreamFailed)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			_ = frame.ForeachSetting(c.applySetting)
			_ = c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		id := binary.BigEndian.Uint64(frame.Data[:])
		if !frame.IsAck() {
			_ = c.framer.WritePing(true, frame.Data)
		} else if answered := c.pings[id]; answered != nil {
			close(answered)
			delete(c.pings, id)
		}
	case *http2.GoAwayFrame:
		c.isRetired = true
		for id, unprocessed := range c.streams {
			if id > frame.LastStreamID {
				c.finishStream(unprocessed, errConnectionClosed)
			}
		}
	}
}

func (c *connection) applySetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingMaxConcurrentStreams:
		c.maxStreams = setting.Val
	case http2.SettingInitialWindowSize:
		c.streamWindow = int(setting.Val)
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(setting.Val)
	}
	return nil
}

func (s *stream) readHeaders(frame *http2.MetaHeadersFrame) {
	for _, field := range frame.Fields {
		switch field.Name {
		case ":status":
			s.response.StatusCode, _ = strconv.Atoi(field.Value) // receiveBody rejects 0.
		case "retry-after":
			s.response.Header = http.Header{"Retry-After": {field.Value}}
		}
	}
}

func (c *connection) receiveBody(s *stream, data []byte, isEnd bool) {
	s.response.Body = append(s.response.Body, data...)
	status := s.response.StatusCode
	if len(s.response.Body) > signaling.MaxReplySize || isEnd && (status < http.StatusOK || status > 599) {
		c.resetStream(s)
	} else if isEnd {
		c.finishStream(s, nil)
	}
}
