package egress

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"pathfrost.org/pathfrost/internal/transport/udp"
)

// LookupSocketCount is one for each IP version.
const LookupSocketCount = 2

// Outcome says what became of a datagram. The values are metric labels.
type Outcome string

// The values of Outcome.
const (
	OutcomeSent        Outcome = "sent"
	OutcomeReceived    Outcome = "received"
	OutcomeDenied      Outcome = "denied"
	OutcomeUnreachable Outcome = "unreachable"
	// OutcomeLimit is a datagram beyond a limit on rate, size, new destinations or unanswered datagrams.
	OutcomeLimit Outcome = "limit"
	// OutcomeUnsolicited is a datagram from an address that the flow has not sent to.
	OutcomeUnsolicited Outcome = "unsolicited"
)

// Rules says which peers are allowed. Equal values give equal results, so a flow asks each value once for a peer.
type Rules interface {
	// AllowsPeer takes the address as the application wrote it, the Destination.Domain, and the address that is sent to.
	AllowsPeer(address udp.Address, domain string, target netip.AddrPort) bool
}

// FlowHost is the exit or a direct route, for one Flow. Only Resolve, for a name, and DeliverDatagram may block.
type FlowHost interface {
	// Resolve returns at least one target, or one of this package's errors. It bounds the time of a lookup.
	Resolve(ctx context.Context, address udp.Address) (Destination, error)
	CanRouteTo(address netip.Addr) bool
	GetRules() Rules
	// AllowNewPeer limits the rate of new destinations.
	AllowNewPeer() bool
	// AcquireLookupSockets counts LookupSocketCount sockets. release is called whatever the result.
	AcquireLookupSockets() (release func(), isAdmitted bool)
	// AcquireExtraSocket counts a socket beyond the first for its IP version. release follows its close if isAdmitted.
	AcquireExtraSocket() (release func(), isAdmitted bool)
	// OpenSocket returns a socket for the IP version of destination.
	OpenSocket(ctx context.Context, destination netip.Addr) (*net.UDPConn, error)
	// GetConsent may return a value that other flows share.
	GetConsent(target netip.AddrPort) *Consent
	// AllowDatagram applies the limits on rates. consent is the result of GetConsent.
	AllowDatagram(now time.Time, target netip.Addr, size int, consent *Consent) bool
	// DeliverDatagram passes a reply to the application. It must not retain payload.
	DeliverDatagram(source udp.Address, payload []byte) error
	CountOutcome(outcome Outcome)
}

// Flow is the far end of one UDP socket of an application. It has one socket for each IP version, so its source
// port is the same for its whole life and for every destination, but see replyRoute. It is safe for concurrent use.
type Flow struct {
	host      FlowHost
	heldBytes *semaphore.Weighted
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup

	// mutex guards the fields below.
	mutex        sync.Mutex
	sockets      map[socketKey]*net.UDPConn
	peers        *simplelru.LRU[udp.Address, *peer]
	peersByRoute map[replyRoute]*peer
}

type socketKey struct {
	isIPv4 bool
	index  int
}

// NewFlow returns a Flow that must be closed. Beyond maxPeerCount destinations, the least recently used
// one can no longer reply. heldBytes bounds the datagrams that wait for a lookup.
func NewFlow(ctx context.Context, host FlowHost, maxPeerCount int, heldBytes *semaphore.Weighted) *Flow {
	f := &Flow{host: host, heldBytes: heldBytes, sockets: map[socketKey]*net.UDPConn{}, peersByRoute: map[replyRoute]*peer{}}
	f.peers, _ = simplelru.NewLRU(maxPeerCount, func(_ udp.Address, evicted *peer) { delete(f.peersByRoute, evicted.route) }) // It fails only for a size below 1.
	f.ctx, f.cancel = context.WithCancel(ctx)
	return f
}

// Close returns after the last call of the FlowHost.
func (f *Flow) Close() {
	f.cancel()
	f.mutex.Lock()
	for _, socket := range f.sockets {
		_ = socket.Close()
	}
	f.mutex.Unlock()
	f.workers.Wait()
}

// HasPeer reports whether the flow remembers a datagram to address.
func (f *Flow) HasPeer(address udp.Address) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.peers.Contains(address)
}

// HasDeniedPeer reports whether the current Rules deny a peer that earlier ones allowed.
func (f *Flow) HasDeniedPeer() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rules := f.host.GetRules()
	return slices.ContainsFunc(f.peers.Values(), func(p *peer) bool { return p.failure == "" && !p.isAllowedBy(rules) })
}

// SendDatagram does not block, and does not retain payload.
func (f *Flow) SendDatagram(address udp.Address, payload []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ctx.Err() != nil {
		return
	}
	destination, isKnown := f.peers.Get(address)
	if !isKnown {
		destination = &peer{address: address, failure: OutcomeUnreachable}
	}
	if destination.needsResolution(time.Now()) {
		f.resolvePeer(destination)
	}
	// A datagram beyond the session's limits displaces no peer.
	if !isKnown && destination.failure != OutcomeLimit {
		f.peers.Add(address, destination)
	}
	if !destination.isResolving {
		f.host.CountOutcome(f.sendToPeer(destination, payload))
	} else if !f.holdDatagram(destination, payload) {
		f.host.CountOutcome(OutcomeLimit)
	}
}

// sendToPeer needs the mutex.
func (f *Flow) sendToPeer(destination *peer, payload []byte) Outcome {
	now, target := time.Now(), destination.route.target
	switch {
	case destination.failure != "":
		return destination.failure
	case !destination.isAllowedBy(f.host.GetRules()):
		return OutcomeDenied
	case !f.host.AllowDatagram(now, target.Addr(), len(payload), destination.consent):
		return OutcomeLimit
	}
	socket, err := f.getSocket(destination.route)
	if err == nil {
		_, err = socket.WriteToUDPAddrPort(payload, target)
	}
	switch {
	case IsResourceError(err):
		return OutcomeLimit
	case err != nil:
		return OutcomeUnreachable
	}
	return OutcomeSent
}

// getSocket needs the mutex.
func (f *Flow) getSocket(route replyRoute) (*net.UDPConn, error) {
	key := socketKey{route.target.Addr().Is4(), route.socketIndex}
	if socket := f.sockets[key]; socket != nil {
		return socket, nil
	}
	release, isAdmitted := func() {}, true
	if key.index > 0 {
		release, isAdmitted = f.host.AcquireExtraSocket()
	}
	if !isAdmitted {
		return nil, ErrResourceLimit
	}
	socket, err := f.host.OpenSocket(f.ctx, route.target.Addr())
	if err != nil {
		release()
		return nil, err
	}
	f.sockets[key] = socket
	f.workers.Go(func() {
		defer release()
		f.receive(socket, key.index)
	})
	return socket, nil
}

func (f *Flow) receive(socket *net.UDPConn, socketIndex int) {
	buffer := make([]byte, udp.MaxDatagramSize)
	for {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue // Windows reports an ICMP error for an earlier datagram here.
		}
		f.mutex.Lock()
		sender := f.peersByRoute[replyRoute{source, socketIndex}]
		isAllowed := sender != nil && sender.isAllowedBy(f.host.GetRules())
		if isAllowed {
			sender.consent.RecordReply(time.Now())
		}
		f.mutex.Unlock()
		switch {
		case !isAllowed:
			f.host.CountOutcome(OutcomeUnsolicited)
		// A datagram that fills the buffer may be cut.
		case size == len(buffer) || f.host.DeliverDatagram(sender.address, buffer[:size]) != nil:
			f.host.CountOutcome(OutcomeLimit)
		default:
			f.host.CountOutcome(OutcomeReceived)
		}
	}
}
