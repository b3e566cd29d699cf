package http2server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// postHeaders is the HPACK encoding of POST, the scheme http and the path "/".
const postHeaders = "\x83\x86\x84"

func getTestOptions() *Options {
	return &Options{
		MaxStreams: 8, MaxHeaderSize: 4096, MaxBodySize: 2000, MaxBufferedSize: 10_000, ReceiveWindowSize: 16 << 20,
		ReadTimeout: 15 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 5 * time.Minute, ChargeMemory: func(int64) {},
	}
}

// rawPeer writes frames to a server on a simulated clock, and records what it receives.
type rawPeer struct {
	*http2.Framer
	conn net.Conn
	// done is closed when the server has ended.
	done      chan struct{}
	callCount atomic.Int64

	mutex  sync.Mutex
	events []string
}

func startRawPeer(t *testing.T, isReading bool, handler Handler, adjustments ...func(*Options)) *rawPeer {
	options := getTestOptions()
	for _, adjustOptions := range adjustments {
		adjustOptions(options)
	}
	clientEnd, serverEnd := net.Pipe()
	p := &rawPeer{Framer: http2.NewFramer(clientEnd, clientEnd), conn: clientEnd, done: make(chan struct{})}
	countingHandler := func(request Request, stream *Stream) Canceler {
		p.callCount.Add(1)
		return handler(request, stream)
	}
	go func() {
		defer close(p.done)
		ServeConn(serverEnd, nil, options, countingHandler)
	}()
	t.Cleanup(func() { _ = clientEnd.Close() })
	_, err := io.WriteString(clientEnd, http2.ClientPreface)
	require.NoError(t, err)
	if isReading {
		go p.recordFrames()
	}
	return p
}

func (p *rawPeer) recordFrames() {
	for {
		frame, err := p.ReadFrame()
		if err != nil {
			return
		}
		p.mutex.Lock()
		switch frame := frame.(type) {
		case *http2.RSTStreamFrame:
			p.events = append(p.events, fmt.Sprint(frame.StreamID, " ", frame.ErrCode))
		case *http2.GoAwayFrame:
			p.events = append(p.events, fmt.Sprint("GOAWAY ", frame.ErrCode))
		case *http2.DataFrame:
			if frame.StreamEnded() {
				p.events = append(p.events, fmt.Sprint(frame.StreamID, " END"))
			}
		}
		p.mutex.Unlock()
	}
}

func (p *rawPeer) openStream(id uint32, isComplete bool) {
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte(postHeaders), EndHeaders: true, EndStream: isComplete})
}

// expectEvents compares the events since the last call, after delay.
func (p *rawPeer) expectEvents(t *testing.T, delay time.Duration, expected string) {
	t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-p.done:
		p.events = append(p.events, "closed")
	default:
	}
	if actual := strings.Join(p.events, ", "); actual != expected {
		t.Errorf("events are %q, expected %q", actual, expected)
	}
	p.events = nil
}

func respondAfter(delay time.Duration, body []byte) Handler {
	return func(_ Request, stream *Stream) Canceler {
		time.AfterFunc(delay, func() { stream.Respond(http.StatusOK, nil, body) })
		return nil
	}
}

func holdForOneSecond(request Request, stream *Stream) Canceler {
	return respondAfter(time.Second, nil)(request, stream)
}

func TestResetStreamsCountUntilTheirHandlersEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRawPeer(t, true, holdForOneSecond)
		for id := uint32(1); id < 20; id += 2 {
			p.openStream(id, true)
			_ = p.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		p.expectEvents(t, time.Second, "17 REFUSED_STREAM, 19 REFUSED_STREAM")
		p.openStream(21, true)
		p.expectEvents(t, time.Second, "21 END")
		if count := p.callCount.Load(); count != 9 {
			t.Errorf("%d handlers ran, expected 9", count)
		}
	})
}

func TestIncompleteRequestsAreBoundedInSizeAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRawPeer(t, true, holdForOneSecond)
		for id := uint32(1); id < 10; id += 2 {
			time.Sleep(time.Second)
			p.openStream(id, false)
			_ = p.WriteData(id, false, make([]byte, 2000))
		}
		p.expectEvents(t, 0, "9 REFUSED_STREAM")
		_ = p.WriteData(1, false, make([]byte, 1))
		_ = p.WriteData(3, true, nil)
		_ = p.WriteRSTStream(3, http2.ErrCodeCancel)
		p.expectEvents(t, time.Second, "1 END, 1 NO_ERROR")
		p.expectEvents(t, 15*time.Second, "5 CANCEL, 7 CANCEL")
		p.expectEvents(t, 5*time.Minute, "GOAWAY NO_ERROR, closed")
	})
}

func TestPeerThatDoesNotReadIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, pingCount := startRawPeer(t, false, holdForOneSecond), 0
		for pingCount < 10_000 && p.WritePing(false, [8]byte{}) == nil {
			pingCount++
		}
		if maxCount := 2*getTestOptions().MaxBufferedSize/17 + 10; pingCount > maxCount {
			t.Errorf("%d PINGs were accepted, expected at most %d", pingCount, maxCount)
		}
	})
}

func TestResponseWithoutWindowEndsAtTheWriteTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRawPeer(t, true, respondAfter(0, make([]byte, initialWindowSize+1)), func(options *Options) { options.MaxBufferedSize = 100_000 })
		p.openStream(1, true)
		p.expectEvents(t, time.Minute, "1 CANCEL")
	})
}

func TestProtocolErrorsAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRawPeer(t, true, holdForOneSecond)
		_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: []byte{0x83}, EndHeaders: true, EndStream: true})
		p.expectEvents(t, 0, "3 PROTOCOL_ERROR")
		p.openStream(4, true)
		p.expectEvents(t, lingerTimeout, "GOAWAY PROTOCOL_ERROR, closed")
	})
}

// The library's client checks framing and flow control. Its windows are smaller than the responses.
func TestConcurrentResponsesArriveWhole(t *testing.T) {
	content := make([]byte, 300_000)
	for index := range content {
		content[index] = byte(index % 251)
	}
	handler := func(request Request, stream *Stream) Canceler {
		var size int
		_, _ = fmt.Sscan(string(request.Body), &size)
		stream.Respond(http.StatusOK, nil, content[:size])
		return nil
	}
	options := getTestOptions()
	options.MaxBufferedSize = (options.MaxStreams + 1) * len(content)
	rapid.Check(t, func(property *rapid.T) {
		transport := &http.Transport{
			Protocols: &http.Protocols{}, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: rapid.IntRange(1000, 100_000).Draw(property, "window")},
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				go ServeConn(serverEnd, nil, options, handler)
				return clientEnd, nil
			},
		}
		transport.Protocols.SetUnencryptedHTTP2(true)
		conn, err := transport.NewClientConn(t.Context(), "http", "server.invalid:80")
		require.NoError(t, err)
		defer conn.Close()
		var requests sync.WaitGroup
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, len(content)), 1, 8).Draw(property, "sizes") {
			requests.Go(func() {
				request, _ := http.NewRequest(http.MethodPost, "http://server.invalid/", strings.NewReader(fmt.Sprint(size)))
				response, err := conn.RoundTrip(request)
				if err != nil {
					t.Error(err)
					return
				}
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				if err != nil || !bytes.Equal(body, content[:size]) {
					t.Errorf("a request for %d bytes got %d with error %v", size, len(body), err)
				}
			})
		}
		requests.Wait()
	})
}

// scriptedConn reads a fixed input and discards what is written.
type scriptedConn struct {
	net.Conn
	input io.Reader
}

func (c scriptedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (scriptedConn) Write(data []byte) (int, error)    { return len(data), nil }
func (scriptedConn) Close() error                      { return nil }
func (scriptedConn) SetDeadline(time.Time) error       { return nil }
func (scriptedConn) SetReadDeadline(time.Time) error   { return nil }
func (scriptedConn) SetWriteDeadline(time.Time) error  { return nil }

// FuzzServeConn checks that any input ends with every byte of the accounts released.
func FuzzServeConn(f *testing.F) {
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	for id := uint32(1); id < 6; id += 2 {
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte(postHeaders), EndHeaders: true})
		_ = framer.WriteData(id, false, []byte("ab"))
		_ = framer.WriteData(id, id < 5, []byte("cd"))
	}
	_ = framer.WriteWindowUpdate(1, 2)
	_ = framer.WriteRSTStream(1, http2.ErrCodeCancel)
	f.Add(frames.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		c := &Connection{}
		conn := scriptedConn{input: io.MultiReader(strings.NewReader(http2.ClientPreface), bytes.NewReader(input))}
		ServeConn(conn, nil, getTestOptions(), func(request Request, stream *Stream) Canceler {
			c = stream.connection
			stream.Respond(http.StatusOK, nil, request.Body)
			return nil
		})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.partialSize != 0 || c.copiedSize != 0 || len(c.blockedStreams) != 0 {
			t.Errorf("partialSize is %d, copiedSize %d and %d streams are blocked, expected none", c.partialSize, c.copiedSize, len(c.blockedStreams))
		}
	})
}
