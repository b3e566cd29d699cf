package rendezvous

import (
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// CarrierKind is the protocol of the hop to a relay. A network that blocks one kind may pass another.
type CarrierKind int

const (
	// CarrierWebRTC is a data channel over UDP.
	CarrierWebRTC CarrierKind = iota
	// CarrierTCP is a data channel over a TCP connection to an open relay. Such slots are scarce.
	CarrierTCP
	// CarrierKindCount is the number of kinds.
	CarrierKindCount
)

// Request describes the relay that a session needs.
type Request struct {
	CarrierKind  CarrierKind
	Kind         signaling.Kind
	OwnerHint    string
	AvoidDomains []signaling.FailureDomain
	// IsExtraSpare and AvoidsOpenRelay are those of signaling.Offer.
	IsExtraSpare, AvoidsOpenRelay bool
	// IsPaced, for a spare after Match.NeedsPacing, asks for a relay that is not open, once
	// the paced attempt in progress has ended. Without it such a spare gets only an open relay.
	IsPaced bool
	// RequiresMapping fails the request before it reaches a broker, unless a STUN
	// server answers. CarrierTCP ignores it and AvoidsOpenRelay.
	RequiresMapping bool
	// WorksWithoutSTUN means that UDP has worked although STUN was silent, so that its silence causes no request for TCP.
	WorksWithoutSTUN bool
	// ResumeDeadline is when streams break unless a path is found, or zero.
	ResumeDeadline time.Time
	// RestartDelay passes between the end of an outage and the request's restart, so that the caller's relays can answer first.
	// It does not apply within restartLeadTime of ResumeDeadline.
	RestartDelay time.Duration
}

// restartLeadTime leaves a rendezvous on a slow link all of the time that remains.
const restartLeadTime = 15 * time.Second

func (r Request) getRestartDelay() time.Duration {
	if !r.ResumeDeadline.IsZero() && time.Until(r.ResumeDeadline) < restartLeadTime {
		return 0
	}
	return r.RestartDelay
}

// Grant is what is known of a match once its relay has answered.
type Grant struct {
	ID     signaling.MatchID
	Domain signaling.FailureDomain
	// HasMapping is true if a STUN server answered for this match. One over TCP asks none.
	HasMapping bool
	// IsSTUNSilent is true without HasMapping, and if a later gathering has failed, as after that of a prepared offer.
	IsSTUNSilent bool
	// RelayClass is the class that the broker believes the relay to have.
	RelayClass nat.Class
	// ExtraSetupTime is how much longer than usual Connect may take, because the relay has
	// to guess the client's port. It is 0 for other matches.
	ExtraSetupTime time.Duration
	// IsPaced means that Connect may succeed at any time within ExtraSetupTime, or fail by chance.
	IsPaced bool
	// NeedsPacing means that the client reaches relays that are not open only by paced punching.
	NeedsPacing bool
}

// GetGrant returns g, for the types that embed it.
func (g Grant) GetGrant() Grant { return g }
