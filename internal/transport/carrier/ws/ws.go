// Package ws is the hop between a relay and a bridge: a WebSocket that carries the
// match token and then one binary message for each batch of datagrams.
package ws

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Path is where a bridge accepts carriers.
const Path = carrier.WebSocketPath

// closeTimeout bounds the writes that follow Close. They take longer only if the
// peer has stopped reading.
const closeTimeout = 100 * time.Millisecond

// buffer holds a message and the byte that shows it to be too large.
type buffer [carrier.MaxBatchSize + 1]byte

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// Conn implements carrier.Conn. It holds no message buffer while it waits for a
// message, and its errors have no addresses.
type Conn struct {
	webSocket *websocket.Conn
	socket    socket
	sendQueue *carrier.SendQueue
	closeOnce sync.Once
	// message and datagrams back the result of the last read.
	message   *buffer
	datagrams [][]byte
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dial connects to the bridge at baseURL. A nil roots means the system's roots.
// ctx covers only this call.
func Dial(ctx context.Context, baseURL string, roots *x509.CertPool) (*Conn, error) {
	// The batch is above TLS: a WebSocket client masks 4 KiB at a time, and each piece
	// would cost a TLS record.
	transport := new(batch.Conn)
	wrapDial := func(dial dialFunc) dialFunc {
		// net/http detaches its own context from ctx, and would dial on after Dial returns.
		return func(_ context.Context, network, address string) (_ net.Conn, err error) {
			if transport.Conn, err = dial(ctx, network, address); err != nil {
				return nil, err
			}
			return transport, nil
		}
	}
	tlsDialer := &tls.Dialer{Config: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}}
	httpTransport := &http.Transport{DialContext: wrapDial(new(net.Dialer).DialContext), DialTLSContext: wrapDial(tlsDialer.DialContext)}
	defer httpTransport.CloseIdleConnections()
	client := &http.Client{
		Transport: httpTransport,
		// A relay dials only the bridges that the directory lists.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	webSocket, _, err := websocket.Dial(ctx, baseURL+Path, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // Dial closes it.
	if err != nil {
		return nil, fmt.Errorf("dial bridge: %w", removeAddresses(err))
	}
	return newConn(webSocket, transport), nil
}

// Accept upgrades a relay's request, or writes an error response. It accepts any
// Origin: pages on any site may be relays, and the match token authorizes them.
// The Conn stays open after the handler returns. Behind a batch.Listener each
// message takes one system call.
func Accept(writer http.ResponseWriter, request *http.Request) (*Conn, error) {
	hijacked := &hijacker{ResponseWriter: writer}
	webSocket, err := websocket.Accept(hijacked, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, removeAddresses(err)
	}
	return newConn(webSocket, hijacked.conn), nil
}

func newConn(webSocket *websocket.Conn, transport net.Conn) *Conn {
	// readMessage enforces the limit without waiting to send a close frame.
	webSocket.SetReadLimit(-1)
	c := &Conn{webSocket: webSocket, socket: newSocket(transport)}
	c.sendQueue = carrier.NewSendQueue(c.writeMessage)
	return c
}

// WriteToken sends the match token. A relay calls it before WriteDatagrams.
func (c *Conn) WriteToken(token []byte) error { return c.writeMessage(token) }

// ReadToken returns a copy of the match token. A bridge calls it before ReadDatagrams.
func (c *Conn) ReadToken() ([]byte, error) {
	token, err := c.readMessage(carrier.MaxTokenSize)
	return slices.Clone(token), err
}

// ReadDatagrams implements carrier.Conn.
func (c *Conn) ReadDatagrams() ([][]byte, error) {
	clear(c.datagrams)
	message, err := c.readMessage(carrier.MaxBatchSize)
	if err != nil {
		return nil, err
	}
	c.datagrams, err = carrier.ParseBatch(c.datagrams[:0], message)
	return c.datagrams, err
}

func (c *Conn) readMessage(maxSize int) ([]byte, error) {
	if c.message != nil {
		bufferPool.Put(c.message)
		c.message = nil
	}
	messageType, reader, err := c.webSocket.Reader(context.Background())
	if err != nil {
		return nil, removeAddresses(err)
	}
	if messageType != websocket.MessageBinary {
		return nil, fmt.Errorf("%w: WebSocket message is not binary", carrier.ErrProtocol)
	}
	c.message = bufferPool.Get().(*buffer)
	for size := 0; ; {
		count, err := reader.Read(c.message[size : maxSize+1])
		switch size += count; {
		case size > maxSize:
			return nil, fmt.Errorf("%w: message exceeds %d bytes", carrier.ErrProtocol, maxSize)
		case err == io.EOF: //nolint:errorlint // Only the bare io.EOF ends a message; a wrapped one ends the connection.
			return c.message[:size], nil
		case err != nil:
			return nil, removeAddresses(err)
		}
	}
}

// WriteDatagrams implements carrier.Conn.
func (c *Conn) WriteDatagrams(datagrams [][]byte) error { return c.sendQueue.WriteDatagrams(datagrams) }

func (c *Conn) writeMessage(message []byte) error {
	return removeAddresses(c.socket.joinWrites(func() error {
		return c.webSocket.Write(context.Background(), websocket.MessageBinary, message)
	}))
}

// Close implements carrier.Conn, and never blocks. It skips the closing handshakes
// of WebSocket and TLS, which a vanished peer would never finish.
func (c *Conn) Close() error {
	c.closeOnce.Do(func() {
		// These calls fail only if the socket is already closed.
		_ = c.socket.SetWriteDeadline(time.Now().Add(closeTimeout))
		c.sendQueue.Shutdown(net.ErrClosed, func() {
			_ = c.socket.Close()
			_ = c.webSocket.CloseNow()
		})
	})
	return nil
}

// removeAddresses reduces err to its cause: net.OpError has both addresses, and a
// close frame has text that the peer chose.
func removeAddresses(err error) error {
	if operationError, isOperation := errors.AsType[*net.OpError](err); isOperation {
		return operationError.Err
	}
	if websocket.CloseStatus(err) != -1 || errors.Is(err, io.EOF) {
		return io.EOF
	}
	return err
}
