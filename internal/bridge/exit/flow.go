package exit

import (
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"

	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// maxFlowPeers bounds the destinations that one flow remembers.
	maxFlowPeers = 128
	// MaxSessionHeldBytes is the size of FlowConfig.HeldBytes.
	MaxSessionHeldBytes = egress.MaxHeldBytes
)

// Outcome says what became of a datagram.
type Outcome = egress.Outcome

// FlowConfig holds what a flow takes from its session.
type FlowConfig struct {
	Session SessionKey
	// Source is zero for a client without a public address.
	Source token.SourceTag
	// AllowNewPeer limits the rate of new destinations, as for TCP.
	AllowNewPeer func() bool
	// AllowUpload applies the operator's limit for a session.
	AllowUpload func(size int) bool
	// AcquireDescriptors counts the sockets beyond a flow's first two. release is called whatever the result.
	AcquireDescriptors func(count int) (release func(), isAdmitted bool)
	// HeldBytes bounds the session's datagrams that wait for a lookup.
	HeldBytes *semaphore.Weighted
	Count     func(Outcome)
}

// CarriesUDP is false with an upstream proxy, which datagrams must not bypass.
func (e *Exit) CarriesUDP() bool { return e.config.Upstream == nil }

// ServeFlow forwards the datagrams of stream until it ends or carries a malformed one.
func (e *Exit) ServeFlow(ctx context.Context, stream udp.Stream, config FlowConfig) error {
	flow := egress.NewFlow(ctx, &flowHost{config: config, exit: e, stream: stream}, maxFlowPeers, config.HeldBytes)
	defer flow.Close()
	buffer := make([]byte, udp.MaxDatagramSize)
	for {
		size, err := stream.ReadDatagram(buffer)
		if err != nil {
			return err
		}
		address, payload, err := udp.ParseDatagram(buffer[:size])
		if err != nil {
			return err
		}
		if isAmplifying(address.Port, payload) || !e.CarriesUDP() {
			config.Count(egress.OutcomeDenied)
		} else {
			flow.SendDatagram(address, payload)
		}
	}
}

// flowHost implements egress.FlowHost.
type flowHost struct {
	config FlowConfig
	exit   *Exit
	stream udp.Stream
}

func (h *flowHost) Resolve(ctx context.Context, address udp.Address) (egress.Destination, error) {
	if address.Name != "" {
		var cancel context.CancelFunc
		ctx, cancel = withDialTimeout(ctx)
		defer cancel()
	}
	return h.exit.resolveTargets(ctx, h.config.Session, address.String())
}

func (h *flowHost) CanRouteTo(address netip.Addr) bool { return h.exit.canRouteTo(address) }

func (h *flowHost) GetRules() egress.Rules { return h.exit.policy.Load() }

func (h *flowHost) AllowNewPeer() bool { return h.config.AllowNewPeer() }

func (h *flowHost) AcquireLookupSockets() (release func(), isAdmitted bool) {
	return h.config.AcquireDescriptors(egress.LookupSocketCount)
}

func (h *flowHost) OpenSocket(ctx context.Context, destination netip.Addr) (*net.UDPConn, error) {
	sources := h.exit.rankSources(h.config.Session, destination)
	if len(sources) == 0 {
		return nil, errNoSourceAddress
	}
	return egress.ListenUDP(ctx, sources[0].address, destination, nil)
}

func (h *flowHost) AcquireExtraSocket() (release func(), isAdmitted bool) {
	releaseDescriptor, isAdmitted := h.config.AcquireDescriptors(1)
	var releasePort func()
	if isAdmitted {
		releasePort, isAdmitted = h.exit.AcquireFlowPort(h.config.Session)
	}
	if !isAdmitted {
		releaseDescriptor()
		return nil, false
	}
	return func() {
		releasePort()
		releaseDescriptor()
	}, true
}

func (h *flowHost) GetConsent(target netip.AddrPort) *egress.Consent {
	return h.exit.floodGuard.getConsent(h.config.Session, target)
}

func (h *flowHost) AllowDatagram(now time.Time, target netip.Addr, size int, consent *egress.Consent) bool {
	guard := h.exit.floodGuard
	if !consent.IsValid(now) {
		return guard.allowDatagram(now, h.config.Session, target, size) && h.config.AllowUpload(size)
	}
	// The session's limit comes first, so that what it drops takes nothing from the rest of its prefix.
	return h.config.AllowUpload(size) && guard.allowAnsweredDatagram(now, h.config.Session, h.config.Source, target, size, consent)
}

func (h *flowHost) DeliverDatagram(source udp.Address, payload []byte) error {
	return udp.WriteDatagram(h.stream, source, payload)
}

func (h *flowHost) CountOutcome(outcome Outcome) { h.config.Count(outcome) }

// AllowsPeer implements egress.Rules.
func (p *policy) AllowsPeer(_ udp.Address, domain string, target netip.AddrPort) bool {
	return p.allowsName(domain, target.Port()) && p.allowsAddress(target)
}
