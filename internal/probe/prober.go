package probe

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/icetcp"
)

const (
	// maxMeasurementCount bounds concurrent measurements, each of which holds a
	// request and a socket for about a second.
	maxMeasurementCount = 2048
	// checkTimeout is the wait for the relay's checks. Firefox, the slowest,
	// repeats them at least every 3.2 s.
	checkTimeout = 5 * time.Second
	// maxChallengeCount bounds the packets of one measurement to sources that have
	// not answered.
	maxChallengeCount = 10
	// The filtering test sends filterCheckCount packets, so that 10% loss each way
	// misclassifies one open relay in 4,000.
	filterCheckCount    = 5
	filterCheckInterval = 100 * time.Millisecond
)

var (
	errBusy      = errors.New("too many measurements are in progress")
	errNoCheck   = errors.New("no ICE check of the relay arrived and was confirmed: UDP may be blocked")
	errNoMapping = errors.New("the answer has no candidate to compare with: STUN may be blocked")
)

// arrival is a check of a relay. Its source may be forged.
type arrival struct {
	source netip.AddrPort
	size   int
}

// prober measures relays. It sends only to IP addresses that the relay's checks come
// from, and never answers a check. Until a source has answered a check, the
// prober sends no more bytes than it has received, so it amplifies nothing.
type prober struct {
	network      stunsocket.Network
	socket       *stunsocket.Socket
	candidate    netip.AddrPort
	allowPrivate bool
	dialTCP      icetcp.DialFunc

	// mutex guards measurements, which is keyed by the offer's ufrag.
	mutex        sync.Mutex
	measurements map[string]chan arrival
}

// newProber listens on the last probe address. Relays use the first for STUN, so
// a mapping that depends on the destination's address is detected too.
func newProber(network stunsocket.Network, addresses addresses, allowPrivate bool) (*prober, error) {
	socket, err := stunsocket.Listen(network, netip.AddrPortFrom(addresses.probe[len(addresses.probe)-1], addresses.checkPort).String())
	if err != nil {
		return nil, fmt.Errorf("probe_addresses and check_port: %w", err)
	}
	p := &prober{
		network: network, socket: socket, candidate: addresses.getPublic(socket.GetAddress()),
		allowPrivate: allowPrivate, dialTCP: icetcp.DialHost, measurements: make(map[string]chan arrival),
	}
	socket.SetHandler(p.handlePacket)
	return p, nil
}

// newOffer keeps no state: the ufrag only routes checks to their measurement, and
// the relay's own password authenticates its responses.
func (p *prober) newOffer() nat.Descriptor {
	offer := nat.Descriptor{
		Ufrag: rand.Text()[:16], Password: rand.Text(),
		Candidates: []nat.Candidate{{Type: nat.CandidateHost, Address: p.candidate}},
	}
	_, _ = rand.Read(offer.Fingerprint[:]) // It never fails. No handshake follows.
	return offer
}

func (p *prober) handlePacket(packet []byte, source netip.AddrPort) {
	message, isValid := stunsocket.Decode(packet)
	if !isValid || !nat.IsAllowedAddress(source.Addr(), p.allowPrivate) {
		return
	}
	if ufrag, _, isCheck := ice.ParseUsername(message); isCheck {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		select {
		case p.measurements[ufrag] <- arrival{source, len(packet)}:
		default: // No such measurement, or it is busy. The relay repeats its checks.
		}
	}
}

func (p *prober) register(ufrag string) (arrivals chan arrival, unregister func(), err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isRunning := p.measurements[ufrag]; isRunning || len(p.measurements) >= maxMeasurementCount {
		return nil, nil, errBusy
	}
	arrivals = make(chan arrival, 1)
	p.measurements[ufrag] = arrivals
	return arrivals, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.measurements, ufrag)
	}, nil
}

// measure returns the unsigned proof for the relay that made answer.
func (p *prober) measure(ctx context.Context, offerUfrag string, answer nat.Descriptor) (*nat.Proof, error) {
	arrivals, unregister, err := p.register(offerUfrag)
	if err != nil {
		return nil, err
	}
	defer unregister()
	check := ice.Check{LocalUfrag: offerUfrag, Remote: ice.Credentials{Ufrag: answer.Ufrag, Password: answer.Password}, IsControlling: true}
	source, roundTrip, err := p.confirmSource(ctx, check, arrivals)
	if err != nil {
		return nil, err
	}
	class, err := p.classifySource(ctx, check, answer, source, roundTrip)
	if err != nil {
		return nil, err
	}
	acceptsTCP := class == nat.Open && p.testTCP(ctx, check, netip.AddrPortFrom(source.Addr(), answer.TCPPort), roundTrip)
	return &nat.Proof{Class: class, AcceptsTCP: acceptsTCP, Address: source.Addr()}, nil
}

// classifySource returns the class of the relay that has answered a check from source.
func (p *prober) classifySource(ctx context.Context, check ice.Check, answer nat.Descriptor, source netip.AddrPort, roundTrip time.Duration) (nat.Class, error) {
	// A router may forward a port and yet give outgoing packets another.
	if index := slices.IndexFunc(answer.Candidates, func(c nat.Candidate) bool {
		return c.Type == nat.CandidateForwarded && c.Address.Addr() == source.Addr() && c.Address.Port() >= nat.MinGuessPort
	}); index >= 0 {
		if class, err := p.testFiltering(ctx, check, answer.Candidates[index].Address, roundTrip); class != nat.PortRestricted {
			return class, err
		}
	}
	switch {
	case slices.ContainsFunc(answer.Candidates, func(c nat.Candidate) bool { return c.Address == source }):
		return p.testFiltering(ctx, check, source, roundTrip)
	case slices.ContainsFunc(answer.Candidates, func(c nat.Candidate) bool {
		return c.Type == nat.CandidateServerReflexive && c.Address.Addr().Is4() == source.Addr().Is4()
	}):
		return nat.Symmetric, nil
	}
	return nat.Unknown, errNoMapping
}

// confirmSource challenges the sources of checks until one answers.
func (p *prober) confirmSource(ctx context.Context, check ice.Check, arrivals <-chan arrival) (netip.AddrPort, time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var (
		source         netip.AddrPort
		firstSendTime  time.Time
		creditBytes    int
		challengeCount int
	)
	// The random transaction ID goes to one source only, so a response proves that
	// the relay receives at that address.
	challenge := check.Build()
	responses, unsubscribe := p.socket.Subscribe(challenge)
	defer unsubscribe()
	for {
		select {
		case next := <-arrivals:
			if !source.IsValid() {
				source, firstSendTime = next.source, time.Now()
			}
			if next.source != source {
				continue
			}
			creditBytes += next.size
			if creditBytes >= len(challenge.Raw) && challengeCount < maxChallengeCount {
				creditBytes -= len(challenge.Raw)
				challengeCount++
				p.socket.Send(challenge.Raw, source)
			}
		case response := <-responses:
			if response.Source == source && ice.IsAuthentic(response.Message, check.Remote.Password) {
				return source, time.Since(firstSendTime), nil
			}
		case <-ctx.Done():
			return source, 0, errNoCheck
		}
	}
}

// testFiltering sends checks from a new port of the address that the relay has
// sent to. The port is unpredictable, so a relay cannot open its NAT for it.
func (p *prober) testFiltering(ctx context.Context, check ice.Check, source netip.AddrPort, roundTrip time.Duration) (nat.Class, error) {
	socket, err := stunsocket.Listen(p.network, netip.AddrPortFrom(p.socket.GetAddress().Addr(), 0).String())
	if err != nil {
		return nat.Unknown, errBusy
	}
	defer socket.Close()
	request := check.Build()
	responses, unsubscribe := socket.Subscribe(request)
	defer unsubscribe()
	for index := range filterCheckCount {
		socket.Send(request.Raw, source)
		timeout := filterCheckInterval
		if index == filterCheckCount-1 {
			timeout += roundTrip
		}
		select {
		case response := <-responses:
			if ice.IsAuthentic(response.Message, check.Remote.Password) {
				return nat.Open, nil
			}
		case <-time.After(timeout):
		case <-ctx.Done():
			return nat.Unknown, ctx.Err()
		}
	}
	return nat.PortRestricted, nil
}
