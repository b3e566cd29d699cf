package bridge

import (
	"context"

	"pathfrost.org/pathfrost/internal/signaling/brokerlink"
	"pathfrost.org/pathfrost/internal/signaling/insession"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/control"
)

// brokerAccess is a session's state for the signaling requests that it carries. ownedSession.mutex guards it.
type brokerAccess struct {
	isAnnounced bool
	// source is that of the session's newest match that has a broker's tag.
	source token.SourceTag
	// server is nil until the first request, which most sessions never send.
	server *insession.Server
}

// grantBrokerAccessLocked is called for each new path of the session.
func (s *ownedSession) grantBrokerAccessLocked(match token.Match) {
	access := &s.brokerAccess
	if match.Source.IsFromBroker() {
		access.source = match.Source
	}
	access.isAnnounced = access.isAnnounced || s.sendMessage(control.BrokerAccess{})
}

// handleBrokerMessageLocked takes a control.BrokerRequest or a control.BrokerCancel.
func (s *ownedSession) handleBrokerMessageLocked(message control.Message) {
	if s.brokerAccess.server == nil {
		s.brokerAccess.server = insession.NewServer(s.owner.ctx, s.forwardBrokerRequest, s.sendMessage)
	}
	s.brokerAccess.server.HandleMessage(message)
}

func (s *ownedSession) forwardBrokerRequest(ctx context.Context, body []byte) ([]byte, error) {
	s.mutex.Lock()
	origin := brokerlink.Origin{Session: s.ticketSession, Source: s.brokerAccess.source}
	s.mutex.Unlock()
	return s.owner.brokerLinks.Forward(ctx, origin, body)
}
