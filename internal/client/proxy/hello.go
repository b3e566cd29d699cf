package proxy

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"time"
)

const (
	// HTTPSPort is the only port whose connections are confirmed before their dial. Others rarely start with TLS.
	HTTPSPort = 443
	// MaxHelloSize is twice a browser's ClientHello with post-quantum keys.
	MaxHelloSize = 4096
	// helloTimeout delays the dial of an application that waits for its server to send first.
	helloTimeout        = 100 * time.Millisecond
	tlsRecordHeaderSize = 5
	tlsMajorVersion     = 3
)

// HelloDialFunc is a DialFunc that writes hello, which may be empty, without waiting for the dial.
type HelloDialFunc func(ctx context.Context, destination string, hello []byte) (Stream, error)

// getHelloSize returns the size of the TLS handshake record that starts with prefix. It is 0 for
// other data, and above MaxHelloSize.
func getHelloSize(prefix []byte) int {
	if len(prefix) < tlsRecordHeaderSize || prefix[0] != tlsHandshakeRecord || prefix[1] != tlsMajorVersion {
		return 0
	}
	if size := tlsRecordHeaderSize + int(binary.BigEndian.Uint16(prefix[3:])); size <= MaxHelloSize {
		return size
	}
	return 0
}

// DialWithPayload is Dial followed by a write of payload. If t has DialWithHello, a hello at its start goes with the dial.
func (t Tunnel) DialWithPayload(ctx context.Context, destination string, payload []byte) (stream Stream, err error) {
	if size := getHelloSize(payload); t.DialWithHello != nil && size <= len(payload) {
		stream, err = t.DialWithHello(ctx, destination, payload[:size])
		payload = payload[size:]
	} else {
		stream, err = t.Dial(ctx, destination)
	}
	if err == nil {
		_, _ = stream.Write(payload) // If the stream has failed, a splice delivers what it had received before the reset.
	}
	return stream, err
}

// ReadHello consumes and returns the first TLS record of conn from reader, which buffers conn. It consumes nothing
// if that is late, incomplete or above MaxHelloSize, or is no handshake. Only a handshake may be sent before the dial
// has succeeded: a dial that moves to another bridge repeats it, which TLS tolerates and other protocols may not.
func ReadHello(conn net.Conn, reader *bufio.Reader) ([]byte, error) {
	_ = conn.SetReadDeadline(time.Now().Add(helloTimeout))
	defer func() { _ = conn.SetReadDeadline(time.Time{}) }()
	record, err := reader.Peek(tlsRecordHeaderSize)
	if err == nil {
		record, err = reader.Peek(getHelloSize(record))
	}
	// The TUN stack's timeout is not os.ErrDeadlineExceeded.
	if errors.Is(err, io.EOF) || os.IsTimeout(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	hello := slices.Clone(record)
	_, err = reader.Discard(len(hello))
	return hello, err
}

// confirmBeforeDial sends the success reply of parsed, and returns a dial that carries the application's hello.
// It leaves parsed without any reply, so that a failed dial is a reset.
func confirmBeforeDial(socket *net.TCPConn, in *input, parsed *request, dial HelloDialFunc) (DialFunc, error) {
	if _, err := socket.Write(parsed.successReply); err != nil {
		return nil, err
	}
	parsed.successReply, parsed.replyPrefix, parsed.formatFailure = nil, nil, nil
	hello, err := ReadHello(socket, in.Reader)
	return func(ctx context.Context, destination string) (Stream, error) { return dial(ctx, destination, hello) }, err
}
