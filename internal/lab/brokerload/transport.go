package brokerload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/httpserver"
)

const (
	transportH2C   = "h2c"
	transportHTTP1 = "http1"
	// The timeouts are those of the real signaling transport.
	clientRequestTimeout = 12 * time.Second
	relayRequestTimeout  = 28 * time.Second
	// maxIdleConnections keeps every HTTP/1.1 connection open.
	maxIdleConnections = 1 << 20
)

var errReplyLost = errors.New("the scenario dropped this reply")

// sender stands where a front does: upstream.Balancer, or http1Sender.
type sender interface {
	Send(ctx context.Context, request upstream.Request) (*upstream.Response, error)
}

// http1Sender takes the nodes in rotation over keep-alive connections, and moves
// on only after an error. It has no health checks.
type http1Sender struct {
	addresses []string
	transport *http.Transport
	nextIndex atomic.Uint64
}

func newHTTP1Sender(addresses []string) *http1Sender {
	return &http1Sender{addresses: addresses, transport: &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true}}
}

func (s *http1Sender) Send(ctx context.Context, request upstream.Request) (response *upstream.Response, err error) {
	startIndex := int(s.nextIndex.Add(1) % uint64(len(s.addresses)))
	for offset := range s.addresses {
		if response, err = s.sendToNode(ctx, s.addresses[(startIndex+offset)%len(s.addresses)], request); err == nil {
			break
		}
	}
	return response, err
}

func (s *http1Sender) sendToNode(ctx context.Context, address string, request upstream.Request) (*upstream.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+request.Path, bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header = http.Header{httpserver.ForwardedForHeader: {request.ClientAddress.String()}, "User-Agent": {""}}
	response, err := s.transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return &upstream.Response{StatusCode: response.StatusCode, Body: body}, err
}

// deliveryDelayKey is the context key of a time.Duration for which a request is
// held back after it was sealed.
type deliveryDelayKey struct{}

// simulatedTransport is the signaling.Transport of one simulated host.
type simulatedTransport struct {
	sender  sender
	address netip.Addr
	// timeout of 0 waits forever.
	timeout        time.Duration
	lostReplyShare float64
}

func (t *simulatedTransport) Post(ctx context.Context, path string, body []byte, validate func([]byte) error) error {
	if delay, isDelayed := ctx.Value(deliveryDelayKey{}).(time.Duration); isDelayed && !sleep(ctx, delay) {
		return ctx.Err()
	}
	if t.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, t.timeout)
		defer cancel()
	}
	response, err := t.sender.Send(ctx, upstream.Request{Path: path, ClientAddress: t.address, Body: body})
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("status %d", response.StatusCode)
	case rand.Float64() < t.lostReplyShare:
		// One loss per client keeps a request's retries from running out by chance.
		t.lostReplyShare = 0
		return errReplyLost
	}
	return validate(response.Body)
}

// sleep reports whether the whole duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
