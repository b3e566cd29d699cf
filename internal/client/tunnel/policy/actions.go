package policy

import "pathfrost.org/pathfrost/internal/signaling"

// SessionID and MatchID are chosen by the Policy. They are never 0 and never reused.
type (
	SessionID int
	MatchID   int
)

// Action is one of the types in this file.
type Action interface{ isAction() }

// StartSession makes a session that has no path and no owner yet.
type StartSession struct{ Session SessionID }

// CloseSession ends a session, and with it its paths.
type CloseSession struct{ Session SessionID }

// MoveOpens repeats a session's unanswered opens on Status.Current.
type MoveOpens struct{ Session SessionID }

// RequestMatch sends an offer and connects to the relay that answers. The driver
// reports MatchGranted and CarrierOpened as far as it gets, and always MatchEnded.
type RequestMatch struct {
	Match MatchID
	Kind  signaling.Kind
	// IsFurther marks a KindSpare request for throughput, beyond the first spare.
	IsFurther bool
	// The relay should dial OwnerHint, or else a bridge that is not in AvoidedBridges.
	OwnerHint      string
	AvoidedBridges []string
	AvoidDomains   []signaling.Domain
	// AvoidsOpenRelays leaves open relays to the clients that can use no other.
	AvoidsOpenRelays bool
	// RequiresMapping fails the request before it takes a slot, unless STUN answers.
	RequiresMapping bool
}

// PrepareOffer gathers the next offer in advance.
type PrepareOffer struct{}

// CloseMatch cancels a request or closes a carrier, which ends its paths.
type CloseMatch struct{ Match MatchID }

// ReportMatch tells the brokers how a match turned out.
type ReportMatch struct {
	Match   MatchID
	Outcome Outcome
}

// Outcome is the result in a ReportMatch.
type Outcome int

// The values of Outcome.
const (
	OutcomeCarriedData Outcome = iota
	// OutcomeCut withdraws OutcomeCarriedData: the match fell silent after a few kilobytes.
	OutcomeCut
	// OutcomeFailed means that the match never carried data.
	OutcomeFailed
	// OutcomeBridgeFailure is a failed match that must not count against its relay.
	OutcomeBridgeFailure
)

// PathID names the one path that a session has over a match.
type PathID struct {
	Session SessionID
	Match   MatchID
}

// OpenPath adds a path. If the session has no owner yet, it first creates the
// session on a node that is not in AvoidedOwners, and the driver reports
// SessionCreated. The driver always reports PathEnded.
type OpenPath struct {
	PathID
	AvoidedOwners []string
}

// RetirePath ends a path once its traffic has moved to the session's other paths.
type RetirePath struct{ PathID }

// ClosePath ends a path, or its handshake, at once.
type ClosePath struct{ PathID }

func (StartSession) isAction() {}
func (CloseSession) isAction() {}
func (MoveOpens) isAction()    {}
func (RequestMatch) isAction() {}
func (PrepareOffer) isAction() {}
func (CloseMatch) isAction()   {}
func (ReportMatch) isAction()  {}
func (OpenPath) isAction()     {}
func (RetirePath) isAction()   {}
func (ClosePath) isAction()    {}
