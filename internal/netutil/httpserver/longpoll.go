package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/netutil/http2server"
)

const (
	// maxLongPollStreams is net/http's limit, on which proxies base their connection pools.
	maxLongPollStreams = 250
	// maxLongPollBufferedSize holds two large responses, or 250 signaling requests of usual size.
	maxLongPollBufferedSize = 512 << 10
)

// longPollListener finds the protocol of each connection, and serves HTTP/2 with
// http2server. Accept returns all other connections, failed ones included, for net/http.
type longPollListener struct {
	net.Listener
	// tlsConfig is nil for cleartext.
	tlsConfig *tls.Config
	options   *http2server.Options
	handler   http.Handler
	logger    *slog.Logger
	accepted  chan acceptResult
	// connections counts the goroutines that own a socket.
	connections sync.WaitGroup
	// draining ends at Close, and closing ends when the remaining connections are to be closed.
	draining, closing           context.Context
	startDraining, startClosing context.CancelFunc
}

type acceptResult struct {
	conn net.Conn
	err  error
}

func newLongPollListener(listener net.Listener, tlsConfig *tls.Config, handler http.Handler, maxBodySize int, logger *slog.Logger) *longPollListener {
	l := &longPollListener{
		Listener: listener, tlsConfig: tlsConfig, handler: handler, logger: logger, accepted: make(chan acceptResult),
		options: &http2server.Options{
			MaxStreams: maxLongPollStreams, MaxHeaderSize: maxHeaderBytes, MaxBodySize: maxBodySize, MaxBufferedSize: maxLongPollBufferedSize,
			ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		},
	}
	if tlsConfig != nil && !slices.Contains(l.tlsConfig.NextProtos, http2.NextProtoTLS) {
		l.tlsConfig.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	}
	l.draining, l.startDraining = context.WithCancel(context.Background())
	l.closing, l.startClosing = context.WithCancel(context.Background())
	l.connections.Go(l.acceptConnections)
	return l
}

func (l *longPollListener) acceptConnections() {
	for {
		socket, err := l.Listener.Accept()
		if err == nil {
			l.connections.Go(func() { l.dispatchConnection(socket) })
		} else if !l.passResult(acceptResult{err: err}) || errors.Is(err, net.ErrClosed) {
			// net/http waits after an error, which paces this loop too.
			return
		}
	}
}

func (l *longPollListener) dispatchConnection(socket net.Conn) {
	stopClosing := context.AfterFunc(l.closing, func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(readTimeout)) // The next read reports a closed socket.
	conn, isHTTP2 := l.negotiateProtocol(socket)
	if isHTTP2 {
		// A new goroutine, because the handshake has grown this one's stack.
		l.connections.Go(func() {
			defer stopClosing()
			http2server.ServeConn(l.draining, conn, nil, l.options, http2server.AdaptHandler(l.handler, conn, l.logger))
		})
		return
	}
	stopClosing()
	_ = socket.SetDeadline(time.Time{})
	if !l.passResult(acceptResult{conn: conn}) {
		_ = socket.Close()
	}
}

func (l *longPollListener) negotiateProtocol(socket net.Conn) (_ net.Conn, isHTTP2 bool) {
	if l.tlsConfig != nil {
		conn := tls.Server(socket, l.tlsConfig)
		return conn, conn.Handshake() == nil && conn.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS
	}
	const http2Method = "PRI "
	input := bufio.NewReader(socket)
	firstBytes, err := input.Peek(len(http2Method))
	if err != nil {
		_ = socket.Close() // net/http would wait for a request once more.
	}
	return bufferedConn{socket, input}, string(firstBytes) == http2Method
}

type bufferedConn struct {
	net.Conn
	input *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

// CloseWrite lets net/http end a response with a FIN before it closes.
func (c bufferedConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (l *longPollListener) passResult(result acceptResult) bool {
	select {
	case l.accepted <- result:
		return true
	case <-l.draining.Done():
		return false
	}
}

func (l *longPollListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.accepted:
		return result.conn, result.err
	case <-l.draining.Done():
		return nil, net.ErrClosed
	}
}

// Close also tells the HTTP/2 peers to send no new request.
func (l *longPollListener) Close() error {
	l.startDraining()
	return l.Listener.Close()
}

// closeConnections closes the listener, and lets requests finish until ctx ends.
func (l *longPollListener) closeConnections(ctx context.Context) {
	_ = l.Close() // net/http may have closed it already.
	defer l.startClosing()
	defer context.AfterFunc(ctx, l.startClosing)()
	l.connections.Wait()
}
