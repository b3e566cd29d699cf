package tunnel

import (
	"context"
	"errors"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// MatchSource gets relay slots of every rendezvous.CarrierKind. Its methods are safe for concurrent use.
type MatchSource interface {
	// RequestMatch returns a match or a *rendezvous.Failure. If the request has failed and a relay
	// may still answer, it first calls reportDeferral. Cancelling ctx withdraws the request.
	RequestMatch(ctx context.Context, request rendezvous.Request, reportDeferral func(*rendezvous.Failure)) (Match, error)
	// PrepareOffer does in advance what the next request would do before it reaches a broker.
	PrepareOffer(ctx context.Context)
}

// Match is a relay slot that is not connected yet. *rendezvous.Match documents its methods.
type Match interface {
	GetGrant() rendezvous.Grant
	Connect(ctx context.Context) (carrier.ClientConn, error)
	GetLastPacketTime() time.Time
	ReportSuccess()
	ReportFailure(failure *rendezvous.Failure)
}

// Brokers is the signaling that concerns no single match. *rendezvous.Dialer documents its methods.
type Brokers interface {
	CheckBrokers(ctx context.Context) (signaling.Scarcity, error)
	CancelDials()
	EndResumeWait(ctx context.Context)
	SetTickets(tickets [][]byte)
	CountLostTickets() uint64
	GetClass() nat.Class
}

// NewMatchSource returns the source that dialer provides.
func NewMatchSource(dialer *rendezvous.Dialer) MatchSource { return dialerSource{dialer} }

type dialerSource struct{ *rendezvous.Dialer }

func (s dialerSource) RequestMatch(ctx context.Context, request rendezvous.Request, reportDeferral func(*rendezvous.Failure)) (Match, error) {
	granted, err := s.Dialer.RequestMatch(ctx, request)
	if failure, isFailure := errors.AsType[*rendezvous.Failure](err); isFailure && failure.AwaitLateMatch != nil {
		reportDeferral(failure)
		granted, err = failure.AwaitLateMatch(ctx)
	}
	if err != nil {
		return nil, err
	}
	return granted, nil
}
