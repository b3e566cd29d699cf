//nolint:staticcheck // http.ClientConn, which replaces http2.ClientConn, cannot send a PING.
package transport

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster/resolver"
)

const (
	// pingTimeout closes a connection. Healthy lossy links are silent for up to
	// 3 s; a second connection is opened well before, after getPingDelay.
	pingTimeout = 5 * time.Second
	// cdnPingInterval is the least time between PINGs to a CDN. Cloudflare closes a connection
	// for frequent ones, at a threshold that it does not publish.
	cdnPingInterval = 10 * time.Second
	// maxFreshReplyAge is far longer than a relay needs between two polls.
	maxFreshReplyAge = 200 * time.Millisecond
	// idleTimeout closes an unused connection if the front has not done so.
	idleTimeout = 10 * time.Minute
	// maxResponseHeaderBytes leaves room for a CDN's headers and cookies.
	maxResponseHeaderBytes = 32 << 10
)

// connection is one TCP connection to a front. Exactly one of http1 and http2 is set.
type connection struct {
	socket net.Conn
	// connectTo sets transport, and monitor, which is socket.
	transport *Transport
	monitor   *monitoredSocket
	http1     *http.ClientConn
	http2     *http2.ClientConn
	// isPingLate keeps new requests off an HTTP/2 connection whose PING is late. It
	// is retired only once another exists, since an overloaded front may refuse that.
	isPingLate atomic.Bool
	// replyTime is that of the last valid reply, or nil.
	replyTime atomic.Pointer[time.Time]
	// lastUseTime is when the connection was opened or last sent a request.
	lastUseTime atomic.Pointer[time.Time]
	// pingLimiter is nil unless the peer is a CDN.
	pingLimiter *rate.Limiter

	openTime          time.Time
	handshakeDuration time.Duration
	browser           browserKind
	host              string
	source            resolver.Source
	// address is invalid if a proxy or the application's dialer resolved host.
	address netip.Addr
	// failedAttempts preceded this connection in its dial.
	failedAttempts []Attempt

	// silenceMutex guards the last result of checkSilence, and the time of its last PING.
	silenceMutex sync.Mutex
	isSilent     bool
	probeTime    time.Time
}

// newConnection starts HTTP on stream, which is socket or a TLS connection over it.
func newConnection(ctx context.Context, socket, stream net.Conn, protocol string) (_ *connection, err error) {
	result := &connection{socket: socket, openTime: time.Now()}
	result.lastUseTime.Store(&result.openTime)
	if protocol == http2.NextProtoTLS {
		result.http2, err = (&http2.Transport{IdleConnTimeout: idleTimeout, MaxHeaderListSize: maxResponseHeaderBytes}).NewClientConn(&frameJoiner{Conn: stream})
	} else {
		// The scheme http stops net/http from adding its own TLS to stream. The address is not dialed.
		result.http1, err = (&http.Transport{
			DialContext:            func(context.Context, string, string) (net.Conn, error) { return stream, nil },
			IdleConnTimeout:        idleTimeout,
			MaxResponseHeaderBytes: maxResponseHeaderBytes,
		}).NewClientConn(ctx, "http", "front.invalid:80")
	}
	return result, err
}

// reserveRequest reports whether the connection takes one more request, and if
// so reserves it for the next roundTrip.
func (c *connection) reserveRequest() bool {
	if c.http2 != nil {
		return !c.isPingLate.Load() && c.http2.ReserveNewRequest()
	}
	return c.http1.Reserve() == nil
}

func (c *connection) isAvailable() bool {
	if c.http2 != nil {
		return !c.isPingLate.Load() && c.http2.CanTakeNewRequest()
	}
	return c.http1.Available() > 0
}

// isInUse reports whether a request is in progress or recent. Only a standby's, over HTTP/2, can outlast surplusIdleTimeout.
func (c *connection) isInUse() bool {
	return time.Since(*c.lastUseTime.Load()) < surplusIdleTimeout || c.http2 != nil && c.http2.State().StreamsActive > 0
}

func (c *connection) isClosed() bool {
	if c.http2 != nil {
		return c.http2.State().Closed
	}
	return c.http1.Err() != nil
}

func (c *connection) roundTrip(request *http.Request) (*http.Response, error) {
	c.lastUseTime.Store(new(time.Now()))
	request = c.browser.adaptRequest(request)
	if c.http2 != nil {
		return c.http2.RoundTrip(request)
	}
	return c.http1.RoundTrip(request)
}

// hasJustReplied reports whether a reply shows what a PING would, as it does for a relay's next poll.
func (c *connection) hasJustReplied() bool {
	replyTime := c.replyTime.Load()
	return replyTime != nil && time.Since(*replyTime) < maxFreshReplyAge
}

// isRecent reports whether the handshake still shows what a PING would.
func (c *connection) isRecent() bool { return time.Since(c.openTime) < maxUncheckedIdleDuration }

// allowPing reports whether an optional PING may be sent now, and counts it.
func (c *connection) allowPing() bool { return c.pingLimiter == nil || c.pingLimiter.Allow() }

// checkLiveness sends an HTTP/2 PING and closes the connection if no reply comes.
func (c *connection) checkLiveness(ctx context.Context, roundTrip *roundTripEstimate) bool {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(roundTrip.scaleTimeout(pingTimeout, 4), 2*roundTrip.getLateAnswerDelay()))
	defer cancel()
	if err := c.http2.Ping(ctx); err != nil {
		c.close()
		return false
	}
	roundTrip.recordPing(time.Since(startTime))
	c.isPingLate.Store(false)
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
