package relay

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// A slot makes redialBurst redials at once, and then one per redialInterval, whichever
	// clients hold it.
	redialBurst    = 4
	redialInterval = 4 * time.Second
	// redialSpread is the time over which the matches of a failed bridge start their dials.
	redialSpread = 250 * time.Millisecond
	// maxUnusedLinks WebSockets in a row that deliver nothing end the match.
	maxUnusedLinks = 5
	// retentionTimeout is how long a replaced WebSocket stays open without a datagram from the client.
	// A client probes its paths, and asks to return, well within this time.
	retentionTimeout = 30 * time.Second
)

// bridgeHop is a match's hop to the bridges: one WebSocket for new channels, which it replaces if
// the client can follow, and at most one retained for earlier channels. Only WriteDatagrams is safe for concurrent use.
type bridgeHop struct {
	match *match
	// readLink forwards the datagrams of a link until it fails.
	readLink func(link *bridgeLink) error
	// changed has a value when advance must run.
	changed chan struct{}
	current atomic.Pointer[bridgeLink]
	// retained is nil unless previous is still open.
	retained atomic.Pointer[retainedLink]
	// token is that of the offer until a bridge renews it.
	token atomic.Pointer[[]byte]
	// offerTokenBridges has the names of the bridges that have refused token since the last redial.
	offerTokenBridges sync.Map
	// workers has the links' readers and the attempts.
	workers sync.WaitGroup

	// previous is a link that has been replaced, or nil.
	previous   *bridgeLink
	attempt    *redialAttempt
	generation uint32
	// failureCount counts attempts since the hop was last connected, and unusedLinkCount
	// the replaced links since one delivered a datagram.
	failureCount, unusedLinkCount int
	// isTokenRefused means that a bridge has refused the token since the hop was last connected.
	isTokenRefused bool
}

// retainedLink is a replaced link. Its bridge may only be slow, or out of reach of the other bridges.
type retainedLink struct {
	*bridgeLink
	closeTimer *time.Timer
}

// redialAttempt opens a link beside the current one.
type redialAttempt struct {
	// request is nil if the relay redials by itself.
	request *carrier.RedialRequest
	dial    *bridgeDial
	// link is nil until dial has succeeded.
	link *bridgeLink
}

func (a *redialAttempt) isObsolete(current linkStatus) bool {
	if current.err == nil && !current.isSilent {
		return a.request == nil || (a.request.RequiresSilence && current.hasDelivered)
	}
	// The one requested node may be dead too, and now any other would do.
	return a.request != nil && !a.request.AvoidsBridge && !a.dial.isDone()
}

func newBridgeHop(m *match, readLink func(link *bridgeLink) error) *bridgeHop {
	h := &bridgeHop{match: m, readLink: readLink, changed: make(chan struct{}, 1)}
	h.setToken(m.offer.MatchToken)
	return h
}

func (h *bridgeHop) setToken(token []byte) { h.token.Store(&token) }

func (h *bridgeHop) getToken(bridgeName string) []byte {
	// Without a current link a refusal ends the match, so the offer's token is not tried then.
	if _, usesOfferToken := h.offerTokenBridges.Load(bridgeName); usesOfferToken && h.current.Load().getStatus().err == nil {
		return h.match.offer.MatchToken
	}
	return *h.token.Load()
}

// recordTokenRefusal switches the next dial of bridgeName between the renewed token and that of
// the offer. A bridge that has missed the newest manifest accepts only the latter.
func (h *bridgeHop) recordTokenRefusal(bridgeName string) {
	if _, usedOfferToken := h.offerTokenBridges.LoadAndDelete(bridgeName); !usedOfferToken && !bytes.Equal(*h.token.Load(), h.match.offer.MatchToken) {
		h.offerTokenBridges.Store(bridgeName, struct{}{})
	}
}

func (h *bridgeHop) signalChange() {
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

func (h *bridgeHop) startLink(dialed *bridgeDial) *bridgeLink {
	link := newBridgeLink(dialed, h.signalChange, h.setToken)
	h.workers.Go(func() { link.closeWithError(h.readLink(link)) })
	return link
}

// WriteDatagrams drops datagrams while the hop has no WebSocket.
func (h *bridgeHop) WriteDatagrams(datagrams [][]byte) error {
	if retained := h.retained.Load(); retained != nil {
		var own [][]byte
		if own, datagrams = retained.splitDatagrams(datagrams); len(own) > 0 {
			retained.closeTimer.Reset(retentionTimeout)
			_ = retained.WriteDatagrams(own) // Its reader records the error.
		}
		if len(datagrams) == 0 {
			return nil
		}
	}
	return h.current.Load().WriteDatagrams(datagrams)
}

func (h *bridgeHop) getState() carrier.HopState {
	current := h.current.Load()
	state := carrier.HopState{Generation: h.generation, Bridge: current.endpoint.Name, IsRedialing: h.attempt != nil}
	if status := current.getStatus(); status.err != nil {
		state.Status = carrier.HopDisconnected
	} else if status.isSilent {
		// Only the client knows whether it can get a new match, so it decides whether to end this one.
		state.Status, state.IsTokenRefused = carrier.HopSilent, h.isTokenRefused && status.hasTimedOut
	}
	return state
}

// handleRequest ignores a request to replace a link that has been replaced already, or that
// the relay is replacing by itself.
func (h *bridgeHop) handleRequest(ctx context.Context, request carrier.RedialRequest) {
	if request.Generation == h.generation && h.getState().Status == carrier.HopConnected {
		h.cancelAttempt()
		h.current.Load().resetDelivery()
		h.startAttempt(ctx, &request)
	}
}

// advance acts on the links' status. Its error ends the match.
func (h *bridgeHop) advance(ctx context.Context) error {
	status := h.current.Load().getStatus()
	if status.err != nil && !errors.Is(status.err, endBridgeClosed) {
		return status.err
	}
	if status.hasDelivered {
		h.unusedLinkCount = 0
	}
	if status.hasReachedOwner && !h.hasRetainedPaths() {
		h.stopRetention(nil) // A congested bridge would go on sending what it has queued there.
	}
	if h.attempt != nil {
		h.advanceAttempt(status)
	}
	if h.getState().Status == carrier.HopConnected {
		h.failureCount, h.isTokenRefused = 0, false
		if current := h.current.Load(); current.getStatus().needsRedial && h.attempt == nil {
			h.startAttempt(ctx, &carrier.RedialRequest{Bridge: current.endpoint.Name})
		}
	} else if h.attempt == nil {
		h.startAttempt(ctx, nil)
	}
	if h.attempt != nil && h.unusedLinkCount >= maxUnusedLinks {
		return endRedialsUnused
	}
	return nil
}

func (h *bridgeHop) startAttempt(ctx context.Context, request *carrier.RedialRequest) {
	currentName, delay := h.current.Load().endpoint.Name, rand.N(redialSpread)
	if request == nil && h.failureCount > 0 {
		delay = backoff.Exponential{Initial: redialSpread, Limit: redialInterval}.GetDelay(h.failureCount)
	} else if request != nil && request.RequiresSilence {
		// The clients' round trips spread these, and a live bridge's reply cancels them before the dial.
		delay = min(h.current.Load().getRoundTrip()*5/4, redialSpread)
	}
	dial := h.match.startDial(ctx, h.getDialTimeout(), h.getToken, func(ctx context.Context) []directory.Endpoint {
		if backoff.Sleep(ctx, delay) != nil || h.match.redialLimiter.Wait(ctx) != nil {
			return nil
		}
		return chooseRedialTargets(h.match.relay.config.Store.Current(), currentName, request)
	}, func(bool, time.Duration) {}) // A client must not be able to pause the relay by naming a dead bridge.
	h.attempt = &redialAttempt{request: request, dial: dial}
	h.workers.Go(func() {
		<-dial.done
		h.signalChange()
	})
}

// getDialTimeout allows for the slower of the last two bridges.
func (h *bridgeHop) getDialTimeout() time.Duration {
	roundTrip := h.current.Load().getRoundTrip()
	if h.previous != nil {
		roundTrip = max(roundTrip, h.previous.getRoundTrip())
	}
	return scaleDialTimeout(dialRoundTrips * roundTrip)
}

// canReturn reports whether request insists on the bridge of previous, which has answered after all.
func (h *bridgeHop) canReturn(request *carrier.RedialRequest) bool {
	if h.previous == nil || request == nil {
		return false
	}
	status := h.previous.getStatus()
	isRequested := request.Bridge == h.previous.endpoint.Name && !request.AvoidsBridge && !request.RequiresSilence
	return isRequested && status.err == nil && !status.isSilent
}

// replaceLink makes next the current link. It retains one to another bridge that is silent or has paths,
// since that may be the only route to its sessions. Of two such links, the older stays while it has paths.
func (h *bridgeHop) replaceLink(next *bridgeLink) {
	replaced := h.current.Load()
	status, closeReplaced := replaced.getStatus(), func() { replaced.closeWithError(endBridgeClosed) }
	if h.previous == next || !h.hasRetainedPaths() {
		h.stopRetention(next)
		h.previous = replaced
	}
	if h.previous == replaced && (status.isSilent || status.hasPaths) && replaced.endpoint.Name != next.endpoint.Name {
		retained := &retainedLink{bridgeLink: replaced}
		retained.closeTimer = time.AfterFunc(retentionTimeout, func() {
			if h.retained.CompareAndSwap(retained, nil) { // Otherwise the link is closed, or current again.
				closeReplaced()
			}
		})
		h.retained.Store(retained)
	} else {
		defer closeReplaced()
	}
	h.current.Store(next)
	h.offerTokenBridges.Clear()
	h.attempt, h.generation, h.unusedLinkCount = nil, h.generation+1, h.unusedLinkCount+1
	h.match.relay.config.OnEvent("bridge_redialed", "match", h.match.offer.Match.String(), "bridge", next.endpoint.Name)
}

// stopRetention closes the retained link, unless that is kept.
func (h *bridgeHop) stopRetention(kept *bridgeLink) {
	if retained := h.retained.Swap(nil); retained != nil && retained.bridgeLink != kept {
		retained.closeWithError(endBridgeClosed)
	}
}

func (h *bridgeHop) hasRetainedPaths() bool {
	if h.retained.Load() == nil {
		return false
	}
	status := h.previous.getStatus()
	return status.hasPaths && status.err == nil
}

// chooseRedialTargets only looks names up in the signed directory, so no client can
// point a relay at another host.
func chooseRedialTargets(listed *directory.Directory, currentName string, request *carrier.RedialRequest) []directory.Endpoint {
	switch {
	case request == nil:
		return append(drawBridges(listed, currentName), findBridges(listed, currentName)...)
	case !request.AvoidsBridge:
		return findBridges(listed, request.Bridge)
	case request.Bridge == currentName:
		return drawBridges(listed, currentName)
	}
	return append(drawBridges(listed, currentName, request.Bridge), findBridges(listed, currentName)...)
}

// advanceAttempt drops an attempt that has failed or is no longer needed, and makes
// its link the current one once that is ready.
func (h *bridgeHop) advanceAttempt(status linkStatus) {
	attempt := h.attempt
	if h.canReturn(attempt.request) {
		h.cancelAttempt()
		h.previous.resetDelivery()
		h.replaceLink(h.previous)
		return
	}
	if attempt.isObsolete(status) || attempt.dial.hasFailed() {
		h.cancelAttempt()
		return
	}
	if attempt.link == nil {
		if !attempt.dial.isDone() {
			return
		}
		attempt.link = h.startLink(attempt.dial)
		attempt.link.update(attempt.link.sendPing)
		attempt.link.update(attempt.link.checkLiveness)
	}
	next := attempt.link.getStatus()
	switch {
	case status.err != nil || (next.isAccepted && next.err == nil):
		// A link that replaces a closed one risks nothing, and does not wait for its pong.
		h.replaceLink(attempt.link)
	case next.err != nil || next.isSilent:
		if errors.Is(next.err, endBridgeEnded) {
			h.isTokenRefused = true
			h.recordTokenRefusal(attempt.link.endpoint.Name)
		}
		h.cancelAttempt()
	}
}

func (h *bridgeHop) cancelAttempt() {
	if h.attempt != nil {
		h.attempt.dial.close()
		h.attempt, h.failureCount = nil, h.failureCount+1
	}
}

// close returns when the links' last datagrams have been forwarded.
func (h *bridgeHop) close() {
	h.cancelAttempt()
	h.stopRetention(nil)
	_ = h.current.Load().Close() // Its reader records the error.
	h.workers.Wait()
}
