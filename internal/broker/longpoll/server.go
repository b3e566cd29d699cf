// Package longpoll serves small POST requests that are answered much later, over
// cleartext HTTP/1.1 and HTTP/2 with prior knowledge.
//
// net/http keeps a handler goroutine and two buffers for each waiting request:
// about 25 KiB. Here a handler returns at once and responds later from any
// goroutine, so a waiting request costs one idle connection or one small struct.
// Parsing is still done by net/http and x/net/http2.
package longpoll

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/httpserver"
	"pathfrost.org/pathfrost/internal/openfiles"
)

const (
	// readTimeout bounds one HTTP/1.1 request from its first byte to its last.
	readTimeout = 15 * time.Second
	// writeTimeout bounds a write to a peer that does not read.
	writeTimeout = 10 * time.Second
	// idleTimeout is longer than nginx's 60 s upstream keep-alive timeout, so that
	// the proxy closes first.
	idleTimeout = 5 * time.Minute
	// maxHeaderSize leaves room for the headers that a CDN adds.
	maxHeaderSize = 16 << 10
	// readBufferSize fits a request with a proxy's headers in one read.
	readBufferSize = 1536
	// reservedDescriptors covers node-to-node links, metrics and files.
	reservedDescriptors = 768
	// holdPercent of MaxConnections may be long-lived. The rest are kept for
	// requests that are answered at once, refusals included.
	holdPercent = 95
	// acceptRetryDelay keeps the accept loop from spinning while descriptors are short.
	acceptRetryDelay = 20 * time.Millisecond
	// shutdownDelay lets the responses already given reach their sockets.
	shutdownDelay = 50 * time.Millisecond
)

// Responder is one request's way back.
type Responder interface {
	// Respond sends the response, and takes ownership of body. It must be called
	// exactly once, from any goroutine, and does not block.
	Respond(status int, body []byte)
	// CanHold reports whether the server can afford to keep the request open for long.
	CanHold() bool
}

// Canceler is told when a request's peer has gone, possibly after the response.
// Respond must still be called.
type Canceler interface{ Cancel() }

// Request is a complete POST request.
type Request struct {
	// Body is valid only during Handle.
	Body []byte
	// Peer is the source of the connection. Client is the address that trusted
	// proxies forwarded, or Peer.
	Peer, Client netip.Addr
}

// Handler serves requests.
type Handler interface {
	// Handle must not block. It may return nil.
	Handle(request Request, responder Responder) Canceler
}

// Options configures Serve.
type Options struct {
	Handler Handler
	// Paths are the paths that accept POST. Any other request gets 404.
	Paths          []string
	MaxBodySize    int
	TrustedProxies httpserver.TrustedProxies
	// MaxConnections bounds the open connections. One beyond it is closed at once.
	// Zero derives it from the process's open-file limit.
	MaxConnections int
}

type server struct {
	Options
	// connections holds each open net.Conn as a key.
	connections     sync.Map
	connectionCount atomic.Int64
	// readyConnections is unbuffered: a send succeeds only if a worker is idle.
	readyConnections chan *http1Connection
	idleWorkerCount  atomic.Int32
	// done ends the idle workers.
	done <-chan struct{}
	// bodyBuffers holds *[]byte of MaxBodySize+1 bytes.
	bodyBuffers sync.Pool
}

func newServer(ctx context.Context, options Options) *server {
	if options.MaxConnections == 0 {
		limit := openfiles.GetLimit()
		options.MaxConnections = limit - min(reservedDescriptors, limit/4)
	}
	s := &server{Options: options, readyConnections: make(chan *http1Connection), done: ctx.Done()}
	s.bodyBuffers.New = func() any { return new(make([]byte, options.MaxBodySize+1)) }
	return s
}

// Serve answers requests on listener until ctx ends. It then closes the listener
// and every connection, and returns nil.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := newServer(ctx, options)
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	defer func() {
		time.Sleep(shutdownDelay)
		for conn := range s.connections.Range {
			_ = conn.(net.Conn).Close()
		}
	}()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil && s.connectionCount.Load() >= int64(s.MaxConnections):
			_ = conn.Close()
		case err == nil:
			s.connectionCount.Add(1)
			s.connections.Store(conn, nil)
			go s.serveConnection(conn)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *server) serveConnection(conn net.Conn) {
	peer, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	c := &http1Connection{
		server: s, conn: conn, peer: peer.Addr().Unmap().WithZone(""),
		limiter: io.LimitedReader{R: conn, N: maxHeaderSize}, responded: make(chan struct{}, 1),
	}
	c.reader = bufio.NewReaderSize(&c.limiter, readBufferSize)
	var method []byte
	err := conn.SetReadDeadline(time.Now().Add(readTimeout))
	if err == nil {
		method, err = c.reader.Peek(len("PRI "))
	}
	if err == nil && string(method) != "PRI " {
		c.dispatch()
		return
	}
	defer s.closeConnection(conn)
	if err == nil {
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		serveHTTP2(s, conn, c.peer, buffered)
	}
}

// closeConnection is called once per connection, by whichever goroutine reads it last.
func (s *server) closeConnection(conn net.Conn) {
	_ = conn.Close()
	s.connections.Delete(conn)
	s.connectionCount.Add(-1)
}

func (s *server) hasSpareConnections() bool {
	return s.connectionCount.Load()*100 <= int64(s.MaxConnections)*holdPercent
}

func (s *server) isServed(method, target string) bool {
	path, _, _ := strings.Cut(target, "?")
	return method == http.MethodPost && slices.Contains(s.Paths, path)
}

// The bodies of the responses that the server makes itself.
const (
	notFoundText = "expected a POST to a signaling path\n"
	tooLargeText = "request body is too large\n"
)
