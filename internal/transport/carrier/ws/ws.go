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

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Path is where a bridge accepts carriers.
const Path = carrier.WebSocketPath

// maxFrameHeaderSize is that of a masked frame with a 64-bit length.
const maxFrameHeaderSize = 14

// buffer holds a frame, or a message and the byte that shows it to be too large.
type buffer [carrier.MaxMessageSize + maxFrameHeaderSize]byte

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// Conn implements carrier.MessageConn. It holds no message buffer while it waits
// for a message, and its errors have no addresses.
type Conn struct {
	socket *websocket.Conn
	// transport is nil on a bridge, which batches below TLS.
	transport *batchConn
	// writeMutex serializes batches.
	writeMutex sync.Mutex
	// message backs the result of the last ReadMessage.
	message *buffer
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dial connects to the bridge at baseURL. A nil roots means the system's roots.
// ctx covers only this call.
func Dial(ctx context.Context, baseURL string, roots *x509.CertPool) (*Conn, error) {
	transport := new(batchConn)
	wrapDial := func(dial dialFunc) dialFunc {
		// net/http detaches its own context from ctx, and would dial on after Dial returns.
		return func(_ context.Context, network, address string) (_ net.Conn, err error) {
			if transport.Conn.Conn, err = dial(ctx, network, address); err != nil {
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
	socket, _, err := websocket.Dial(ctx, baseURL+Path, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // Dial closes it.
	if err != nil {
		return nil, fmt.Errorf("dial bridge: %w", removeAddresses(err))
	}
	return newConn(socket, transport), nil
}

// Accept upgrades a relay's request, or writes an error response. It accepts any
// Origin: pages on any site may be relays, and the match token authorizes them.
// The Conn stays open after the handler returns.
func Accept(writer http.ResponseWriter, request *http.Request) (*Conn, error) {
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, removeAddresses(err)
	}
	return newConn(socket, nil), nil
}

func newConn(socket *websocket.Conn, transport *batchConn) *Conn {
	// ReadMessage enforces the limit without waiting to send a close frame.
	socket.SetReadLimit(-1)
	return &Conn{socket: socket, transport: transport}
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
	write := func() error { return c.socket.Write(context.Background(), websocket.MessageBinary, message) }
	if c.transport == nil {
		return removeAddresses(write())
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return removeAddresses(c.transport.writeBatch(write))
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
