// Package ws is the hop between a relay and a bridge: a WebSocket with one
// binary message for each hop message.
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
	"sync"

	"github.com/coder/websocket"

	"pathfrost.org/pathfrost/internal/carrier"
)

// Path is where a bridge accepts carriers.
const Path = carrier.WebSocketPath

// buffer has one spare byte, which detects an oversized message.
type buffer [carrier.MaxMessageSize + 1]byte

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// Conn implements carrier.MessageConn. It holds no message buffer while it waits
// for a message, and its errors have no addresses.
type Conn struct {
	socket *websocket.Conn
	// message backs the result of the last ReadMessage.
	message *buffer
}

// Dial connects to the bridge at baseURL. A nil roots means the system's roots.
// ctx covers only this call.
func Dial(ctx context.Context, baseURL string, roots *x509.CertPool) (*Conn, error) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}}
	defer transport.CloseIdleConnections()
	client := &http.Client{
		Transport: transport,
		// A relay dials only the bridges that the directory lists.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	socket, _, err := websocket.Dial(ctx, baseURL+Path, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // Dial closes it.
	if err != nil {
		return nil, fmt.Errorf("dial bridge: %w", removeAddresses(err))
	}
	return newConn(socket), nil
}

// Accept upgrades a relay's request, or writes an error response. It accepts any
// Origin: pages on any site may be relays, and the match token authorizes them.
// The Conn stays open after the handler returns.
func Accept(writer http.ResponseWriter, request *http.Request) (*Conn, error) {
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, removeAddresses(err)
	}
	return newConn(socket), nil
}

func newConn(socket *websocket.Conn) *Conn {
	// ReadMessage enforces the limit without waiting to send a close frame.
	socket.SetReadLimit(-1)
	return &Conn{socket: socket}
}

// ReadMessage implements carrier.MessageConn.
func (c *Conn) ReadMessage() ([]byte, error) {
	if c.message != nil {
		bufferPool.Put(c.message)
		c.message = nil
	}
	messageType, reader, err := c.socket.Reader(context.Background())
	if err != nil {
		return nil, removeAddresses(err)
	}
	if messageType != websocket.MessageBinary {
		return nil, fmt.Errorf("%w: WebSocket message is not binary", carrier.ErrProtocol)
	}
	c.message = bufferPool.Get().(*buffer)
	for size := 0; size <= carrier.MaxMessageSize; {
		count, err := reader.Read(c.message[size:])
		size += count
		// Only the bare io.EOF ends a message; a wrapped one ends the connection.
		if err == io.EOF && size <= carrier.MaxMessageSize { //nolint:errorlint // See above.
			return c.message[:size], nil
		}
		if err != nil && size <= carrier.MaxMessageSize {
			return nil, removeAddresses(err)
		}
	}
	return nil, fmt.Errorf("%w: message exceeds %d bytes", carrier.ErrProtocol, carrier.MaxMessageSize)
}

// WriteMessage implements carrier.MessageConn.
func (c *Conn) WriteMessage(message []byte) error {
	return removeAddresses(c.socket.Write(context.Background(), websocket.MessageBinary, message))
}

// Close implements carrier.MessageConn. It skips the closing handshake, which a
// vanished peer would never finish.
func (c *Conn) Close() error {
	_ = c.socket.CloseNow() // It fails only if already closed.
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
