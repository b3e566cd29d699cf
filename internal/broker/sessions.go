package broker

import (
	"bytes"
	"context"
	"net/http"

	"pathfrost.org/pathfrost/internal/broker/admission"
	"pathfrost.org/pathfrost/internal/signaling/brokerlink"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// identifySession charges a session to the prefix of its matches. One without a valid source tag
// is unknown, except on a closed network, where no address has a tag or limits.
func (b *Broker) identifySession(keys *keyring, origin brokerlink.Origin) requester {
	from, country, isValid := keys.openSourceTag(origin.Source)
	if !isValid {
		isClosedNetwork := b.settings.AllowPrivateCandidates && origin.Source == token.SourceTag{}
		from, country = source{clientKey: admission.UnknownPrefixKey, isPublic: !isClosedNetwork}, unknownCountry
	}
	return requester{source: from, country: country, sessionKey: max(origin.Session, 1)}
}

// sessionResponder has capacity 1.
type sessionResponder chan sessionResponse

type sessionResponse struct {
	status int
	body   []byte
}

func (r sessionResponder) Respond(status int, body []byte) {
	r <- sessionResponse{status, bytes.Clone(body)}
}

// CanHold is false, because only polls are held for long.
func (sessionResponder) CanHold() bool { return false }

// handleSessionRequest is a brokerlink.Handler.
func (b *Broker) handleSessionRequest(ctx context.Context, origin brokerlink.Origin, body []byte) (status int, reply []byte) {
	b.metrics.sessionRequests.Inc()
	return b.handleLinkRequest(ctx, b.identifySession(b.getKeys(), origin), body)
}

// handleGatewayRequest is a brokerlink.Handler. It ignores the origin, so that a seized gateway can charge nobody else.
func (b *Broker) handleGatewayRequest(ctx context.Context, _ brokerlink.Origin, body []byte) (status int, reply []byte) {
	key := admission.GetGatewayKey(b.gatewayRequestCount.Add(1))
	return b.handleLinkRequest(ctx, requester{source: source{clientKey: key, isPublic: true}, country: unknownCountry}, body)
}

func (b *Broker) handleLinkRequest(ctx context.Context, from requester, body []byte) (status int, reply []byte) {
	if b.isDraining.Load() || b.member.CheckMembership() != nil {
		return http.StatusServiceUnavailable, []byte("this broker node is stopping or revoked\n")
	}
	responses := make(sessionResponder, 1)
	canceler := b.handleMessage(b.getKeys(), body, from, responses)
	select {
	case response := <-responses:
		return response.status, response.body
	case <-ctx.Done():
		if canceler != nil {
			canceler.Cancel()
		}
		return http.StatusRequestTimeout, nil
	}
}
