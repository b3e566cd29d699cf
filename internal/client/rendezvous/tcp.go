package rendezvous

import (
	"context"
	"errors"
	"net"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// lacksMapping reports whether offer needs a STUN server, and none has answered.
func lacksMapping(offer *rtc.Offer) bool { return !offer.Descriptor().IsTCP() && !offer.HasMapping() }

// requestTCPMatch is RequestMatch for CarrierTCP. The client's NAT does not matter, so it sends no UDP packet.
func (d *Dialer) requestTCPMatch(ctx context.Context, request Request) (*Match, error) {
	ctx, cancel := context.WithTimeout(ctx, d.getOfferTimeout())
	defer cancel()
	offer, err := rtc.NewTCPOffer(d.rtcConfig)
	if err != nil {
		return nil, &Failure{Stage: StageHandshake, Cause: err}
	}
	message := signaling.Offer{
		ResumeDeadline: request.ResumeDeadline, Kind: request.Kind, Class: d.GetClass(), Descriptor: offer.Descriptor(),
		OwnerHint: request.OwnerHint, AvoidDomains: request.AvoidDomains, IsExtraSpare: request.IsExtraSpare,
	}
	match, failure := d.sendOffer(ctx, &gatheredOffer{Offer: offer}, message, func(answer signaling.Answer) *Match {
		grant := Grant{ID: answer.Match, Domain: answer.Domain, RelayClass: answer.RelayClass}
		return &Match{Grant: grant, dialer: d, offer: offer, answer: answer}
	})
	if failure != nil {
		return nil, failure
	}
	return match, nil
}

// connectTCP is connectOffer for a match over TCP, whose result says nothing of the NAT.
func (m *Match) connectTCP(ctx context.Context) (carrier.ClientConn, error) {
	// The dial has measured no round trip before it ends, but the front's connection crosses the same link.
	conn, err := m.connectOffer(ctx, carrier.GetSetupTimeout(m.dialer.fronts.GetRoundTrip()))
	if errors.Is(err, rtc.ErrHolePunching) {
		m.call.startWithdrawal() // The relay has heard nothing, and its slot is scarce.
	}
	return conn, err
}

// dialRelay opens a TCP connection whose bytes count toward Usage.
func (d *Dialer) dialRelay(ctx context.Context, network, address string) (net.Conn, error) {
	dialContext := d.config.DialContext
	if dialContext == nil {
		dialContext = new(net.Dialer).DialContext
	}
	conn, err := dialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return meteredConn{conn, &d.usage}, nil
}
