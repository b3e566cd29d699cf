package brokerload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	transportH2C   = "h2c"
	transportHTTP1 = "http1"
	transportTLS   = "tls"
	// The timeouts are those of the real signaling transport.
	clientRequestTimeout = 12 * time.Second
	relayRequestTimeout  = 28 * time.Second
)

var errReplyLost = errors.New("the scenario dropped this reply")

// sender stands where a front does: upstream.Balancer, or http1Sender.
type sender interface {
	Send(ctx context.Context, request upstream.Request) (*upstream.Response, error)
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
	// After addressChangeShare of the requests, changedAddress is replaced. Unless it is nil, requests come from there.
	addressChangeShare float64
	changedAddress     atomic.Pointer[netip.Addr]
}

func (t *simulatedTransport) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	return signaling.PostResult{CopyCount: 1}, t.sendBody(ctx, request.Path, request.Body, request.Validate)
}

func (t *simulatedTransport) sendBody(ctx context.Context, path string, body []byte, validate func([]byte) error) error {
	if delay, isDelayed := ctx.Value(deliveryDelayKey{}).(time.Duration); isDelayed && backoff.Sleep(ctx, delay) != nil {
		return ctx.Err()
	}
	if t.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, t.timeout)
		defer cancel()
	}
	response, err := t.sender.Send(ctx, upstream.Request{Path: path, ClientAddress: t.drawAddress(), Body: body})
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

// drawAddress returns the source address of the next request.
func (t *simulatedTransport) drawAddress() netip.Addr {
	address := *cmp.Or(t.changedAddress.Load(), &t.address)
	if rand.Float64() < t.addressChangeShare {
		t.changedAddress.Store(new(makeAddress(firstClientPrefix+rand.Uint32N(clientPrefixCount), 1)))
	}
	return address
}
