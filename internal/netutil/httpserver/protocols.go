package httpserver

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
)

// protocolListener does the TLS handshakes, passes each connection that starts with the preface of
// HTTP/2 to serveHTTP2, and returns the others from Accept.
type protocolListener struct {
	net.Listener
	server *Server
	// tlsConfig is nil for cleartext.
	tlsConfig *tls.Config
	results   chan acceptResult
	closed    chan struct{}
	closing   sync.Once
}

type acceptResult struct {
	conn net.Conn
	err  error
}

func (s *Server) startProtocolListener(listener net.Listener, tlsConfig *tls.Config) net.Listener {
	l := &protocolListener{Listener: listener, server: s, tlsConfig: tlsConfig, results: make(chan acceptResult), closed: make(chan struct{})}
	go l.acceptConnections()
	return l
}

// acceptConnections leaves errors to net/http, which waits before it asks for the next result.
func (l *protocolListener) acceptConnections() {
	for {
		conn, err := l.Listener.Accept()
		if err == nil {
			go l.selectProtocol(conn)
		} else if !l.passResult(acceptResult{err: err}) {
			return
		}
	}
}

func (l *protocolListener) passResult(result acceptResult) (isTaken bool) {
	select {
	case l.results <- result:
		return true
	case <-l.closed:
		return false
	}
}

func (l *protocolListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.conn, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *protocolListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// selectProtocol has a goroutine of its own, so that the stack which the handshake needs is freed.
func (l *protocolListener) selectProtocol(socket net.Conn) {
	if !l.server.connections.addHandshake(socket) {
		return
	}
	conn := socket
	if l.tlsConfig != nil {
		conn = tls.Server(socket, l.tlsConfig)
	}
	l.server.limiter.markIdle(conn, true)
	_ = conn.SetDeadline(time.Now().Add(readTimeout)) // The first read makes the handshake, and reports any failure.
	firstInput, err := readPreface(conn)
	l.server.connections.removeHandshake(socket)
	switch {
	case errors.Join(err, conn.SetDeadline(time.Time{})) != nil:
		_ = conn.Close()
	case string(firstInput) == http2.ClientPreface:
		l.server.serveHTTP2(conn, firstInput)
	case !l.passResult(acceptResult{conn: &http1Conn{conn, findAccount(conn), firstInput}}):
		_ = conn.Close()
	}
}

// readPreface reads until its result is the preface, or cannot be.
func readPreface(conn net.Conn) ([]byte, error) {
	buffer, size := make([]byte, len(http2.ClientPreface)), 0
	for size < len(buffer) && strings.HasPrefix(http2.ClientPreface, string(buffer[:size])) {
		count, err := conn.Read(buffer[size:])
		if size += count; count == 0 && err != nil {
			return nil, err
		}
	}
	return buffer[:size], nil
}

// http1Conn returns firstInput first. net/http cannot see the TLS under it.
type http1Conn struct {
	net.Conn
	account    *memorybudget.Account
	firstInput []byte
}

func (c *http1Conn) Read(buffer []byte) (size int, err error) {
	if len(c.firstInput) > 0 {
		size = copy(buffer, c.firstInput)
		c.firstInput = c.firstInput[size:]
	} else {
		size, err = c.Conn.Read(buffer)
	}
	// TLS may hold further requests of a connection that has been evicted.
	if !c.account.WaitForEvictions() {
		return 0, net.ErrClosed
	}
	return size, err
}

// NetConn returns the next lower layer, as that of tls.Conn does.
func (c *http1Conn) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http end a response with a FIN before it closes.
func (c *http1Conn) CloseWrite() error { return closeWrite(c.Conn) }
