//go:build js && wasm

package wasm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync/atomic"
	"syscall/js"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/relay/dialgate"
	"pathfrost.org/pathfrost/internal/relay/gather"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// frontTimeout covers a held poll and a slow connection setup.
	frontTimeout = signaling.MaxPollHold + 8*time.Second
	// resetDelay lets a reset reach the browser's network process before the next request does.
	resetDelay = 500 * time.Millisecond
)

// platform implements relay.Platform and signaling.Transport.
type platform struct {
	store     *directory.Store
	orderSeed maphash.Seed
	// frontIndex is the front of listFronts that is tried first.
	frontIndex   atomic.Int32
	history      gather.History
	fallback     *signaling.DirectoryFallback
	nearestFront *signaling.NearestFrontFinder
	// connections is the page's Set of open peer connections and WebSockets.
	connections js.Value
	dialGate    dialgate.Gate
	// resetConnections is that of RelayOptions. hasReset is set from its call until a front replies.
	resetConnections func() bool
	hasReset         atomic.Bool
}

func newPlatform(store *directory.Store, connections js.Value) *platform {
	p := &platform{store: store, orderSeed: maphash.MakeSeed(), connections: connections}
	p.fallback = signaling.NewDirectoryFallback(store, newFrontPoster(func(front directory.Front) string { return front.URL }))
	// The browser decides when a connection closes.
	dial := func(directory.Front) (signaling.FrontPoster, func()) { return newFrontPoster(getRelayURL), func() {} }
	p.nearestFront = signaling.NewNearestFrontFinder(store, dial, func(front directory.Front) {
		p.frontIndex.Store(int32(max(slices.Index(p.listFronts(), front), 0)))
	})
	return p
}

func (p *platform) listFronts() []directory.Front {
	return p.store.Current().ListRelayFronts(p.orderSeed)
}

func getRelayURL(front directory.Front) string { return cmp.Or(front.BrowserURL, front.RelayURL) }

// newFrontPoster uses RelayPath. Only that has the CORS header, and a broker answers a directory request on either path.
func newFrontPoster(getURL func(directory.Front) string) signaling.FrontPoster {
	return func(ctx context.Context, front directory.Front, body []byte, validate func([]byte) error) error {
		reply, err := postRequest(ctx, getURL(front)+signaling.RelayPath, body, signaling.MaxReplySize)
		if err != nil {
			return err
		}
		return validate(reply)
	}
}

// trackConnection lets the page close connection if the core crashes.
func (p *platform) trackConnection(connection js.Value) (untrack func()) {
	p.connections.Call("add", connection)
	return func() { p.connections.Call("delete", connection) }
}

func (*platform) PostToProbe(ctx context.Context, probe directory.Endpoint, path string, body []byte) ([]byte, error) {
	return postRequest(ctx, cmp.Or(probe.BrowserURL, probe.URL)+path, body, nat.MaxBodySize)
}

func (p *platform) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	p.nearestFront.PrepareRequest(ctx, context.Background())
	err := p.postToFronts(ctx, request.Path, request.Body, request.Validate)
	if !errors.Is(ctx.Err(), context.Canceled) {
		p.fallback.HandleResult(context.Background(), err)
	}
	return signaling.PostResult{CopyCount: 1}, err
}

// postToFronts tries each front once, starting with the last one that worked.
func (p *platform) postToFronts(ctx context.Context, path string, body []byte, validate func(reply []byte) error) error {
	fronts, firstIndex := p.listFronts(), int(p.frontIndex.Load())
	failures := []error{errors.New("no front delivered a valid reply")}
	for offset := range fronts {
		index := (firstIndex + offset) % len(fronts)
		frontContext, cancel := context.WithTimeout(ctx, frontTimeout)
		reply, err := postRequest(frontContext, getRelayURL(fronts[index])+path, body, signaling.MaxReplySize)
		cancel()
		p.leaveStalledConnection(ctx, err)
		if err == nil {
			err = validate(reply)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		p.frontIndex.Store(int32(index + 1))
		if errors.Is(err, signaling.ErrSuspectFront) {
			return err
		}
		failures = append(failures, fmt.Errorf("front %d: %w", index, err))
	}
	return errors.Join(failures...)
}

// leaveStalledConnection takes the result of a request to a front. Only the first one without a
// response causes a reset, since that affects the volunteer's other tabs.
func (p *platform) leaveStalledConnection(ctx context.Context, err error) {
	if _, hasStatus := errors.AsType[relay.StatusError](err); err == nil || hasStatus {
		p.hasReset.Store(false)
	} else if !errors.Is(ctx.Err(), context.Canceled) && !p.hasReset.Swap(true) && p.resetConnections() {
		time.Sleep(resetDelay)
	}
}

// sendRequest returns a response with status 200. It sends no Content-Type, so that the browser
// needs no CORS preflight, and neither cookies nor a referrer.
func sendRequest(ctx context.Context, url string, controller js.Value, options object) (js.Value, error) {
	maps.Copy(options, object{"signal": controller.Get("signal"), "credentials": "omit", "referrerPolicy": "no-referrer", "redirect": "error"})
	response, err := awaitCall(ctx, js.Global(), "fetch", url, options)
	if err == nil && response.Get("status").Int() != 200 {
		err = relay.StatusError(response.Get("status").Int())
	}
	return response, err
}

func postRequest(ctx context.Context, url string, body []byte, maxReplySize int) ([]byte, error) {
	controller := js.Global().Get("AbortController").New()
	defer controller.Call("abort")
	response, err := sendRequest(ctx, url, controller, object{"method": "POST", "body": newUint8Array(body)})
	if err != nil {
		return nil, err
	}
	var reply []byte
	for reader := response.Get("body").Call("getReader"); len(reply) <= maxReplySize; {
		chunk, err := awaitCall(ctx, reader, "read")
		if err != nil || chunk.Get("done").Bool() {
			return reply, err
		}
		reply = append(reply, copyBytes(chunk.Get("value"))...)
	}
	return nil, fmt.Errorf("reply exceeds the limit of %d bytes", maxReplySize)
}
