package rtc

import (
	"context"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
)

// deferredGatherTimeout is how long an offer waits for the mapping of its second
// socket after that of its first. Both requests leave together, so it covers
// jitter; only an offer that lost a packet waits this long.
const deferredGatherTimeout = 200 * time.Millisecond

// gatherCandidates sets p.agent, p.mapped, p.localPort and the candidates of p.local.
func (p *peer) gatherCandidates(ctx context.Context, config Config) error {
	socket, err := config.Discovery.OpenSocket()
	if err != nil {
		return err
	}
	agentConfig := ice.Config{IsControlling: p.isOfferer, AllowPrivate: config.AllowPrivate, Socket: socket, IsThrottled: config.IsThrottled}
	p.isThrottled = config.IsThrottled
	deferredContext, cancelDeferred := context.WithCancel(ctx)
	defer cancelDeferred()
	deferredAddresses := make(chan discovery.Addresses, 1)
	// No relay can reach the mapping that a symmetric NAT made for a STUN server.
	hasDeferredSocket := p.isOfferer && config.Discovery.GetClass() != nat.Symmetric
	if hasDeferredSocket {
		if agentConfig.DeferredSocket, err = config.Discovery.OpenSocket(); err != nil {
			socket.Close()
			return err
		}
		go func() { deferredAddresses <- config.Discovery.Gather(deferredContext, agentConfig.DeferredSocket) }()
	}

	addresses := config.Discovery.Gather(ctx, socket)
	p.mapped, p.localPort, p.local.IsIPv6Only = addresses.Mapped, socket.GetAddress().Port(), addresses.IsIPv6Only
	p.local.AddCandidate(nat.Candidate{Type: nat.CandidateServerReflexive, Address: addresses.Mapped})
	p.local.AddCandidate(nat.Candidate{Type: nat.CandidateForwarded, Address: addresses.Forwarded})
	if len(addresses.Local) == 0 && !p.HasMapping() {
		addresses.Local = []netip.AddrPort{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), socket.GetAddress().Port())}
	}
	// A loopback STUN server means that the peer is on this host too.
	if !addresses.Mapped.Addr().IsLoopback() {
		for _, address := range addresses.Local {
			p.local.AddCandidate(nat.Candidate{Type: nat.CandidateHost, Address: address})
		}
	}
	if !config.AllowPrivate {
		p.local.AddLocalPort(nat.LocalPort{Type: nat.CandidateServerReflexive, Port: addresses.ExpectedPort})
	}

	if hasDeferredSocket {
		if !addresses.IsTranslated {
			cancelDeferred()
		}
		defer time.AfterFunc(deferredGatherTimeout, cancelDeferred).Stop()
		if deferred := <-deferredAddresses; deferred.IsTranslated {
			p.local.AddCandidate(nat.Candidate{Type: nat.CandidateDeferred, Address: deferred.Mapped})
		} else if len(p.local.LocalPorts) > 0 {
			p.local.AddLocalPort(nat.LocalPort{Type: nat.CandidateDeferred, Port: deferred.ExpectedPort})
		} else {
			agentConfig.DeferredSocket.Close()
			agentConfig.DeferredSocket = nil
		}
	}
	p.local = p.local.FilterCandidates(config.AllowPrivate)
	p.agent = ice.NewAgent(agentConfig)
	if ctx.Err() != nil {
		_ = p.agent.Close() // It never fails.
		return context.Cause(ctx)
	}
	return nil
}
