package client

import (
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/tunnel/policy"
)

// State is what a Client is doing.
type State = policy.State

// The values of State.
const (
	// StateConnecting means that new connections wait for a first path.
	StateConnecting = policy.StateConnecting
	// StateConnected means that traffic can flow.
	StateConnected = policy.StateConnected
	// StateReconnecting means that every path was lost and connections are paused.
	StateReconnecting = policy.StateReconnecting
	// StateIdle means that the relays were released; the next dial reconnects.
	StateIdle = policy.StateIdle
	// StateClosed follows Close.
	StateClosed = policy.StateClosed
)

// Stage is a step of getting connected.
type Stage = rendezvous.Stage

// The values of Stage.
const (
	StageFront        = rendezvous.StageFront
	StageBroker       = rendezvous.StageBroker
	StageSTUN         = rendezvous.StageSTUN
	StageHolePunching = rendezvous.StageHolePunching
	StageHandshake    = rendezvous.StageHandshake
	StageBridge       = rendezvous.StageBridge
)

// Problem is a code for what keeps a Client from working.
type Problem = rendezvous.Problem

// DNSSignaling says whether signaling goes over DNS.
type DNSSignaling = rendezvous.DNSSignaling

// Status is a snapshot of a Client. It holds no address and no destination.
type Status struct {
	State State
	// IsOnStandby is true in StateConnected while no relay works, and traffic passes through one of the
	// operator's fronts at a limited rate. The Client keeps looking for a relay.
	IsOnStandby bool
	// IsOverTCP is true in StateConnected while every relay is reached over TCP, because UDP is blocked or slow.
	IsOverTCP bool
	// DNSSignaling is "encrypted" or "plain" while no front can be reached and the Client has found its relays
	// through DNS queries, and else empty. The user's provider can see plain queries.
	DNSSignaling DNSSignaling
	// Message says in English what the Client is doing, what failed and what to try.
	Message string
	// FailedStage is where the last attempt to get a relay failed, while none works.
	FailedStage Stage
	// Problem is a code for the failure that Message describes, for a translated text. It is
	// "outdated", "service_outdated", "front_unreachable", "broker_unreachable", "overloaded",
	// "queued", "rate_limited", "no_relay", "no_socket", "udp_blocked", "relay_failed",
	// "bridge_unreachable", or empty. Only "overloaded" occurs in StateConnected.
	Problem Problem
	// ExpectedWait is the broker's estimate while Problem is "queued".
	ExpectedWait time.Duration
	// IsUDPBlocked is true if no UDP packet of that attempt was answered.
	IsUDPBlocked bool
	// NATClass is "open", "port-restricted", "symmetric" or "unknown".
	NATClass string
	// RelayCount counts the relays in use, and PathCount the data channels to them: one each.
	RelayCount, PathCount int
	// SessionCount exceeds 1 while connections finish on a bridge that is going away.
	SessionCount    int
	ConnectionCount int
	// BytesSent and BytesReceived are the data used on the network since New,
	// including packet headers, retransmissions and keepalives.
	BytesSent, BytesReceived int64
	// DirectoryVersion is that of the operator's directory, or 0 before the first.
	DirectoryVersion uint64
	// Changed is closed when State, Message or one of the counts has changed.
	Changed <-chan struct{}
}

// Status returns the current status.
func (c *Client) Status() Status {
	current, changed := c.manager.GetStatus()
	usage := c.dialer.GetUsage()
	status := Status{
		State: current.State, IsOnStandby: current.IsOnStandby, IsOverTCP: current.IsOverTCP, NATClass: c.dialer.GetClass().String(),
		RelayCount: current.MatchCount, PathCount: current.MatchCount,
		SessionCount: current.SessionCount, ConnectionCount: current.StreamCount,
		BytesSent: usage.BytesSent.Load(), BytesReceived: usage.BytesReceived.Load(),
		DirectoryVersion: c.state.Current().Version, Changed: changed, DNSSignaling: c.dialer.GetDNSSignaling(),
	}
	status.Problem, status.Message = describeStatus(current)
	if status.DNSSignaling != "" && current.State == StateConnected {
		status.Message += " No front can be reached, so the relay was found through " + string(status.DNSSignaling) + " DNS queries."
	}
	if current.Failure != nil {
		status.ExpectedWait = current.Failure.GetExpectedWait()
		status.FailedStage, status.IsUDPBlocked = current.Failure.Stage, current.Failure.IndicatesBlockedUDP()
	} else if current.Bridge != policy.BridgeNormal && current.State != StateConnected {
		status.FailedStage = StageBridge
	}
	return status
}

func describeStatus(status policy.Status) (Problem, string) {
	switch {
	case status.IsOnStandby && status.Failure != nil:
		return "", "Connected through the operator's standby, which is slower, because " + status.Failure.Error() + ". " + status.Failure.GetAdvice()
	case status.Failure != nil:
		return status.Failure.GetProblem(), "Not connected: " + status.Failure.Error() + ". " + status.Failure.GetAdvice()
	case status.Bridge == policy.BridgeOverloaded && status.State == StateConnected:
		return rendezvous.ProblemOverloaded, "Connected, but the bridge is overloaded: traffic is slow, and other relays would not help."
	case status.IsOnStandby:
		return "", "Connected through the operator's standby, which is slower. Looking for a volunteer relay."
	case status.IsOverTCP:
		return "", "Connected. UDP is blocked or slow, so the relay is reached over TCP."
	case status.Bridge == policy.BridgeOverloaded:
		return rendezvous.ProblemOverloaded, "Not connected: the bridge is overloaded and answers late. Leave the client running: it keeps its relays."
	case status.Bridge == policy.BridgeSilent:
		return rendezvous.ProblemBridgeUnreachable, "Not connected: the relays answer, but the bridge behind them does not. Leave the client running: it keeps trying."
	}
	return "", describeState(status.State)
}

func describeState(state State) string {
	switch state {
	case StateConnected:
		return "Connected."
	case StateReconnecting:
		return "The relay went away. Looking for another; open connections wait for up to a minute."
	case StateIdle:
		return "Idle: the relay was released for other users. The next connection reconnects."
	case StateClosed:
		return "Stopped."
	default:
		return "Connecting: looking for a volunteer relay."
	}
}
