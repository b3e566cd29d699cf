package longpoll

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"pathfrost.org/pathfrost/internal/httpserver"
)

const (
	// responseHeaderSize fits the header of any response.
	responseHeaderSize = 160
	// maxIdleWorkers covers the cores of a node.
	maxIdleWorkers = 64
)

// http1Connection has at most one request outstanding. A goroutine keeps
// reading meanwhile, which is how it learns that the peer has gone.
type http1Connection struct {
	server  *server
	conn    net.Conn
	peer    netip.Addr
	limiter io.LimitedReader
	reader  *bufio.Reader
	// isLastRequest is written before Handle and read by Respond.
	isLastRequest bool
	// responded receives once per request, after its response is written.
	responded chan struct{}
}

// waitForRequest blocks in a new goroutine, whose stack is small, until the next
// request begins or the peer has gone. It then passes the connection to a worker.
func (c *http1Connection) waitForRequest(canceler Canceler) {
	c.limiter.N = maxHeaderSize + 2*int64(c.server.MaxBodySize)
	err := c.conn.SetReadDeadline(time.Now().Add(idleTimeout))
	if err == nil {
		_, err = c.reader.Peek(1)
	}
	if err != nil && canceler != nil && len(c.responded) == 0 {
		canceler.Cancel()
	}
	<-c.responded
	if err != nil || c.isLastRequest || c.conn.SetReadDeadline(time.Now().Add(readTimeout)) != nil {
		c.server.closeConnection(c.conn)
		return
	}
	c.dispatch()
}

func (c *http1Connection) dispatch() {
	select {
	case c.server.readyConnections <- c:
	default:
		go c.server.runWorker(c)
	}
}

// runWorker serves one request of c, and then of other connections. Its stack stays
// grown and in the cache, where one stack per connection would be neither.
func (s *server) runWorker(c *http1Connection) {
	for c != nil {
		go c.waitForRequest(c.serveRequest())
		c = nil
		if s.idleWorkerCount.Add(1) <= maxIdleWorkers {
			select {
			case c = <-s.readyConnections:
			case <-s.done:
			}
		}
		s.idleWorkerCount.Add(-1)
	}
}

// serveRequest reads one request and sees to it that Respond is called once.
func (c *http1Connection) serveRequest() Canceler {
	c.isLastRequest = true
	request, err := http.ReadRequest(c.reader)
	if err != nil {
		c.Respond(http.StatusBadRequest, []byte("malformed HTTP request\n"))
		return nil
	}
	if !c.server.isServed(request.Method, request.URL.Path) {
		c.Respond(http.StatusNotFound, []byte(notFoundText))
		return nil
	}
	buffer := c.server.bodyBuffers.Get().(*[]byte)
	defer c.server.bodyBuffers.Put(buffer)
	size := 0
	for err == nil && size < len(*buffer) {
		var count int
		count, err = request.Body.Read((*buffer)[size:])
		size += count
	}
	switch {
	case size > c.server.MaxBodySize:
		c.Respond(http.StatusRequestEntityTooLarge, []byte(tooLargeText))
		return nil
	case !errors.Is(err, io.EOF):
		c.Respond(http.StatusBadRequest, []byte("request body is truncated\n"))
		return nil
	}
	c.isLastRequest = request.Close || !request.ProtoAtLeast(1, 1) || !c.server.hasSpareConnections()
	client := c.server.TrustedProxies.ResolveClientAddress(c.peer, request.Header[httpserver.ForwardedForHeader])
	return c.server.Handler.Handle(Request{(*buffer)[:size], c.peer, client}, c)
}

// CanHold implements Responder.
func (c *http1Connection) CanHold() bool { return c.server.hasSpareConnections() }

// Respond implements Responder.
func (c *http1Connection) Respond(status int, body []byte) {
	response := strconv.AppendInt(append(make([]byte, 0, responseHeaderSize+len(body)), "HTTP/1.1 "...), int64(status), 10)
	response = append(append(append(response, ' '), http.StatusText(status)...), "\r\nContent-Type: application/octet-stream\r\nCache-Control: no-store\r\nContent-Length: "...)
	response = strconv.AppendInt(response, int64(len(body)), 10)
	if c.isLastRequest {
		response = append(response, "\r\nConnection: close"...)
	}
	go c.writeResponse(append(append(response, "\r\n\r\n"...), body...))
}

func (c *http1Connection) writeResponse(response []byte) {
	err := c.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	if err == nil {
		_, err = c.conn.Write(response)
	}
	if err != nil || c.isLastRequest {
		_ = c.conn.Close()
	}
	c.responded <- struct{}{}
}
