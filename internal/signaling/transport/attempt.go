package transport

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

// pingInterval is how often a connection is checked while a request waits
// on it, so that a long poll does not sit out its 20 s on a dead connection.
// One PING for each poll costs a front about as much as the poll itself.
const pingInterval = 11 * time.Second

const (
	// lossProbeCount PINGs, half a round trip apart, cover a request, a relay's answer and the reply.
	lossProbeCount       = 6
	minLossProbeInterval = 100 * time.Millisecond
)

// message is the request of one Post or Preconnect.
type message struct {
	signaling.Request
	// isPreconnect means that only a connection is made.
	isPreconnect bool
	// detectsBlocks means that the user waits, so that a silent front causes dials of several others. runExchange sets it.
	detectsBlocks bool
	// winner is the front that ended the exchange.
	winner *front
	// copyCount counts the attempts that may have passed Body to a broker.
	copyCount atomic.Int32
}

type eventKind int

const (
	// eventReused: the request is going out on an existing connection.
	eventReused eventKind = iota
	// eventStalled: a SYN or a ClientHello is overdue.
	eventStalled
	// eventUnacknowledged: the front's kernel acknowledges nothing on the request's connection.
	eventUnacknowledged
	// eventConfirmed: a handshake, a PING or the end of that silence showed that the front is reachable.
	eventConfirmed
	// eventFinished: the attempt has a reply or an error.
	eventFinished
)

// event is an attempt's report to its exchange.
type event struct {
	attempt    *attempt
	kind       eventKind
	connection *connection
	reply      []byte
	err        *FrontError
	// recovery is set by eventStalled.
	recovery recoveryCheck
}

// attempt is one request to one front. Its exchange owns the fields, and changes only the last three after the start.
type attempt struct {
	// isProbe is set if the refusingFront is next, and must be tried after one stagger in any case.
	isProbe bool
	front   *front
	cancel  context.CancelFunc
	// isRedial marks the second attempt on a front whose existing connection
	// was overdue, or whose broker failed. There is no third.
	isRedial bool
	// isSpeculative and causeRecovery are those of dialWait.
	isSpeculative bool
	causeRecovery recoveryCheck
	// replacedConnection, if set, is silent. The attempt dials beside it after startDelay.
	replacedConnection *connection
	startDelay         time.Duration
	// reusedConnection is set while a redial could still help.
	reusedConnection *connection
	// unacknowledgedConnection is set by eventUnacknowledged.
	unacknowledgedConnection *connection
	isConfirmed              bool
}

// runAttempt sends request to the front of current, or only connects for a Preconnect. It returns
// an eventFinished.
func (t *Transport) runAttempt(ctx context.Context, current *attempt, request *message, report func(event)) event {
	target, wait := current.front, dialWait{resumeDeadline: request.ResumeDeadline, isSpeculative: current.isSpeculative, causeRecovery: current.causeRecovery}
	if current.startDelay > 0 && backoff.Sleep(ctx, current.startDelay) != nil {
		return event{kind: eventFinished, err: newFrontError(StageConnect, ctx.Err())}
	}
	if request.detectsBlocks {
		wait.onStalled = func(recovery recoveryCheck) { report(event{kind: eventStalled, recovery: recovery}) }
	}
	if request.isPreconnect {
		conn, isFresh, err := target.getConnection(ctx, wait, func(c *connection) bool { return c != current.replacedConnection && c.isAvailable() })
		if err == nil && request.IsUrgent {
			err = t.confirmConnection(ctx, conn, isFresh, report)
		}
		return event{kind: eventFinished, err: err}
	}
	httpRequest, err := target.newRequest(request.Path, request.Body)
	if err != nil {
		return event{kind: eventFinished, err: newFrontError(StageRequest, err)}
	}
	conn, isFresh, frontError := target.getConnection(ctx, wait, func(c *connection) bool { return c != current.replacedConnection && c.reserveRequest() })
	if frontError != nil && !current.isRedial {
		conn = target.reserveLateConnection()
	}
	if conn == nil {
		return event{kind: eventFinished, err: frontError}
	}
	ctx, cancel := context.WithTimeout(ctx, t.roundTrip.scaleTimeout(t.replyTimeout, 4))
	defer cancel()
	if !isFresh {
		report(event{kind: eventReused, connection: conn})
	}
	request.copyCount.Add(1) // Post reads it after eventConfirmed or after cancelling ctx, so no uncounted copy is sent.
	// Without a PING, which HTTP/1.1 lacks and a CDN limits, only the hedge delay reveals a dead connection.
	isConfirmed := isFresh || conn.http2 == nil || request.Path == signaling.RelayPath && conn.hasJustReplied() || !conn.allowPing()
	if isConfirmed {
		report(event{kind: eventConfirmed})
	}
	if conn.http2 != nil {
		go t.watchConnection(ctx, conn, isConfirmed, report)
		if request.IsUrgent {
			go t.sendLossProbes(ctx, conn)
		}
		if request.detectsBlocks {
			go watchAcknowledgements(ctx, conn, report)
		}
	}
	reply, frontError := fetchReply(conn, httpRequest.WithContext(ctx), signaling.MaxReplySize)
	return event{kind: eventFinished, connection: conn, reply: reply, err: frontError}
}

// confirmConnection pings a connection that existed already. It leaves the few PINGs that a CDN allows to the request.
func (t *Transport) confirmConnection(ctx context.Context, conn *connection, isFresh bool, report func(event)) *FrontError {
	isUnchecked := !isFresh && conn.pingLimiter == nil && !conn.isRecent()
	if conn.http2 != nil && (isUnchecked || conn.checkSilence()) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		report(event{kind: eventReused, connection: conn})
		go t.sendLossProbes(ctx, conn)
		go watchAcknowledgements(ctx, conn, report)
		if !conn.checkLiveness(t.lifetime, &t.roundTrip) {
			return newFrontError(StageRequest, net.ErrClosed)
		}
	}
	report(event{kind: eventConfirmed})
	return nil
}

// watchConnection checks conn until ctx ends. A PING in flight outlives ctx, so
// a dead connection is closed even if the request has moved on.
func (t *Transport) watchConnection(ctx context.Context, conn *connection, isConfirmed bool, report func(event)) {
	if !isConfirmed && conn.checkLiveness(t.lifetime, &t.roundTrip) {
		report(event{kind: eventConfirmed})
	}
	for backoff.Sleep(ctx, pingInterval) == nil {
		if conn.allowPing() {
			conn.checkLiveness(t.lifetime, &t.roundTrip)
		}
	}
}

// sendLossProbes keeps segments flowing in both directions until ctx ends. TCP resends a lost
// segment within a round trip if a later one arrives, and otherwise only after a timeout.
func (t *Transport) sendLossProbes(ctx context.Context, conn *connection) {
	for range lossProbeCount {
		if backoff.Sleep(ctx, max(t.GetRoundTrip()/2, minLossProbeInterval)) != nil || !conn.allowPing() {
			return
		}
		go func() { _ = conn.http2.Ping(ctx) }() // watchConnection detects a dead connection.
	}
}

func (f *front) newRequest(path string, body []byte) (*http.Request, error) {
	request, err := http.NewRequest(http.MethodPost, strings.TrimSuffix(f.route.baseURL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Host = cmp.Or(f.route.host, request.Host)
	request.Header = newBrowserHeader(request.URL.Scheme + "://" + request.Host)
	return request, nil
}

func fetchReply(conn *connection, request *http.Request, maxSize int) ([]byte, *FrontError) {
	response, err := conn.roundTrip(request)
	if err != nil {
		return nil, newFrontError(StageRequest, err)
	}
	defer func() { _ = response.Body.Close() }()
	// An error page is read too, so that its HTTP/1.1 connection stays usable.
	reply, err := io.ReadAll(io.LimitReader(response.Body, int64(maxSize)+1))
	switch {
	case IsBotChallenge(response.Header):
		return nil, newFrontError(StageStatus, fmt.Errorf("%w: %w", StatusError(response.StatusCode), errBotChallenge))
	case response.StatusCode != http.StatusOK:
		return nil, newFrontError(StageStatus, StatusError(response.StatusCode))
	case err != nil:
		return nil, newFrontError(StageRequest, err)
	case len(reply) > maxSize:
		return nil, &FrontError{Stage: StageReply, Err: fmt.Errorf("the body is larger than %d bytes", maxSize)}
	}
	return reply, nil
}
