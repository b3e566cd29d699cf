package policy

import (
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// Event is one of the types in this file.
type Event interface{ applyTo(*Policy) }

// StreamRequested says that the application opens a stream, which ends an idle period.
type StreamRequested struct{}

func (StreamRequested) applyTo(p *Policy) { p.isIdle, p.lastStreamTime = false, p.now }

// NetworkChanged forgets past failures and restarts the attempts in progress.
type NetworkChanged struct{}

func (NetworkChanged) applyTo(p *Policy) {
	p.outage, p.spareRetry, p.furtherRetry, p.congestion = outage{}, spareRetry{}, spareRetry{}, congestion{}
	for _, m := range filterItems(p.matches, (*match).isPending) {
		p.closeMatch(m)
	}
}

// ClientClosed ends every session and match for good.
type ClientClosed struct{}

func (ClientClosed) applyTo(p *Policy) { p.isClosed = true }

// MatchGranted is a relay's answer.
type MatchGranted struct {
	Match  MatchID
	Domain signaling.Domain
	// HasMapping is true if a STUN server answered for the offer.
	HasMapping  bool
	IsOpenRelay bool
	// ExtraSetupTime is how much longer than usual hole punching may take.
	ExtraSetupTime time.Duration
}

func (e MatchGranted) applyTo(p *Policy) {
	if m := p.findMatch(e.Match); m != nil && m.state == matchRequested {
		m.state, m.grant, m.answerTime = matchConnecting, e, p.now
		p.outage.wasRerouted = m.isRerouted
		if failure := p.outage.lastFailure; failure != nil && failure.RetryAfter > 0 && e.HasMapping {
			p.outage.lastFailure = nil // The wait that it announced is over.
		}
		p.chargeMatch()
	}
}

// CarrierOpened says that the data channel to a relay is open.
type CarrierOpened struct{ Match MatchID }

func (e CarrierOpened) applyTo(p *Policy) {
	if m := p.findMatch(e.Match); m != nil && m.state == matchConnecting {
		m.state, m.openTime = matchOpen, p.now
	}
}

// RelayObserved gives the arrival time of a relay's last packet, which may be an
// acknowledgement. The driver sends it for each open carrier before Decide.
type RelayObserved struct {
	Match           MatchID
	LastReceiveTime time.Time
}

func (e RelayObserved) applyTo(p *Policy) {
	if m := p.findMatch(e.Match); m != nil {
		m.lastReceiveTime = e.LastReceiveTime
	}
}

// RelayExiting is a relay's notice that it will stop soon.
type RelayExiting struct{ Match MatchID }

func (e RelayExiting) applyTo(p *Policy) {
	if m := p.findMatch(e.Match); m != nil {
		p.retireMatch(m)
	}
}

// MatchEnded says that a request failed or a carrier closed.
type MatchEnded struct {
	Match MatchID
	// Failure is why no carrier opened. It is nil if one did.
	Failure *Failure
}

func (e MatchEnded) applyTo(p *Policy) {
	if m := p.findMatch(e.Match); m != nil {
		p.removeMatch(m, e.Failure)
	}
}

// SessionCreated names the bridge node that took a session, over the path PathID.
type SessionCreated struct {
	PathID
	Owner string
}

func (e SessionCreated) applyTo(p *Policy) {
	s := p.findSession(e.Session)
	if s == nil {
		return
	}
	s.owner = e.Owner
	for _, other := range p.paths {
		if other.session == s && other.getID() != e.PathID {
			p.closePath(other) // It attaches instead of creating a second session.
		}
	}
}

// SessionObserved is a snapshot that the driver sends for each session before Decide.
type SessionObserved struct {
	Session SessionID
	// StreamCount includes the PendingOpenCount streams that the owner has not answered.
	StreamCount, PendingOpenCount int
	// ResumeTimeLeft is the time until a session without a healthy path breaks.
	ResumeTimeLeft time.Duration
	// IdleDuration is the time since stream data last passed.
	IdleDuration time.Duration
	// BacklogDuration is how long either end has had more to send than the paths take.
	BacklogDuration time.Duration
	// NeedsCapacity is true if the relays, not the client's link, seem to be the limit.
	NeedsCapacity bool
	// Rate is in bytes per second over about a second, and counts both directions.
	Rate  float64
	Paths []PathObservation
}

// PathObservation is a snapshot of one path.
type PathObservation struct {
	Match     MatchID
	State     PathState
	RoundTrip time.Duration
	// ByteCount counts both directions.
	ByteCount uint64
}

func (e SessionObserved) applyTo(p *Policy) {
	s := p.findSession(e.Session)
	if s == nil {
		return
	}
	if s.hasStreams() || e.StreamCount > 0 {
		p.lastStreamTime = p.now
	}
	for _, observation := range e.Paths {
		if observed := p.findPath(PathID{s.id, observation.Match}); observed != nil {
			p.observePath(observed, observation)
		}
	}
	s.observed, s.observed.Paths = e, nil
}

// OwnerNotified holds everything that a session's owner has announced so far.
type OwnerNotified struct {
	Session SessionID
	// HasTickets is true once the session can prove itself to the brokers.
	HasTickets bool
	IsDraining bool
	// IsOverloaded means that the owner is the bottleneck, so other relays cannot help.
	IsOverloaded bool
	// IsScarce means that other clients wait for slots like this one's.
	IsScarce bool
	// LeavesOpenRelays means that other clients need the slots of open relays.
	LeavesOpenRelays bool
}

func (e OwnerNotified) applyTo(p *Policy) {
	s := p.findSession(e.Session)
	if s == nil {
		return
	}
	if e.IsDraining && !s.notice.IsDraining {
		// Most of these carriers end at the draining node, and close when it exits.
		for _, m := range p.matches {
			m.isReplaceable = m.isReplaceable || m.state == matchVerified
		}
	}
	if s.notice.IsOverloaded && !e.IsOverloaded {
		// Every session of the node has a backlog now, and trials by all would overload it again.
		p.capacity.nextTrialTime = p.getTrialTime(minTrialDelay, 0)
	}
	s.notice = e
}

// SessionEnded says that a session broke.
type SessionEnded struct{ Session SessionID }

func (e SessionEnded) applyTo(p *Policy) {
	if s := p.findSession(e.Session); s != nil {
		p.closeSession(s)
	}
}

// PathEnded follows every OpenPath.
type PathEnded struct {
	PathID
	Reason PathEnding
	// Cause is kept for Status.Failure.
	Cause error
}

// PathEnding is the reason in a PathEnded.
type PathEnding int

// The values of PathEnding.
const (
	// PathClosed is every ending that has no other name.
	PathClosed PathEnding = iota
	// PathRetired means that either end gave up a path that it did not need.
	PathRetired
	// PathRefused means that a bridge node, or a relay that imitates one, said that
	// the owner is unreachable or takes no path.
	PathRefused
)

func (e PathEnded) applyTo(p *Policy) {
	if ended := p.findPath(e.PathID); ended != nil {
		p.endPath(ended, e)
	}
}
