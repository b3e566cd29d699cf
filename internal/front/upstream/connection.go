//nolint:staticcheck // http.ClientConn, which replaces http2.ClientConn, cannot send a PING.
package upstream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/signaling"
)

var errStreamFailed = errors.New("the broker node reset the request or sent an invalid response")

// connection is one HTTP/2 connection to a broker node.
type connection struct {
	socket    net.Conn
	authority string
	// client is nil if the connection preface could not be sent.
	client    *http2.ClientConn
	closed    chan struct{}
	closeOnce sync.Once
}

// stream is one request. Its response and err may be read once done is closed.
type stream struct {
	cancel   context.CancelFunc
	done     chan struct{}
	response Response
	err      error
}

// newConnection takes ownership of socket.
func newConnection(socket net.Conn, authority string) *connection {
	c := &connection{socket: socket, authority: authority, closed: make(chan struct{})}
	c.client, _ = (&http2.Transport{AllowHTTP: true, DisableCompression: true}).NewClientConn(socket)
	return c
}

func (c *connection) close() {
	c.closeOnce.Do(func() { close(c.closed) })
	_ = c.socket.Close()
}

func (c *connection) isClosed() bool { return c.client == nil || c.client.State().Closed }

func (c *connection) ping(ctx context.Context) error {
	if c.client == nil {
		return net.ErrClosed
	}
	return c.client.Ping(ctx)
}

// startStream sends request, or returns nil if the node's stream limit leaves no room for it.
func (c *connection) startStream(request Request) *stream {
	if !c.client.ReserveNewRequest() {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &stream{cancel: cancel, done: make(chan struct{})}
	header := http.Header{"User-Agent": nil}
	if request.ClientAddress.IsValid() {
		header["X-Forwarded-For"] = []string{request.ClientAddress.String()}
	}
	go func() {
		defer close(s.done)
		defer cancel()
		response, err := c.client.RoundTrip((&http.Request{
			Method: http.MethodPost, URL: &url.URL{Scheme: "http", Host: c.authority, Path: request.Path}, Header: header,
			Body: io.NopCloser(bytes.NewReader(request.Body)), ContentLength: int64(len(request.Body)),
		}).WithContext(ctx))
		if err != nil {
			s.err = errStreamFailed
			return
		}
		defer response.Body.Close()
		body, err := io.ReadAll(io.LimitReader(response.Body, signaling.MaxReplySize+1))
		if s.response = (Response{response.StatusCode, response.Header, body}); err != nil || len(body) > signaling.MaxReplySize {
			s.err = errStreamFailed
		}
	}()
	return s
}
