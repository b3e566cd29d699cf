package overdns

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// A lookup is repeated under another name, up to maxAttemptCount in all, after the time that the
	// opening took and at least minRetryDelay. A system's resolver would wait 5 s.
	maxAttemptCount = 4
	minRetryDelay   = 700 * time.Millisecond
	// openRetryDelay lets a resolver find the zone's server first.
	openRetryDelay = 1500 * time.Millisecond
	// maxParallelLookups lets a usual offer go in one round trip.
	maxParallelLookups = 32
	// minPollInterval applies if a response comes without the gateway's HoldDuration.
	minPollInterval = 200 * time.Millisecond
	// transferTimeout covers the upload, a broker's search, and a reply with a large directory.
	transferTimeout = 15 * time.Second
)

var errGatewayFailed = errors.New("the gateway has no broker's reply")

// route is one way to one gateway.
type route struct {
	server resolver.NameServer
	zone   string
}

// transfer is one request's passage through one route.
type transfer struct {
	route
	client    resolver.Client
	fragments [][]byte
	// opening is the gateway's response to KindOpen.
	opening     Response
	retryDelay  time.Duration
	lookupCount atomic.Uint32
}

// openTransfer returns once the gateway has opened or refused a transfer of the body of request.
func openTransfer(ctx context.Context, client resolver.Client, path route, request signaling.Request) (_ *transfer, err error) {
	x := &transfer{route: path, client: client, fragments: slices.Collect(slices.Chunk(request.Body, GetUploadSize(path.zone)))}
	query, startTime := Query{Kind: KindOpen, Index: uint16(len(x.fragments))}, time.Now()
	_, _ = rand.Read(query.ID[:]) // crypto/rand.Read never fails.
	if !request.ResumeDeadline.IsZero() {
		copy(query.ID[:], resumeMarker)
	}
	if x.opening, err = x.sendQuery(ctx, query, openRetryDelay); err != nil {
		return nil, err
	}
	if x.opening.Status != StatusOpened && x.opening.Status != StatusBusy {
		return nil, errMalformedResponse
	}
	x.retryDelay = min(max(time.Since(startTime), minRetryDelay), openRetryDelay)
	return x, nil
}

// sendQuery returns the zero Response for KindUpload. A denial of any other name ends it with resolver.ErrNoSuchHost.
func (x *transfer) sendQuery(ctx context.Context, query Query, retryDelay time.Duration) (Response, error) {
	texts, err := raceAttempts(ctx, maxAttemptCount, retryDelay, func(ctx context.Context, _ int) ([]string, error) {
		attempt := query
		attempt.Attempt = uint8(x.lookupCount.Add(1))
		texts, err := x.client.LookupText(ctx, attempt.FormatName(x.zone))
		if errors.Is(err, resolver.ErrNoSuchHost) {
			return nil, nil
		}
		return texts, err
	})
	switch {
	case err != nil || query.Kind == KindUpload:
		return Response{}, err
	case len(texts) == 0:
		return Response{}, resolver.ErrNoSuchHost
	}
	return parseResponse(texts[0])
}

// exchangeMessages uploads the request, and returns the reply. It counts the copy in result.
func (x *transfer) exchangeMessages(ctx context.Context, result *signaling.PostResult) ([]byte, error) {
	if x.opening.Status == StatusBusy {
		return x.makeRefusal()
	}
	result.CopyCount++
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	// The first fetch does not wait for the uploads' responses, which would cost a round trip. It is
	// also the only judge of the uploads: a response can be lost after the gateway has the fragment.
	go func() {
		_ = runLookups(ctx, len(x.fragments), func(ctx context.Context, index int) error {
			_, _ = x.sendQuery(ctx, Query{Kind: KindUpload, ID: x.opening.ID, Index: uint16(index), Fragment: x.fragments[index]}, x.retryDelay)
			return nil
		})
	}()
	first, err := x.fetchFragment(ctx, 0, x.retryDelay+HoldDuration)
	if err != nil || first.FragmentCount <= 1 {
		return first.Fragment, err
	}
	others := make([][]byte, first.FragmentCount-1)
	err = runLookups(ctx, len(others), func(ctx context.Context, index int) error {
		response, err := x.fetchFragment(ctx, 1+index, x.retryDelay)
		others[index] = response.Fragment
		return err
	})
	return append(first.Fragment, slices.Concat(others...)...), err
}

// fetchFragment polls until the reply is ready.
func (x *transfer) fetchFragment(ctx context.Context, index int, retryDelay time.Duration) (Response, error) {
	for {
		nextPollTime := time.Now().Add(minPollInterval)
		response, err := x.sendQuery(ctx, Query{Kind: KindFetch, ID: x.opening.ID, Index: uint16(index)}, retryDelay)
		switch {
		case err != nil || response.Status == StatusFragment:
			return response, err
		case response.Status != StatusPending:
			return Response{}, errGatewayFailed
		}
		if err := backoff.Sleep(ctx, time.Until(nextPollTime)); err != nil {
			return Response{}, err
		}
	}
}

// makeRefusal returns what an overloaded broker would reply, so that the requester waits and tells the user why.
func (x *transfer) makeRefusal() ([]byte, error) {
	const minRetryAfter = 5 * time.Second
	envelope, err := signaling.ParseEnvelope(slices.Concat(x.fragments...))
	if err != nil {
		return nil, fmt.Errorf("the gateway is busy: %w", err)
	}
	return envelope.MakeRefusal(signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: minRetryAfter + mathrand.N(minRetryAfter)}), nil
}

// runLookups calls run for each index, and returns the first error.
func runLookups(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelLookups)
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}
