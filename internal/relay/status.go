package relay

import (
	"cmp"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
)

// State says what a relay is doing, or why it is idle. The volunteer page has a
// text for each value.
type State string

const (
	// StateStarting lasts until the broker's first reply.
	StateStarting State = "starting"
	// StateWaiting means that the relay is in the pool and has no client.
	StateWaiting State = "waiting"
	// StateRelaying means that at least one client is joined to a bridge.
	StateRelaying State = "relaying"
	// StateBrokerUnreachable means that requests fail through every front.
	StateBrokerUnreachable State = "broker_unreachable"
	// StateOutdated means that the brokers use a newer signaling version than this relay.
	StateOutdated State = "outdated"
	// StateBrokerOutdated means that they use an older one.
	StateBrokerOutdated State = "broker_outdated"
	// StateBridgeUnreachable means that no bridge answers the relay's matches, or reports to the broker.
	StateBridgeUnreachable State = "bridge_unreachable"
	// StateUDPBlocked means that neither STUN nor the prober got a UDP packet through.
	StateUDPBlocked State = "udp_blocked"
	// StateExcluded means that the operator uses no relay in this country or network.
	StateExcluded State = "excluded"
	// StatePrefixFull means that this address prefix already has its share of relays.
	StatePrefixFull State = "prefix_full"
	// StateDailyLimit lasts until local midnight or a higher limit.
	StateDailyLimit State = "daily_limit"
	// StateOutsideHours lasts until Limits.Hours begin.
	StateOutsideHours State = "outside_hours"
	// StateDraining means that clients are moving away before the relay stops.
	StateDraining State = "draining"
	// StateStopped is final.
	StateStopped State = "stopped"
)

// isExceededLimit reports whether the volunteer's Limits cause s.
func (s State) isExceededLimit() bool { return s == StateDailyLimit || s == StateOutsideHours }

// outageReportDelay keeps a redial or a short delay out of the volunteer's status.
const outageReportDelay = 1250 * time.Millisecond

// Status is a snapshot of a Relay.
type Status struct {
	State    State
	NATClass nat.Class
	// AcceptsTCP means that a prober has reached the relay over TCP, so it gets clients without UDP.
	AcceptsTCP bool
	// MatchCount is the number of slots in use, and ClientCount those among them
	// that join a client to a bridge that answers.
	MatchCount, ClientCount int
	// ServedCount counts the matches that a bridge has sent data on. It and RelayedBytes
	// count from New.
	ServedCount  int
	RelayedBytes int64
	Usage        Usage
}

// GetStatus returns the current status.
func (r *Relay) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pauseReason := r.findPauseReason()
	status := Status{
		State: cmp.Or(pauseReason, r.brokerState), NATClass: r.natClass, AcceptsTCP: r.acceptsTCP && r.natClass == nat.Open, MatchCount: len(r.matches),
		ServedCount: r.servedCount, RelayedBytes: r.relayedBytes, Usage: r.usage,
	}
	lacksBridge := r.brokerLacksBridges
	for _, m := range r.matches {
		if !m.bridgeLossTime.IsZero() && time.Since(m.bridgeLossTime) >= outageReportDelay {
			lacksBridge = true
		} else if m.isJoined {
			status.ClientCount++
		}
	}
	switch {
	case r.lifetime.Err() != nil:
		status.State, status.ClientCount = StateStopped, 0 // The matches have ended, even if they still hold slots.
	case r.isDraining:
		status.State = StateDraining
	case status.ClientCount > 0 && !pauseReason.isExceededLimit():
		status.State = StateRelaying
	case lacksBridge && status.State == StateWaiting:
		status.State = StateBridgeUnreachable
	}
	return status
}
