package policy

import (
	"cmp"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
)

// State is what a client is doing.
type State string

// The values of State.
const (
	// StateConnecting means that the session for new streams has not worked yet.
	StateConnecting State = "connecting"
	// StateConnected means that it has a healthy path, over a relay or the standby.
	StateConnected State = "connected"
	// StateReconnecting means that it has lost its paths, and streams are waiting.
	StateReconnecting State = "reconnecting"
	// StateIdle means that no relay is held until the next stream is opened.
	StateIdle State = "idle"
	// StateClosed is final.
	StateClosed State = "closed"
)

// BridgeState says whether the bridge, rather than the relays, limits the client.
type BridgeState int

// The values of BridgeState.
const (
	BridgeNormal BridgeState = iota
	// BridgeSilent means that relays answer and no bridge does.
	BridgeSilent
	// BridgeOverloaded means that the owner has said so, or answers late.
	BridgeOverloaded
)

// Status is a snapshot of a Policy after Decide.
type Status struct {
	State  State
	Bridge BridgeState
	// IsOnStandby means that the client is connected, but through a front and no relay.
	IsOnStandby bool
	// IsOverTCP means that the client is connected through relays, and reaches all of them over TCP.
	IsOverTCP bool
	// Current takes new streams. It is 0 while the client is idle or closed.
	Current SessionID
	// Failure is the last failed attempt while the client is not on a relay, or nil.
	Failure *rendezvous.Failure
	// MatchCount counts the matches that carry sessions.
	MatchCount, SessionCount, StreamCount int
}

// IsOnRelay reports whether the client is connected through a relay.
func (s Status) IsOnRelay() bool { return s.State == StateConnected && !s.IsOnStandby }

// GetStatus returns the status as of the last Decide.
func (p *Policy) GetStatus() Status {
	status := Status{State: StateIdle, SessionCount: len(p.sessions), MatchCount: len(p.listHealthy())}
	for _, s := range p.sessions {
		status.StreamCount += s.observed.StreamCount
	}
	if p.current == &p.noSession {
		if p.isClosed {
			status.State = StateClosed
		}
		return status
	}
	status.Current, status.State = p.current.id, StateConnected
	if p.current.notice.IsOverloaded {
		status.Bridge = BridgeOverloaded
	}
	if connected := cmp.Or(p.fallback, p.current); connected.isConnected {
		if !connected.hasHealthyPath {
			status.IsOnStandby, status.Failure = true, p.getLastFailure()
		} else {
			status.IsOverTCP = p.hasHealthy((*match).isTCP) && !p.hasHealthy((*match).isUDP)
		}
		return status
	}
	status.State, status.Failure = StateReconnecting, p.getLastFailure()
	if !p.current.hasWorked {
		status.State = StateConnecting
	}
	if findItem(p.matches, func(m *match) bool {
		return m.isRelayLive() && p.hasElapsed(m.silentTime, minSlowSilence)
	}) != nil {
		// A shortage of other relays is then not what keeps the user waiting.
		status.Bridge, status.Failure = BridgeSilent, p.current.refusal
		if p.isBridgeSlow() {
			status.Bridge = BridgeOverloaded
		}
	}
	return status
}
