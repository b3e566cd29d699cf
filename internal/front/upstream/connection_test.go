package upstream

import (
	"bytes"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/signaling"
)

// Whatever a node sends before it closes, a request ends with a valid response or an error.
func FuzzResponseFrames(f *testing.F) {
	const indexedStatus200 = 0x88
	for _, frameCount := range []int{1, signaling.MaxReplySize/maxFrameSize + 1} {
		var frames bytes.Buffer
		framer := http2.NewFramer(&frames, nil)
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{indexedStatus200}, EndHeaders: true})
		for index := range frameCount {
			_ = framer.WriteData(1, index == frameCount-1, make([]byte, maxFrameSize))
		}
		f.Add(frames.Bytes())
	}
	f.Add([]byte{0, 0, 0, byte(http2.FrameData), byte(http2.FlagDataEndStream), 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, frames []byte) {
		socket, peer := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, peer) }()
		started := newConnection(socket, "broker").startStream(Request{Path: signaling.ClientPath})
		_, _ = peer.Write(frames) // It fails if the connection rejects a frame.
		_ = peer.Close()
		<-started.done
		if response := started.response; started.err == nil && (response.StatusCode < 200 || len(response.Body) > signaling.MaxReplySize) {
			t.Errorf("accepted status %d with %d bytes", response.StatusCode, len(response.Body))
		}
	})
}
