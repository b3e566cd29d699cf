package httpserver

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestTailProbeFollowsItsResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, conn := startPipeServer(t, Options{Dispatch: func(_ *Request, respond func(Response)) (Canceler, bool) {
			respond(Response{Status: http.StatusOK, NeedsTailProbe: true})
			return nil, true
		}}, nil)
		defer conn.Close()
		framer := http2.NewFramer(conn, conn)
		go func() {
			// The block has HPACK's static entries for POST, http and /. A failed write fails the read below.
			_, _ = io.WriteString(conn, http2.ClientPreface)
			_ = framer.WriteSettings()
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83, 0x86, 0x84}, EndHeaders: true, EndStream: true})
		}()
		startTime := time.Now()
		for frameType := http2.FrameSettings; frameType != http2.FramePing; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			frameType = frame.Header().Type
		}
		if delay := time.Since(startTime); delay != tailProbeDelay {
			t.Errorf("the PING came after %v, expected %v", delay, tailProbeDelay)
		}
	})
}
