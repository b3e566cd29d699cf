package proxy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/transport/session"
)

// idleCloseDelay is how long the application's connection outlives an origin that closed or reset
// without announcing it. An application sends its next request, often for another host,
// just after a response, which is also when such an origin closes.
const idleCloseDelay = time.Second

// lostResponseReply follows errResponseLost. Its bytes keep the application from repeating the request. It lacks its
// last byte, so that it is also an error for a program that ignores the status, even if a write consumes the reset.
var lostResponseReply = strings.TrimSuffix(string(formatHTTPError(http.StatusBadGateway,
	"the connection to the origin failed during the request, which may have been executed")), "\n")

// closedWhileIdle is the pendingCount of an origin that closed with no request unanswered.
const closedWhileIdle = -1

// originConnection is one stream of an httpConnection, with the goroutine that
// forwards its responses.
type originConnection struct {
	stream Stream
	output *io.PipeWriter
	// isRedialed is set if stream is new, but the application's connection is not.
	isRedialed bool
	// watchStream is that of the httpConnection.
	watchStream func(Stream)
	// done is closed when run has returned.
	done    chan struct{}
	pending chan *exchange
	last    *exchange
	// pendingCount counts the requests that reserveRequest accepted and that have no whole response.
	pendingCount atomic.Int64
	// requestsDone and isReadClosed are those of the httpConnection.
	requestsDone <-chan struct{}
	isReadClosed *atomic.Bool
	// isEnded is set by whichever comes first: the origin's last response, which ends
	// the application's connection too, or release, which does not.
	isEnded atomic.Bool
}

func (c *httpConnection) newOrigin(stream Stream, isRedialed bool) *originConnection {
	o := &originConnection{
		stream: stream, output: c.responseWriter, isRedialed: isRedialed, watchStream: c.watchStream, isReadClosed: &c.isReadClosed,
		pending: make(chan *exchange, maxPipelinedRequests), done: make(chan struct{}), requestsDone: c.requestsDone,
	}
	// Only run can tell whether the origin was idle at a failure, but it blocks if the application does not read.
	context.AfterFunc(stream.Context(), func() {
		if o.waitForNextRequest(); !o.isEnded.Load() {
			c.watchStream(stream)
		}
	})
	return o
}

// waitForNextRequest gives the application idleCloseDelay to cause a release, if it still can.
func (o *originConnection) waitForNextRequest() {
	if !o.isEnded.Load() {
		o.waitForApplication()
	}
}

// waitForApplication returns after idleCloseDelay, or when the application's input has ended.
func (o *originConnection) waitForApplication() {
	select {
	case <-time.After(idleCloseDelay):
	case <-o.requestsDone:
	}
}

// reserveRequest must precede enqueue. It reports false if the request needs a new stream.
func (o *originConnection) reserveRequest() bool {
	for {
		count := o.pendingCount.Load()
		if count == closedWhileIdle {
			return false
		}
		if o.pendingCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

// enqueue must precede the request's bytes. It reports false if no response can follow.
func (o *originConnection) enqueue(next *exchange) bool {
	if o.isEnded.Load() {
		return false
	}
	next.streamDone = o.stream.Context().Done()
	select {
	case o.pending <- next:
	case <-o.done:
		return false
	}
	// Starting only now, the reader cannot mistake an early response for an unsolicited one.
	if o.last == nil {
		go o.run()
	}
	o.last = next
	return true
}

// waitForResponse returns once the response to awaited has been forwarded, or cannot be.
func (o *originConnection) waitForResponse(awaited *exchange) {
	select {
	case <-awaited.done:
	case <-o.done:
	}
}

// release waits for every response and closes the stream, or passes on the application's reset.
// It reports false, and leaves the stream open, if the origin has ended the application's connection.
func (o *originConnection) release(ctx context.Context) bool {
	o.waitForResponse(o.last)
	if o.isEnded.Swap(true) {
		return false
	}
	if o.isReadClosed.Load() {
		_ = o.stream.Drain(ctx)
		o.stream.Reset(session.CodeAborted)
	} else {
		_ = o.stream.Close()
	}
	return true
}

func (o *originConnection) run() {
	defer close(o.done)
	current, err := o.forwardResponses(newInput(o.stream))
	// The application has seen no close, so it does not repeat its further requests, and they may get a new stream.
	if err != nil && o.isReadClosed.Load() {
		return
	}
	if current == nil && !o.isReadClosed.Load() && o.pendingCount.CompareAndSwap(0, closedWhileIdle) {
		o.waitForNextRequest()
	}
	if o.isEnded.Swap(true) {
		return
	}
	o.watchStream(o.stream)
	if current != nil && err == nil {
		close(current.done)
		if current.copyLastBody != nil {
			err = current.copyLastBody()
		}
	}
	if errors.Is(err, errUploadStalled) {
		o.stream.Reset(session.CodeAborted) // A blocked write would delay the application's reset.
	}
	if errors.Is(err, errResponseLost) {
		_, _ = io.WriteString(o.output, lostResponseReply)
		o.waitForApplication() // On Windows a reset discards unread bytes.
	}
	_ = o.output.CloseWithError(err)
}

// forwardResponses returns at the end of the stream, or after the head of the
// connection's last response, whose exchange it returns.
func (o *originConnection) forwardResponses(responses *input) (*exchange, error) {
	for isFirst := true; ; isFirst = false {
		responses.source.N = maxHeadSize
		if err := skipEmptyLines(responses.Reader); err != nil && isFirst && o.isRedialed {
			return <-o.pending, errors.Join(errResponseLost, err)
		} else if errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		select {
		case current := <-o.pending:
			if isReusable, err := forwardResponse(o.output, responses, current); err != nil || !isReusable {
				return current, err
			}
			o.pendingCount.Add(-1)
			close(current.done)
		default:
			// Nothing was asked. Some servers send status 408 before closing an idle connection.
			return nil, nil
		}
	}
}
