package transport

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/netutil/http2server"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestRequestTakesOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		options := &http2server.Options{
			MaxStreams: 10, MaxHeaderSize: 1 << 10, MaxBodySize: 1 << 16, MaxBufferedSize: 1 << 20, ReceiveWindowSize: 1 << 20,
			ReadTimeout: time.Minute, WriteTimeout: time.Minute, ChargeMemory: func(int64) {},
		}
		go http2server.ServeConn(serverEnd, nil, options, func(_ http2server.Request, stream *http2server.Stream) http2server.Canceler {
			stream.Respond(http.StatusOK, nil, make([]byte, signaling.MaxReplySize))
			return nil
		})
		var writeCount atomic.Int64
		socket := writeCounter{clientEnd, &writeCount}
		conn, err := newConnection(t.Context(), socket, socket, http2.NextProtoTLS)
		require.NoError(t, err)
		defer conn.http2.Close()
		synctest.Wait()
		writeCount.Store(0)
		bodySizes := []int{0, 100, 3000, 100, 100}
		for _, size := range bodySizes {
			request, err := http.NewRequest(http.MethodPost, "https://front.example/", bytes.NewReader(make([]byte, size)))
			require.NoError(t, err)
			response, err := conn.http2.RoundTrip(request)
			require.NoError(t, err)
			if size, err := io.Copy(io.Discard, response.Body); size != signaling.MaxReplySize || response.Body.Close() != nil {
				t.Fatalf("the response has %d bytes and error %v, expected %d", size, err, signaling.MaxReplySize)
			}
		}
		if count := writeCount.Load(); count != int64(len(bodySizes)) {
			t.Errorf("%d requests took %d writes, expected one each", len(bodySizes), count)
		}
	})
}
