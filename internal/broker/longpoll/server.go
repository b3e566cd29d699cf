// Package longpoll serves small POST requests that are answered much later, over
// cleartext HTTP/1.1 and HTTP/2 with prior knowledge.
//
// net/http keeps a handler goroutine and two buffers for each waiting request:
// about 25 KiB. Here a handler returns at once and responds later from any
// goroutine, so a waiting request costs one idle connection or one small struct.
package longpoll

import (
	"bytes"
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

	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
	"pathfrost.org/pathfrost/internal/netutil/openfiles"
	"pathfrost.org/pathfrost/internal/netutil/rawconn"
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
	// firstReadSize fits a request with a proxy's headers.
	firstReadSize = 1536
	// These are the bytes that a connection holds without a request: before its protocol
	// is known, as HTTP/1.1, and as HTTP/2 with a header block in progress.
	newConnectionCost   = 8 << 10
	http1ConnectionCost = 1 << 10
	http2ConnectionCost = 96 << 10
	// sweepInterval is the resolution of the HTTP/1.1 timeouts.
	sweepInterval = 5 * time.Second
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
	// Respond sends the response, and does not keep body. It must be called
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
	// Path is one of Options.Paths.
	Path string
	// Body is valid only during Handle.
	Body []byte
	// Peer is the source of the connection. Client is the address that trusted
	// proxies forwarded, or Peer.
	Peer, Client netip.Addr
	// IsPeerTrusted is left false by the server, for a Handler that wraps another to set.
	IsPeerTrusted bool
	// IsForwarded means that the request has an X-Forwarded-For header.
	IsForwarded bool
}

// Handler serves requests.
type Handler interface {
	// Handle must not block. It may return nil.
	Handle(request Request, responder Responder) Canceler
}

// AddressResolver is implemented by httpserver.TrustedProxies.
type AddressResolver interface {
	ResolveClientAddress(peer netip.Addr, forwardedFor []string) netip.Addr
}

// Options configures Serve.
type Options struct {
	Handler Handler
	// Paths are the paths that accept POST. Any other request gets 404.
	Paths       []string
	MaxBodySize int
	// TrustedProxies is asked for each request.
	TrustedProxies AddressResolver
	// MaxConnections bounds the open connections. One beyond it is closed at once.
	// Zero derives it from the process's open-file limit.
	MaxConnections int
	// MemoryBudget bounds the bytes that all connections hold. If it is nil, the limit follows the host's memory.
	MemoryBudget *memorybudget.Budget
}

type server struct {
	Options
	driver          *driver
	connectionCount atomic.Int64
	// http1Connections holds each open *http1Connection as a key.
	http1Connections sync.Map
	// responseBuffers holds *[]byte.
	responseBuffers sync.Pool
}

// Serve answers requests on listener, which must be TCP, until ctx ends. It then
// closes the listener and every connection, and returns nil.
func Serve(ctx context.Context, listener net.Listener, options Options) (err error) {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	if options.MaxConnections == 0 {
		limit := openfiles.GetLimit()
		options.MaxConnections = limit - min(reservedDescriptors, limit/4)
	}
	if options.TrustedProxies == nil {
		options.TrustedProxies = httpserver.TrustedProxies{}
	}
	if options.MemoryBudget == nil {
		options.MemoryBudget = memorybudget.New(memorybudget.GetHostBudget())
	}
	s := &server{Options: options, responseBuffers: sync.Pool{New: func() any { return new([]byte) }}}
	var workers sync.WaitGroup
	defer workers.Wait()
	connectionContext, closeConnections := context.WithCancel(context.WithoutCancel(ctx))
	defer closeConnections()
	if s.driver, err = startDriver(connectionContext, &workers); err != nil {
		return err
	}
	workers.Go(func() { s.expireConnections(connectionContext) })
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil && s.connectionCount.Load() >= int64(s.MaxConnections):
			_ = conn.Close()
		case err == nil:
			s.connectionCount.Add(1)
			workers.Go(func() { s.serveConnection(connectionContext, conn) })
		case ctx.Err() != nil:
			time.Sleep(shutdownDelay)
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

// serveConnection tells the protocol by the first bytes.
func (s *server) serveConnection(ctx context.Context, conn net.Conn) {
	const http2Method = "PRI "
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	account := s.MemoryBudget.OpenAccount(func() { _ = conn.Close() })
	defer account.Close()
	account.Add(newConnectionCost)
	input, size := make([]byte, firstReadSize), 0
	err := conn.SetReadDeadline(time.Now().Add(readTimeout))
	if err == nil {
		size, err = io.ReadAtLeast(conn, input, len(http2Method))
	}
	if err == nil && !bytes.HasPrefix(input, []byte(http2Method)) {
		s.driver.adopt(s, conn, input[:size])
		return
	}
	if err == nil {
		serveHTTP2(s, rawconn.Wrap(conn), account, getPeerAddress(conn), input[:size])
	}
	_ = conn.Close()
	s.connectionCount.Add(-1)
}

func getPeerAddress(conn net.Conn) netip.Addr {
	return conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
}

func (s *server) initConnection(c *http1Connection, conn net.Conn, socket socket) {
	c.server, c.peer, c.socket, c.deadline = s, getPeerAddress(conn), socket, time.Now().Add(readTimeout)
	c.account = s.MemoryBudget.OpenAccount(c.abort)
	s.http1Connections.Store(c, nil)
}

// expireConnections applies the HTTP/1.1 timeouts until ctx ends. One sweep is
// cheaper than moving a timer for every request.
func (s *server) expireConnections(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			for c := range s.http1Connections.Range {
				c.(*http1Connection).abortIfExpired(now)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) hasSpareConnections() bool {
	return s.connectionCount.Load()*100 <= int64(s.MaxConnections)*holdPercent
}

// findPath returns the element of Paths that a request is for, or "" if it is not served.
func (s *server) findPath(method, target string) string {
	path, _, _ := strings.Cut(target, "?")
	if index := slices.Index(s.Paths, path); index >= 0 && method == http.MethodPost {
		return s.Paths[index]
	}
	return ""
}

// The bodies of the responses that the server makes itself.
const (
	notFoundText = "expected a POST to a signaling path\n"
	tooLargeText = "request body is too large\n"
)
