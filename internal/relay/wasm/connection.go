//go:build js && wasm

package wasm

import (
	"context"
	"fmt"
	"net/netip"
	"runtime"
	"strings"
	"syscall/js"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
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

// connection is an RTCPeerConnection with its one data channel.
type connection struct {
	value, channel js.Value
	descriptor     nat.Descriptor
	// isFirefox means that the data channel closes for good when ICE loses consent.
	isFirefox bool
	// hasBackup is set once a backup for this connection is being prepared.
	hasBackup bool
	// lifetime ends at close, after which no promise of the connection settles.
	lifetime context.Context
	// close may be called more than once.
	close func()
}

// connectionKind selects how a connection is negotiated.
type connectionKind uint8

const (
	forClient connectionKind = iota
	forMeasurement
	// forBackup makes an offer and leaves it unanswered. As an answerer, Firefox would fail after 5 s without a candidate.
	forBackup
)

// openConnection sends no checks before addCandidate. handleStateChange gets each connectionstatechange event.
func (p *platform) openConnection(ctx context.Context, offer nat.Descriptor, kind connectionKind, handleStateChange func()) (*connection, error) {
	var iceServers []any
	for _, server := range gather.DrawServers(p.store.Current().STUNServers) {
		iceServers = append(iceServers, object{"urls": "stun:" + server})
	}
	c := new(connection)
	createConnection := func() {
		c.value = js.Global().Get("RTCPeerConnection").New(object{"iceServers": iceServers})
		c.channel = c.value.Call("createDataChannel", "", object{"negotiated": true, "id": 0, "ordered": false, "maxRetransmits": 0})
	}
	err := catchException(createConnection)
	for attempt := 0; err != nil && attempt < maxCollectionAttempts; attempt++ {
		collectClosedConnections()
		err = catchException(createConnection)
	}
	if err != nil {
		return nil, fmt.Errorf("create peer connection: %w", err)
	}
	gathering := p.history.Start(nat.GetFamilies(offer), kind == forMeasurement)
	lifetime, endLifetime := context.WithCancel(context.Background())
	c.lifetime, c.close = lifetime, joinRemovals(
		endLifetime,
		addListener(c.value, "connectionstatechange", func(js.Value) { handleStateChange() }),
		addListener(c.value, "icecandidate", func(event js.Value) {
			if value := event.Get("candidate"); value.IsNull() {
				gathering.MarkComplete()
			} else {
				addLocalCandidate(gathering, value.Get("candidate").String())
			}
		}),
		func() { c.value.Call("close") },
		p.trackConnection(c.value),
	)
	if kind != forBackup {
		err = c.setRemoteDescription(ctx, offer, "offer", carrier.SDPOffer)
	}
	if err == nil {
		err = c.gatherCandidates(ctx, gathering)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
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

// setRemoteDescription withholds the client's candidates. They can be filtered only once the local ones are
// known, and Chromium stops gathering at the first working pair.
func (c *connection) setRemoteDescription(ctx context.Context, client nat.Descriptor, typeName string, sdpType carrier.SDPType) error {
	client.Candidates = nil
	_, err := awaitCall(ctx, c.value, "setRemoteDescription", object{"type": typeName, "sdp": carrier.FormatSDP(client, sdpType)})
	return err
}

func (c *connection) gatherCandidates(ctx context.Context, gathering *gather.Gathering) error {
	if _, err := awaitCall(ctx, c.value, "setLocalDescription"); err != nil {
		return err
	}
	sdp := c.value.Get("localDescription").Get("sdp").String()
	descriptor, err := carrier.ParseSDP(sdp)
	if err != nil {
		return err
	}
	c.descriptor, c.isFirefox = descriptor, strings.Contains(sdp, "\no=mozilla")
	return gathering.Wait(ctx, &c.descriptor)
}

// addCandidate adds a remote candidate, unless it returns false because ICE has
// connected or the connection is closed.
func (c *connection) addCandidate(candidate string) bool {
	if c.isReachable() || c.getICEState() == "closed" {
		return false
	}
	ctx, cancel := context.WithTimeout(c.lifetime, time.Second)
	defer cancel()
	// After a failure the other candidates may still connect.
	_, _ = awaitCall(ctx, c.value, "addIceCandidate", object{"candidate": candidate, "sdpMid": "0"})
	return true
}

func (c *connection) getICEState() string { return c.value.Get("iceConnectionState").String() }

func (c *connection) isReachable() bool {
	state := c.getICEState()
	return state == "connected" || state == "completed"
}

// getSelectedAddress returns the remote address of the selected candidate pair, or the zero
// value if the browser does not show it. It shows only addresses that the page has added.
func (c *connection) getSelectedAddress() netip.AddrPort {
	transport := getNestedProperty(c.value, "sctp", "transport", "iceTransport")
	if getNestedProperty(transport, "getSelectedCandidatePair").Type() != js.TypeFunction {
		return netip.AddrPort{}
	}
	candidate, _ := carrier.ParseCandidate(getNestedProperty(transport.Call("getSelectedCandidatePair"), "remote", "candidate").String())
	return candidate.Address
}

// readSelectedAddress is getSelectedAddress for Firefox, which shows the pair only in its statistics. It blocks.
func (c *connection) readSelectedAddress() netip.AddrPort {
	report, err := awaitCall(c.lifetime, c.value, "getStats")
	if err != nil {
		return netip.AddrPort{}
	}
	for _, pair := range listCandidatePairs(report) {
		if pair.Get("selected").Truthy() {
			remote := report.Call("get", pair.Get("remoteCandidateId"))
			if address, err := netip.ParseAddr(getNestedProperty(remote, "address").String()); err == nil {
				return netip.AddrPortFrom(address, uint16(remote.Get("port").Int()))
			}
		}
	}
	return netip.AddrPort{}
}

// listCandidatePairs takes an RTCStatsReport.
func listCandidatePairs(report js.Value) (pairs []js.Value) {
	entries := js.Global().Get("Array").Call("from", report.Call("values"))
	for index := range entries.Length() {
		if entry := entries.Index(index); entry.Get("type").String() == "candidate-pair" {
			pairs = append(pairs, entry)
		}
	}
	return pairs
}

// getNestedProperty returns undefined if any object along names is missing.
func getNestedProperty(value js.Value, names ...string) js.Value {
	for _, name := range names {
		if value.Type() != js.TypeObject {
			return js.Undefined()
		}
		value = value.Get(name)
	}
	return value
}
