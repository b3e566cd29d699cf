//go:build js && wasm

package wasm

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"syscall/js"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/relay/gather"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// collectionBufferBytes exceeds the external memory at which V8 starts a
	// collection. It finishes in tasks of its own, for which collectionDelay yields.
	collectionBufferBytes = 256 << 20
	collectionDelay       = 50 * time.Millisecond
	maxCollectionAttempts = 8
)

var errICEFailed = errors.New("peer connection failed")

// peer is an RTCPeerConnection with its one data channel.
type peer struct {
	connection      js.Value
	hop             *dataChannel
	descriptor      nat.Descriptor
	removeListeners func()
	untrack         func()
	// deferredCandidates are the offer's candidates that Connect adds late.
	deferredCandidates []string
	guessCount         int
	hasConnected       bool
	// clientAddress is that of the selected candidate pair, if the browser shows it.
	clientAddress netip.AddrPort
	// cancelRecovery is set while awaitRecovery runs.
	cancelRecovery context.CancelFunc
	closeOnce      sync.Once
}

// NewAnswer implements relay.Platform.
func (p *platform) NewAnswer(ctx context.Context, offer nat.Descriptor, options relay.AnswerOptions) (relay.Answer, error) {
	var iceServers []any
	for _, server := range gather.DrawServers(p.store.Current().STUNServers) {
		iceServers = append(iceServers, object{"urls": "stun:" + server})
	}
	var connection, channel js.Value
	createConnection := func() {
		connection = js.Global().Get("RTCPeerConnection").New(object{"iceServers": iceServers})
		channel = connection.Call("createDataChannel", "", object{"negotiated": true, "id": 0, "ordered": false, "maxRetransmits": 0})
	}
	err := catchException(createConnection)
	for attempt := 0; err != nil && attempt < maxCollectionAttempts; attempt++ {
		collectClosedConnections()
		err = catchException(createConnection)
	}
	if err != nil {
		return nil, fmt.Errorf("create peer connection: %w", err)
	}
	answer := &peer{connection: connection, hop: newDataChannel(channel), untrack: p.trackConnection(connection)}
	gathering := p.history.Start(nat.GetFamilies(offer), options.IsMeasurement)
	answer.removeListeners = joinRemovals(
		answer.hop.removeListeners, // An event during close would enter the core a second time.
		addListener(connection, "connectionstatechange", func(js.Value) { answer.handleStateChange() }),
		addListener(connection, "icecandidate", func(event js.Value) {
			if value := event.Get("candidate"); value.IsNull() {
				gathering.MarkComplete()
			} else {
				addLocalCandidate(gathering, value.Get("candidate").String())
			}
		}),
	)
	if err := answer.negotiate(ctx, offer, gathering); err != nil {
		return nil, errors.Join(err, answer.Close())
	}
	offer = options.FilterOffer(answer.descriptor)
	answer.deferredCandidates = carrier.FormatDeferredCandidates(offer)
	for _, candidate := range carrier.FormatCandidates(offer) {
		answer.addCandidate(candidate)
	}
	return answer, nil
}

func addLocalCandidate(gathering *gather.Gathering, text string) {
	if port, isHost := carrier.ParseLocalPort(text); isHost {
		gathering.AddLocalPort(port)
	}
	if candidate, isUsable := carrier.ParseCandidate(text); isUsable {
		gathering.AddCandidate(candidate)
	}
}

// collectClosedConnections makes both garbage collectors run. Chromium refuses a
// 501st peer connection, and counts closed ones until it has collected them. A page
// cannot request a collection, but a large allocation causes one. The buffer is
// never touched, so it uses no physical memory.
func collectClosedConnections() {
	runtime.GC()
	_ = catchException(func() { js.Global().Get("ArrayBuffer").New(collectionBufferBytes) }) // Failing to allocate collects too.
	time.Sleep(collectionDelay)
}

// negotiate withholds the offer's candidates. They can be filtered only once the local ones are
// known, and Chromium stops gathering at the first working pair.
func (p *peer) negotiate(ctx context.Context, offer nat.Descriptor, gathering *gather.Gathering) error {
	offer.Candidates = nil
	if _, err := awaitCall(ctx, p.connection, "setRemoteDescription", object{"type": "offer", "sdp": carrier.FormatSDP(offer, carrier.SDPOffer)}); err != nil {
		return err
	}
	if _, err := awaitCall(ctx, p.connection, "setLocalDescription"); err != nil {
		return err
	}
	descriptor, err := carrier.ParseSDP(p.connection.Get("localDescription").Get("sdp").String())
	if err != nil {
		return err
	}
	p.descriptor = descriptor
	return gathering.Wait(ctx, &p.descriptor)
}

func (p *peer) SendGuess(address netip.AddrPort) bool {
	p.guessCount++
	return p.addCandidate(carrier.FormatGuess(address, p.guessCount))
}

// addCandidate adds a remote candidate, unless it returns false because ICE has
// connected or the connection is closed.
func (p *peer) addCandidate(candidate string) bool {
	if p.IsReachable() || p.connection.Get("iceConnectionState").String() == "closed" {
		return false
	}
	// The promise never settles if the connection closes meanwhile.
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	// After a failure the other candidates may still connect.
	_, _ = awaitCall(ctx, p.connection, "addIceCandidate", object{"candidate": candidate, "sdpMid": "0"})
	return true
}

func (p *peer) IsReachable() bool {
	state := p.connection.Get("iceConnectionState").String()
	return state == "connected" || state == "completed"
}

func (p *peer) Descriptor() nat.Descriptor { return p.descriptor }

func (p *peer) Connect(ctx context.Context) (carrier.RelayConn, error) {
	defer time.AfterFunc(nat.DeferredCheckDelay, func() {
		for _, candidate := range p.deferredCandidates {
			p.addCandidate(candidate)
		}
	}).Stop()
	go p.limitOverhead()
	return p.hop, p.hop.waitUntilOpen(ctx)
}

func (p *peer) Close() error {
	p.closeOnce.Do(func() {
		p.removeListeners()
		p.connection.Call("close")
		p.untrack()
	})
	return p.hop.Close()
}
