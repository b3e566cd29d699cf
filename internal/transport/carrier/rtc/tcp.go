package rtc

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/icetcp"
)

var (
	errNoListener = errors.New("the offer asks for TCP, and the relay has no TCP port")
	errNotTCP     = errors.New("the offer asked for TCP, and the answer has no TCP port")
)

// NewTCPOffer returns an offer for a data channel over TCP. It sends no packet, lists no
// address and does not expire.
func NewTCPOffer(config Config) (*Offer, error) {
	p, err := newIdentity(config, true)
	if err != nil {
		return nil, err
	}
	p.local.TCPPort, p.local.IsIPv6Only = nat.ActiveTCPPort, config.Discovery.IsIPv6Only()
	p.useTCP(icetcp.NewConn(), ice.NewCredentials(), config)
	return &Offer{p, config}, nil
}

// useTCP sets p.tcpConn, p.agent and the credentials of p.local.
func (p *peer) useTCP(conn *icetcp.Conn, credentials ice.Credentials, config Config) {
	p.local.Ufrag, p.local.Password, p.tcpConn = credentials.Ufrag, credentials.Password, conn
	p.agent = ice.NewAgent(ice.Config{
		IsControlling: p.isOfferer, AllowPrivate: config.AllowPrivate, Credentials: credentials, IsTCP: true, Socket: stunsocket.NewSocket(conn),
	})
}

// dialTCP returns the one candidate of answer that has accepted the connection.
func (o *Offer) dialTCP(ctx context.Context, answer nat.Descriptor) ([]nat.Candidate, error) {
	if !answer.IsTCP() {
		return nil, errNotTCP
	}
	var addresses []netip.AddrPort
	for _, candidate := range answer.FilterCandidates(o.config.AllowPrivate).Candidates {
		addresses = append(addresses, candidate.Address)
	}
	dialContext := o.config.DialContext
	if dialContext == nil {
		dialContext = new(net.Dialer).DialContext
	}
	accepted, err := o.tcpConn.Dial(ctx, func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
		return dialContext(ctx, "tcp", netip.AddrPortFrom(o.config.Discovery.MapAddress(ctx, address.Addr()), address.Port()).String())
	}, addresses...)
	return []nat.Candidate{{Address: accepted}}, err
}

// newTCPAnswer gathers over UDP, which finds the relay's present addresses, and lists the
// TCP port at each. It sends nothing to the offer's candidates.
func newTCPAnswer(ctx context.Context, config Config, offer nat.Descriptor) (*Answer, error) {
	if config.Listener == nil {
		return nil, errNoListener
	}
	p, err := newPeer(ctx, config, false)
	if err != nil {
		return nil, err
	}
	_ = p.agent.Close() // It never fails.
	p.local = replacePorts(p.local, config.Listener.GetLocalPort(), config.Listener.GetExternalPort())
	credentials := p.agent.GetCredentials()
	p.useTCP(config.Listener.ExpectConn(credentials), credentials, config)
	offer.Candidates = nil
	p.agent.Start(offer)
	return &Answer{p, offer}, nil
}

// replacePorts returns gathered with the ports of a TCP listener in place of its UDP socket's.
func replacePorts(gathered nat.Descriptor, localPort, externalPort uint16) nat.Descriptor {
	replaced := gathered
	replaced.TCPPort, replaced.Candidates, replaced.LocalPorts = externalPort, nil, nil
	for _, candidate := range gathered.Candidates {
		port := externalPort
		if candidate.Type == nat.CandidateHost {
			port = localPort
		}
		replaced.AddCandidate(nat.Candidate{Type: candidate.Type, Address: netip.AddrPortFrom(candidate.Address.Addr(), port)})
	}
	for _, gatheredPort := range gathered.LocalPorts {
		replaced.AddLocalPort(nat.LocalPort{Type: gatheredPort.Type, Port: externalPort})
	}
	return replaced
}

// AdvertiseTCP adds the port of config.Listener to the descriptor of an answer to a prober, and
// answers the prober's checks on it until the answer is closed.
func (a *Answer) AdvertiseTCP(config Config) {
	credentials := a.agent.GetCredentials()
	a.local.TCPPort = config.Listener.GetExternalPort()
	responder := ice.NewAgent(ice.Config{
		AllowPrivate: config.AllowPrivate, Credentials: credentials, IsTCP: true, Socket: stunsocket.NewSocket(config.Listener.ExpectConn(credentials)),
	})
	go func() {
		<-a.agent.Closed()
		_ = responder.Close() // It never fails.
	}()
}
