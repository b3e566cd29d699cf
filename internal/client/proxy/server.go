// Package proxy serves SOCKS5, SOCKS4a, HTTP CONNECT and plain HTTP on one port. It never
// resolves a name and never logs a destination.
package proxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/client/flowtable"
	"pathfrost.org/pathfrost/internal/netutil/openfiles"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// handshakeTimeout bounds how long a connection without a request holds a descriptor.
	handshakeTimeout = 30 * time.Second
	// handshakeGrace is the last part of it, which begins only when this process runs.
	handshakeGrace = 5 * time.Second
	// maxConnections is twice a session's stream limit, so that the session's own
	// refusal, which has a reply code, comes first.
	maxConnections = 2048
	// maxHeadSize bounds an HTTP request or response head. Servers allow 8 to 64 KiB.
	maxHeadSize = 64 << 10
	// refusalTimeout bounds the discarding of input after a refusal. Closing a
	// socket with unread input would send a reset that can overtake the reply.
	refusalTimeout = time.Second
	// acceptRetryDelay lets descriptors become free after Accept failed.
	acceptRetryDelay = 100 * time.Millisecond
	// maxHostLength is the limit of both DNS and SOCKS5.
	maxHostLength = 255
)

// Stream is a connection to a destination.
type Stream interface {
	splice.Stream
	Reset(code session.Code)
}

// DialFunc opens a stream to "host:port". A *session.OpenError selects the reply
// code; the text of any error is shown to HTTP applications. ctx covers only the call.
type DialFunc func(ctx context.Context, destination string) (Stream, error)

// Tunnel is the proxy's way to destinations.
type Tunnel struct {
	Dial DialFunc
	// DialWithHello, if set, replaces Dial for SOCKS and CONNECT requests to HTTPSPort. They are confirmed at
	// once, which saves a round trip, and a failed dial resets them.
	DialWithHello HelloDialFunc
	// ListenPacket opens a UDP flow, which takes udp.Address values. Its errors are those of Dial.
	ListenPacket func(ctx context.Context) (net.PacketConn, error)
	// ListenPacketEarly, if set, is for a protocol that reports no success. The proxy does not use it.
	ListenPacketEarly flowtable.ListenFunc
	// ControlSocket, if set, prepares the UDP socket of each association.
	ControlSocket func(network, address string, socket syscall.RawConn) error
}

// Serve accepts connections until ctx ends, then ends those that are open as
// splice.Run does, and waits for them. It closes listener.
func Serve(ctx context.Context, listener *net.TCPListener, tunnel Tunnel, logger *slog.Logger) {
	AcceptConnections(ctx, listener, logger, func(socket *net.TCPConn) { serveConnection(ctx, socket, readRequest, tunnel, logger) })
}

// AcceptConnections runs serve for each connection until ctx ends, and waits for those calls. It closes
// listener. Each socket is closed after serve, with a reset unless serve has closed it cleanly.
func AcceptConnections(ctx context.Context, listener *net.TCPListener, logger *slog.Logger, serve func(socket *net.TCPConn)) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	slots := make(chan struct{}, maxConnections)
	refusalLog := rate.Sometimes{Interval: time.Minute}
	for {
		socket, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			logger.Warn("the proxy cannot accept a connection", "error", errors.Unwrap(err))
			time.Sleep(acceptRetryDelay)
			continue
		}
		_ = splice.ResetOnClose(socket)
		if openfiles.CheckConn(socket) != nil {
			_ = socket.Close()
			refusalLog.Do(func() {
				logger.Warn("the proxy refuses connections near the limit on open files; raise it with ulimit -n", "limit", openfiles.GetLimit())
			})
			continue
		}
		select {
		case slots <- struct{}{}:
			handlers.Go(func() {
				defer func() { <-slots }()
				defer socket.Close()
				serve(socket)
			})
		default:
			_ = socket.Close()
		}
	}
}

// request is a parsed request of any protocol.
type request struct {
	destination string
	// successReply precedes the destination's bytes.
	successReply []byte
	// replyPrefix starts every reply, whether of success or failure.
	replyPrefix []byte
	// formatFailure returns the reply for a failed dial. It is nil after confirmBeforeDial.
	formatFailure func(dialErr error) []byte
	// head is set for plain HTTP.
	head *requestHead
	// isAssociation is set for UDP ASSOCIATE, which has no destination. applicationPort
	// is the source port that the application announced, or 0.
	isAssociation   bool
	applicationPort uint16
}

// requestError is a malformed or unsupported request. Its text has no destination.
type requestError struct {
	reason string
	reply  []byte
}

func (e *requestError) Error() string { return e.reason }

// input is a connection's buffered input, whose source and limit can be replaced.
type input struct {
	*bufio.Reader
	source io.LimitedReader
}

func newInput(source io.Reader) *input {
	in := &input{source: io.LimitedReader{R: source, N: maxHeadSize}}
	in.Reader = bufio.NewReader(&in.source)
	return in
}

// readRequest selects the protocol by the first byte: an HTTP method is text.
func readRequest(in *input, output io.Writer) (*request, error) {
	first, err := in.Peek(1)
	if err != nil {
		return nil, err
	}
	switch first[0] {
	case socksVersion:
		return readSOCKSRequest(in.Reader, output)
	case socks4Version:
		return readSOCKS4Request(in.Reader)
	case tlsHandshakeRecord:
		return nil, newHTTPRequestError("the proxy does not use TLS: write its address as http:// or socks5h://")
	default:
		return readHTTPRequest(in)
	}
}

func serveConnection(ctx context.Context, socket *net.TCPConn, read func(*input, io.Writer) (*request, error), tunnel Tunnel, logger *slog.Logger) {
	stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer stopClosing()
	endHandshake := limitHandshake(socket)
	in := newInput(socket)
	parsed, err := read(in, socket)
	endHandshake()
	if refusal := (*requestError)(nil); errors.As(err, &refusal) {
		logger.Warn("the proxy refused a request", "reason", refusal.reason)
		refuseConnection(socket, refusal.reply)
	}
	if err != nil {
		return
	}
	if parsed.isAssociation {
		serveAssociation(ctx, socket, in, parsed, tunnel)
		return
	}

	dial := tunnel.Dial
	if tunnel.DialWithHello != nil && parsed.head == nil && strings.HasSuffix(parsed.destination, ":"+strconv.Itoa(HTTPSPort)) {
		if dial, err = confirmBeforeDial(socket, in, parsed, tunnel.DialWithHello); err != nil {
			return
		}
	}
	var stream Stream
	sentCount, err := dialWhileConnected(ctx, socket, in, parsed, func(ctx context.Context) (abort func(), err error) {
		stream, err = dial(ctx, parsed.destination)
		return func() { stream.Reset(session.CodeAborted) }, err
	})
	if err != nil {
		if parsed.formatFailure != nil {
			refuseConnection(socket, parsed.formatFailure(err)[sentCount:])
		}
		return
	}
	if parsed.head != nil {
		stream = startHTTPConnection(parsed, stream, in, sentCount, tunnel.Dial)
	} else {
		err = startTunnel(socket, stream, parsed.successReply[sentCount:], in)
	}
	resetStream := func() { stream.Reset(session.CodeAborted) }
	if err != nil || !stopClosing() {
		resetStream()
		return
	}
	_ = splice.Run(ctx, socket, stream, resetStream)
}

// limitHandshake fails the calls of socket after handshakeTimeout. A deadline that was set at once would expire
// while this process is suspended, and reset an application whose request arrived in time.
func limitHandshake(socket net.Conn) (endHandshake func()) {
	isSet := make(chan struct{})
	timer := time.AfterFunc(handshakeTimeout-handshakeGrace, func() {
		defer close(isSet)
		_ = socket.SetDeadline(time.Now().Add(handshakeGrace))
	})
	return func() {
		if !timer.Stop() {
			<-isSet
			_ = socket.SetDeadline(time.Time{})
		}
	}
}

// startTunnel sends the reply and forwards bytes that followed the request.
func startTunnel(socket *net.TCPConn, stream Stream, reply []byte, in *input) error {
	if _, err := socket.Write(reply); err != nil {
		return err
	}
	// If the stream has failed, the splice delivers what it had received before the reset.
	_, _ = io.CopyN(stream, in, int64(in.Buffered()))
	return nil
}

func refuseConnection(socket *net.TCPConn, reply []byte) {
	_ = socket.SetDeadline(time.Now().Add(refusalTimeout))
	_, _ = socket.Write(reply)
	_ = socket.CloseWrite()
	_, _ = io.Copy(io.Discard, socket)
	_ = splice.CloseCleanly(socket)
}

// ValidateDestination returns an error unless destination is "host:port" with a
// printable host and a numeric port. The error does not repeat the destination.
func ValidateDestination(destination string) error {
	host, port, err := net.SplitHostPort(destination)
	if err != nil {
		return errors.New("destination is not host:port")
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || len(port) > len("65535") {
		return errors.New("destination port is not a number from 1 to 65535")
	}
	if len(host) == 0 || len(host) > maxHostLength {
		return fmt.Errorf("destination host has %d bytes, expected 1 to %d", len(host), maxHostLength)
	}
	// A slash would make the exit take the destination for a DNS lookup.
	if strings.ContainsFunc(host, isSpaceOrControl) || strings.Contains(host, "/") {
		return errors.New("destination host contains a space, a slash or a control character")
	}
	return nil
}

func isSpaceOrControl(character rune) bool { return character <= ' ' || character == 0x7f }
