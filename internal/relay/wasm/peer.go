//go:build js && wasm

package wasm

import (
	"context"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// peer is the relay's end of the hop to one client.
type peer struct {
	platform *platform
	offer    nat.Descriptor
	// connection carries hop. backup is nil, or an idle connection that can replace it.
	connection, backup *connection
	hop                *dataChannel
	// deferredCandidates are the offer's candidates that Connect adds late.
	deferredCandidates []string
	guessCount         int
	hasConnected       bool
	// clientAddress is that of the selected candidate pair, if the browser shows it, or else one of the offer for a backup.
	clientAddress netip.AddrPort
	// cancelRecovery is set while the client is silent.
	cancelRecovery context.CancelFunc
}

// NewAnswer implements relay.Platform.
func (p *platform) NewAnswer(ctx context.Context, offer nat.Descriptor, options relay.AnswerOptions) (relay.Answer, error) {
	answer := &peer{platform: p, offer: offer}
	kind := forClient
	if options.IsMeasurement {
		kind = forMeasurement
	}
	var err error
	if answer.connection, err = p.openConnection(ctx, offer, kind, answer.handleStateChange); err != nil {
		return nil, err
	}
	answer.hop = newDataChannel(answer.connection.channel, answer.replaceExpiredConnection)
	offer = options.FilterOffer(answer.connection.descriptor)
	if answer.connection.isFirefox && len(offer.Candidates) > 0 {
		answer.clientAddress = offer.Candidates[0].Address // A backup fails without any candidate.
	}
	answer.deferredCandidates = carrier.FormatDeferredCandidates(offer)
	for _, candidate := range carrier.FormatCandidates(offer) {
		answer.connection.addCandidate(candidate)
	}
	return answer, nil
}

func (p *peer) SendGuess(address netip.AddrPort) bool {
	p.guessCount++
	return p.connection.addCandidate(carrier.FormatGuess(address, p.guessCount))
}

func (p *peer) IsReachable() bool { return p.connection.isReachable() }

func (p *peer) Descriptor() nat.Descriptor { return p.connection.descriptor }

func (p *peer) Connect(ctx context.Context) (carrier.RelayConn, error) {
	defer time.AfterFunc(nat.DeferredCheckDelay, func() {
		for _, candidate := range p.deferredCandidates {
			p.connection.addCandidate(candidate)
		}
	}).Stop()
	go p.limitOverhead()
	return p.hop, p.hop.waitUntilOpen(ctx)
}

func (p *peer) Close() error {
	p.hop.removeListeners() // An event during close would enter the core a second time.
	p.connection.close()
	return p.hop.Close()
}
