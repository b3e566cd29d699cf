package proxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// bufferedStream has an origin that never responds, and delivers only the bytes that Drain has waited for.
type bufferedStream struct {
	scriptedStream
	closeRead context.CancelFunc

	// mutex guards the fields below.
	mutex           sync.Mutex
	written         bytes.Buffer
	delivered       string
	isReset, hasFIN bool
}

func newBufferedStream(t *testing.T) *bufferedStream {
	readContext, closeRead := context.WithCancel(t.Context())
	return &bufferedStream{closeRead: closeRead, scriptedStream: scriptedStream{ctx: t.Context(), read: func([]byte) (int, error) {
		<-readContext.Done()
		return 0, net.ErrClosed
	}}}
}

func (s *bufferedStream) CloseRead() { s.closeRead() }

func (s *bufferedStream) Write(data []byte) (int, error) {
	time.Sleep(time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.written.Write(data)
}

func (s *bufferedStream) CloseWrite() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasFIN = !s.isReset
	return nil
}

func (s *bufferedStream) Drain(context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isReset {
		s.delivered = s.written.String()
	}
	return nil
}

func (s *bufferedStream) Reset(session.Code) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReset = true
}

const cutRequest = "PUT http://h/ HTTP/1.1\r\nContent-Length: 9\r\n\r\nshort"

func (s *bufferedStream) requireRequestsAndReset(t *testing.T, requests string) {
	t.Helper()
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expected := strings.ReplaceAll(requests, "http://h/ HTTP/1.1\r\n", "/ HTTP/1.1\r\nHost: h\r\n")
	if s.delivered != expected || !s.isReset || s.hasFIN {
		t.Errorf("the origin received %d bytes, isReset is %v and hasFIN %v, expected %d bytes and only a reset", len(s.delivered), s.isReset, s.hasFIN, len(expected))
	}
}

func TestRequestsPrecedeTheApplicationsReset(t *testing.T) {
	const otherRequest = "GET http://other/ HTTP/1.1\r\n\r\n"
	for name, test := range map[string]struct{ forwarded, dropped string }{
		"two requests":                   {plainRequest + plainRequest, ""},
		"over maxPipelinedRequests":      {strings.Repeat(plainRequest, 3*maxPipelinedRequests), ""},
		"cut body":                       {plainRequest + cutRequest, ""},
		"malformed request after a body": {"PUT http://h/ HTTP/1.1\r\nExpect: 100-continue\r\n\r\n", "\xff\xfbget http://other/a b HTTP/1.1\r\nCookie: c\r\n\r\n"},
		"cut head":                       {plainRequest, "GET http://h/ HT"},
		"after the last request":         {"GET http://h/ HTTP/1.1\r\nConnection: close\r\n\r\n", plainRequest},
		"binary body without a length":   {"PUT http://h/ HTTP/1.1\r\nExpect: 100-continue\r\n\r\n", "\xff\xfb"},
		"text body without a length":     {"PUT http://h/ HTTP/1.1\r\nExpect: 100-continue\r\n\r\n", "some text"},
		"other host after an Expect":     {"PUT http://h/ HTTP/1.1\r\nExpect: 100-continue\r\n\r\n", otherRequest},
		"other host after an Upgrade":    {"GET http://h/ HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n", otherRequest},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stream := newBufferedStream(t)
				c := startScriptedConnection(t, plainRequest, stream, nil)
				// The splice makes these calls after a socket's reset.
				c.CloseRead()
				_, err := io.WriteString(c, test.forwarded+test.dropped)
				require.NoError(t, err)
				require.NoError(t, c.Drain(t.Context()))
				c.Reset(session.CodeAborted)
				time.Sleep(time.Second)
				stream.requireRequestsAndReset(t, plainRequest+test.forwarded)
			})
		})
	}
}

func TestEveryRequestPrecedesTheApplicationsReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		streams := []*bufferedStream{newBufferedStream(t), newBufferedStream(t), newBufferedStream(t)}
		dialCount := 0
		c := startScriptedConnection(t, plainRequest, streams[0], func(ctx context.Context, _ string) (Stream, error) {
			dialCount++
			return streams[dialCount], ctx.Err()
		})
		c.CloseRead()
		_, err := io.WriteString(c, "GET http://other/path HTTP/1.1\r\n\r\n"+plainRequest+cutRequest)
		require.NoError(t, err)
		require.NoError(t, c.Drain(t.Context()))
		c.Reset(session.CodeAborted)
		streams[0].requireRequestsAndReset(t, plainRequest)
		streams[1].requireRequestsAndReset(t, "GET /path HTTP/1.1\r\nHost: other\r\n\r\n")
		streams[2].requireRequestsAndReset(t, plainRequest+cutRequest)
	})
}

// An application that has seen a close repeats its further requests on another connection.
func TestRequestAfterTheLastResponseIsNotDialedAtAReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const response = "HTTP/1.1 200 OK\r\nContent-Length: 9\r\nConnection: close\r\n\r\n"
		stream := newBufferedStream(t)
		stream.read = io.MultiReader(strings.NewReader(response), &scriptedStream{read: stream.read}).Read
		c := startScriptedConnection(t, plainRequest+"POST http://other/ HTTP/1.1\r\n\r\n", stream, nil)
		_, err := io.CopyN(io.Discard, c, int64(len(response)))
		require.NoError(t, err)
		c.CloseRead()
		require.NoError(t, c.Drain(t.Context()))
		c.Reset(session.CodeAborted)
		stream.requireRequestsAndReset(t, plainRequest)
	})
}

func TestRequestForAnIdleOriginPrecedesTheApplicationsReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := newBufferedStream(t)
		stream.read = io.MultiReader(strings.NewReader(emptyResponse), &scriptedStream{read: stream.read}).Read
		c := startScriptedConnection(t, plainRequest, stream, func(context.Context, string) (Stream, error) { return nil, context.Canceled })
		_, err := io.CopyN(io.Discard, c, int64(len(emptyResponse)))
		require.NoError(t, err)
		c.CloseRead()
		synctest.Wait()
		_, err = io.WriteString(c, plainRequest)
		require.NoError(t, err)
		require.NoError(t, c.Drain(t.Context()))
		c.Reset(session.CodeAborted)
		stream.requireRequestsAndReset(t, plainRequest+plainRequest)
	})
}

func TestRequestsPrecedeTheResetForAFINInsideABody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := newBufferedStream(t)
		if startScriptedConnection(t, plainRequest+cutRequest, stream, nil).CloseWrite() == nil {
			t.Error("CloseWrite returned nil inside a body")
		}
		stream.requireRequestsAndReset(t, plainRequest+cutRequest)
	})
}
