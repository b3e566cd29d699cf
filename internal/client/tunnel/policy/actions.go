package policy

import (
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// SessionID and MatchID are chosen by the Policy. They are never 0 and never reused.
type (
	SessionID int
	MatchID   int
)

// Action is one of the types in this file. Its match or path may have ended since the last Decide.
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
	rendezvous.Request
	// AvoidedOwners is that of OpenPath.
	AvoidedOwners []string
}

// RequestRedial asks a relay to replace its WebSocket. RelayObserved shows IsRedialing until it is done.
type RequestRedial struct {
	Match MatchID
	carrier.RedialRequest
}

// PrepareOffer gathers the next offer in advance.
type PrepareOffer struct{}

// AwaitBrokers has the driver report BrokersAnswered as soon as one does.
type AwaitBrokers struct{}

// CancelDials ends the dials of fronts that earlier requests and standbys have left running.
type CancelDials struct{}

// CloseMatch cancels a request or closes a carrier, which ends its paths.
type CloseMatch struct{ Match MatchID }

// ReportMatch tells the brokers how a match turned out.
type ReportMatch struct {
	Match MatchID
	// Failure is nil if the match has carried data. A later failure withdraws that.
	Failure *rendezvous.Failure
}

// PathID names the path that a session has over a match, or the second one that RetainPath has left.
type PathID struct {
	Session    SessionID
	Match      MatchID
	IsRetained bool
}

// OpenPath adds a path. If the session has no owner yet, it first creates the
// session on a node that is not in AvoidedOwners, and the driver reports
// SessionCreated. The driver reports PathEnded, except after ClosePath.
type OpenPath struct {
	PathID
	AvoidedOwners []string
}

// RetirePath ends a path once its traffic has moved to the session's other paths.
type RetirePath struct{ PathID }

// RetainPath sets IsRetained in the ID of a path that stays on its relay's earlier WebSocket.
type RetainPath struct{ PathID }

// ClosePath ends a path, or its handshake, at once.
type ClosePath struct{ PathID }

// OpenStandby adds a path through a front. If the session has no owner yet, it first creates the
// session as OpenPath does. The driver reports StandbyEnded, except after CloseStandby and CloseSession.
// A session that has a standby keeps it, and tries another front beside it. The driver observes the two as one,
// and closes one as soon as the other delivers.
type OpenStandby struct {
	Session       SessionID
	AvoidedOwners []string
	// RefusalCutoff is that of standby.Request.
	RefusalCutoff time.Time
}

// CheckStandby asks for a reply from the standby's front. StandbyObservation.IsFrontLate shows a failure.
type CheckStandby struct{ Session SessionID }

// CloseStandby ends a session's standby, or its handshake, at once.
type CloseStandby struct{ Session SessionID }

func (OpenStandby) isAction()   {}
func (CheckStandby) isAction()  {}
func (CloseStandby) isAction()  {}
func (StartSession) isAction()  {}
func (CloseSession) isAction()  {}
func (MoveOpens) isAction()     {}
func (RequestMatch) isAction()  {}
func (RequestRedial) isAction() {}
func (PrepareOffer) isAction()  {}
func (AwaitBrokers) isAction()  {}
func (CancelDials) isAction()   {}
func (CloseMatch) isAction()    {}
func (ReportMatch) isAction()   {}
func (OpenPath) isAction()      {}
func (RetirePath) isAction()    {}
func (RetainPath) isAction()    {}
func (ClosePath) isAction()     {}
