//nolint:staticcheck // http.ClientConn, which replaces http2.ClientConn, cannot send a PING.
package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

const (
	// connectTimeout bounds DNS, TCP and TLS together. It allows three lost
	// packets in a row; other fronts are tried in the meantime.
	connectTimeout = 10 * time.Second
	// pingTimeout closes a connection. Healthy lossy links are silent for up to
	// 3 s; a second connection is opened well before, at connection.pingDelay.
	pingTimeout = 5 * time.Second
	// minPingDelay and maxPingDelay bound connection.pingDelay.
	minPingDelay = 500 * time.Millisecond
	maxPingDelay = 2 * time.Second
	// idleTimeout closes an unused connection if the front has not done so.
	idleTimeout = 10 * time.Minute
	// maxResponseHeaderBytes leaves room for a CDN's headers and cookies.
	maxResponseHeaderBytes = 32 << 10
)

// connection is one TCP connection to a front. Exactly one of http1 and http2 is set.
type connection struct {
	socket net.Conn
	http1  *http.ClientConn
	http2  *http2.ClientConn
	// pingDelay is how long a PING may take before the connection is suspect:
	// twice the handshake, which is about four round trips.
	pingDelay time.Duration
	// isSuspect keeps new requests off an HTTP/2 connection whose PING is late. It
	// is retired only once another exists, since an overloaded front may refuse that.
	isSuspect atomic.Bool
}

// dialConnection connects to target. A URL with the scheme http gets HTTP/1.1
// without TLS.
func (t *Transport) dialConnection(target route, pass []byte) (*connection, *FrontError) {
	ctx, cancel := context.WithTimeout(t.lifetime, connectTimeout)
	defer cancel()
	parsed, err := url.Parse(target.baseURL)
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return nil, newFrontError(target, StageConnect, fmt.Errorf("%q is not an http or https URL", target.baseURL))
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort))
	startTime := time.Now()
	socket, err := t.options.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, newFrontError(target, StageConnect, err)
	}
	stream, protocol := socket, ""
	if parsed.Scheme == "https" {
		tlsConn, err := handshakeAsBrowser(ctx, socket, parsed.Hostname(), t.store.Current().WebRoot, pass)
		if err != nil {
			_ = socket.Close()
			return nil, newFrontError(target, StageTLS, err)
		}
		stream, protocol = tlsConn, tlsConn.ConnectionState().NegotiatedProtocol
	}
	result := &connection{socket: socket, pingDelay: min(max(2*time.Since(startTime), minPingDelay), maxPingDelay)}
	if protocol == http2.NextProtoTLS {
		result.http2, err = (&http2.Transport{IdleConnTimeout: idleTimeout, MaxHeaderListSize: maxResponseHeaderBytes}).NewClientConn(stream)
	} else {
		// The scheme http stops net/http from adding its own TLS to stream.
		result.http1, err = (&http.Transport{
			DialContext:            func(context.Context, string, string) (net.Conn, error) { return stream, nil },
			IdleConnTimeout:        idleTimeout,
			MaxResponseHeaderBytes: maxResponseHeaderBytes,
		}).NewClientConn(ctx, "http", address)
	}
	if err != nil {
		_ = socket.Close()
		return nil, newFrontError(target, StageRequest, err)
	}
	return result, nil
}

// reserveRequest reports whether the connection takes one more request, and if
// so reserves it for the next roundTrip.
func (c *connection) reserveRequest() bool {
	if c.http2 != nil {
		return !c.isSuspect.Load() && c.http2.ReserveNewRequest()
	}
	return c.http1.Reserve() == nil
}

func (c *connection) isAvailable() bool {
	if c.http2 != nil {
		return !c.isSuspect.Load() && c.http2.CanTakeNewRequest()
	}
	return c.http1.Available() > 0
}

func (c *connection) isClosed() bool {
	if c.http2 != nil {
		return c.http2.State().Closed
	}
	return c.http1.Err() != nil
}

func (c *connection) roundTrip(request *http.Request) (*http.Response, error) {
	if c.http2 != nil {
		return c.http2.RoundTrip(request)
	}
	return c.http1.RoundTrip(request)
}

// checkLiveness sends an HTTP/2 PING and closes the connection if no reply comes.
func (c *connection) checkLiveness(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	if err := c.http2.Ping(ctx); err != nil {
		c.close()
		return false
	}
	c.isSuspect.Store(false)
	return true
}

// retire lets requests in progress finish and then closes the connection.
func (c *connection) retire() {
	if c.http2 != nil {
		c.http2.SetDoNotReuse()
		if state := c.http2.State(); state.StreamsActive+state.StreamsReserved == 0 {
			c.close()
		}
	} else if c.http1.InFlight() == 0 {
		c.close()
	}
}

// close closes the socket first, since TLS would wait to write an alert to a
// dead peer.
func (c *connection) close() {
	_ = c.socket.Close()
	if c.http2 != nil {
		_ = c.http2.Close()
	} else {
		_ = c.http1.Close()
	}
}
