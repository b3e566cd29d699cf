package http2server

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// writeFields sends a complete header block of alternating names and values.
func (p *rawPeer) writeFields(id uint32, isEnd bool, namesAndValues ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk(namesAndValues, 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
	}
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: isEnd})
}

func appendToPost(namesAndValues ...string) []string {
	return append([]string{":method", "POST", ":scheme", "https", ":path", "/", ":authority", "a.test"}, namesAndValues...)
}

func TestMalformedRequestsReachNoHandler(t *testing.T) {
	for name, fields := range map[string][]string{
		"short body":          appendToPost("content-length", "3"),
		"long body":           appendToPost("content-length", "1"),
		"two lengths":         appendToPost("content-length", "2", "content-length", "3"),
		"signed length":       appendToPost("content-length", "+2"),
		"transfer-encoding":   appendToPost("transfer-encoding", "chunked"),
		"connection":          appendToPost("connection", "x-forwarded-for"),
		"te":                  appendToPost("te", "gzip"),
		"too many fields":     appendToPost(slices.Repeat([]string{"a", ""}, maxFieldCount)...),
		"no scheme":           {":method", "POST", ":path", "/"},
		"absolute path":       {":method", "POST", ":scheme", "https", ":path", "https://b.test/"},
		"method with a space": {":method", "GET /", ":scheme", "https", ":path", "/"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := startRawPeer(t, true, holdForOneSecond)
				p.writeFields(1, false, fields...)
				_ = p.WriteData(1, true, []byte("ab"))
				p.writeFields(3, false, appendToPost("content-length", "2", "te", "trailers")...)
				_ = p.WriteData(3, false, []byte("ab"))
				p.writeFields(3, true, "trailer-name", "value")
				p.expectEvents(t, time.Second, "1 PROTOCOL_ERROR, 3 END")
				if count := p.callCount.Load(); count != 1 {
					t.Errorf("%d handlers ran, expected 1", count)
				}
			})
		})
	}
}

func TestFramesInTheWrongStateAreErrors(t *testing.T) {
	const protocolError, flowControlError = "GOAWAY PROTOCOL_ERROR, closed", "GOAWAY FLOW_CONTROL_ERROR, closed"
	// Stream 1 is half-closed, stream 3 is open and stream 5 is idle.
	for name, test := range map[string]struct {
		write    func(p *rawPeer)
		expected string
	}{
		"DATA when idle":           {func(p *rawPeer) { _ = p.WriteData(5, true, nil) }, protocolError},
		"RST_STREAM when idle":     {func(p *rawPeer) { _ = p.WriteRSTStream(5, 0) }, protocolError},
		"WINDOW_UPDATE when idle":  {func(p *rawPeer) { _ = p.WriteWindowUpdate(5, 1) }, protocolError},
		"DATA after the end":       {func(p *rawPeer) { _ = p.WriteData(1, true, nil) }, "1 STREAM_CLOSED"},
		"HEADERS after the end":    {func(p *rawPeer) { p.openStream(1, true) }, "1 STREAM_CLOSED"},
		"trailers without the end": {func(p *rawPeer) { p.writeFields(3, false, "a", "b") }, "3 PROTOCOL_ERROR, 1 END"},
		"pseudo-header in trailer": {func(p *rawPeer) { p.openStream(3, true) }, "3 PROTOCOL_ERROR, 1 END"},
		"stream window overflow":   {func(p *rawPeer) { _ = p.WriteWindowUpdate(3, math.MaxInt32) }, "3 FLOW_CONTROL_ERROR, 1 END"},
		"window overflow":          {func(p *rawPeer) { _ = p.WriteWindowUpdate(0, math.MaxInt32) }, flowControlError},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := startRawPeer(t, true, respondAfter(2*lingerTimeout, nil))
				p.openStream(1, true)
				p.openStream(3, false)
				test.write(p)
				p.expectEvents(t, 3*lingerTimeout, test.expected)
			})
		})
	}
}

func TestEndlessHeaderBlockEndsAtTheReadTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRawPeer(t, true, holdForOneSecond)
		_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(postHeaders)})
		for range getTestOptions().ReadTimeout/time.Second + 2 {
			time.Sleep(time.Second)
			_ = p.WriteContinuation(1, false, nil)
		}
		p.expectEvents(t, 0, "GOAWAY NO_ERROR, closed")
	})
}

func TestLoweredHeaderTableSizeIsConfirmedInTheNextHeaderBlock(t *testing.T) {
	p := startRawPeer(t, false, respondAfter(0, nil))
	for index, tableSize := range []uint32{initialHeaderTableSize, 100, initialHeaderTableSize, 0} {
		require.NoError(t, p.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: tableSize}))
		p.openStream(uint32(2*index+1), true)
		var headers *http2.HeadersFrame
		for headers == nil {
			frame, err := p.ReadFrame()
			require.NoError(t, err)
			headers, _ = frame.(*http2.HeadersFrame)
		}
		if block := headers.HeaderBlockFragment(); (block[0] == zeroTableSizeUpdate) != (tableSize < initialHeaderTableSize) {
			t.Errorf("after a table size of %d the header block is %x", tableSize, block)
		}
	}
}
