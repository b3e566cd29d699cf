package bridge

import (
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/path"
)

// tokenKeys caches the keys of one secret, which changes when a node is revoked.
type tokenKeys struct {
	*token.Keys
	secret [32]byte
}

func (n *nodeState) getTokenKeys() *tokenKeys {
	secret := n.member.View().BridgeSecret
	cached := n.tokenKeys.Load()
	if cached != nil && cached.secret == secret {
		return cached
	}
	derived := &tokenKeys{token.NewKeys(secret), secret}
	n.tokenKeys.Store(derived)
	return derived
}

func (o *sessionOwner) getLoad() feedback.Load {
	// Relays cannot connect to a node without a certificate, so the brokers must prefer the others.
	server := o.server.Load()
	isDraining := o.getAdmissionStatus() != path.StatusAccepted || o.isImpaired() || (server != nil && server.CheckCertificates() != nil)
	return feedback.Load{SessionCount: o.sessions.countSessions(), IsDraining: isDraining, IsOverloaded: o.isOverloaded()}
}
