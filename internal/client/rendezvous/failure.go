package rendezvous

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/protocol"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/internal/transport/path"
)

// Stage is a step on the way to a working path.
type Stage string

// The stages, in the order in which a user is told about them.
const (
	StageFront        Stage = "front"
	StageBroker       Stage = "broker"
	StageSTUN         Stage = "STUN"
	StageHolePunching Stage = "hole punching"
	StageHandshake    Stage = "relay handshake"
	StageBridge       Stage = "bridge"
)

// Failure is a failed attempt to get a path. Its text is written for users and
// holds no address.
type Failure struct {
	Stage Stage
	// LacksMapping is true if no STUN server answered during the attempt.
	LacksMapping bool
	// LacksPriority is true for a resume that the brokers rank as a new session.
	LacksPriority bool
	// Cause may contain addresses, and is for errors.Is and errors.As only.
	Cause error
	// AwaitLateMatch is set if a relay may still answer the offer. It waits for that answer for
	// about signaling.QueryWindow, and may run beside the next request. Call it at most once,
	// without delay. Cancelling ctx withdraws the offer. Its error is a *Failure.
	AwaitLateMatch func(ctx context.Context) (*Match, error)

	// isPortTrial means that the match needed a router that preserves ports, which this one may not.
	isPortTrial bool
}

// Unwrap returns Cause.
func (f *Failure) Unwrap() error { return f.Cause }

// GetRetryAfter returns the broker's retry hint, or 0 if it did not refuse.
func (f *Failure) GetRetryAfter() time.Duration {
	if refusal, isRefused := errors.AsType[*signaling.RefusedError](f.Cause); isRefused {
		return refusal.RetryAfter
	}
	return 0
}

// GetExpectedWait returns the broker's estimate of the time in its queue, or 0.
func (f *Failure) GetExpectedWait() time.Duration {
	if refusal, isRefused := errors.AsType[*signaling.RefusedError](f.Cause); isRefused {
		return refusal.ExpectedWait
	}
	return 0
}

// IndicatesBlockedUDP reports whether no UDP packet was answered during the attempt,
// although the network works for TCP or did so before.
func (f *Failure) IndicatesBlockedUDP() bool {
	return f.LacksMapping && (f.Stage == StageSTUN || f.Stage == StageHolePunching || f.GetRetryAfter() > 0)
}

// IndicatesFullPool reports whether the brokers had no slot for the client.
func (f *Failure) IndicatesFullPool() bool {
	problem := f.GetProblem()
	return problem == ProblemNoRelay || problem == ProblemQueued
}

// IndicatesNoBroker reports whether the request got no reply from any broker.
func (f *Failure) IndicatesNoBroker() bool {
	_, isRefused := errors.AsType[*signaling.RefusedError](f.Cause)
	return f.Stage == StageFront || (f.Stage == StageBroker && !isRefused)
}

// IndicatesSilentRelay reports whether no packet came from a relay that should have been reachable.
func (f *Failure) IndicatesSilentRelay() bool { return f.Stage == StageHolePunching && !f.isPortTrial }

// IsBridgeRefusal reports whether a bridge node, or a relay that imitates one, said
// that the session's owner is unreachable or takes no path.
func (f *Failure) IsBridgeRefusal() bool {
	return errors.Is(f.Cause, path.ErrOwnerUnreachable) || errors.Is(f.Cause, path.ErrDraining) || errors.Is(f.Cause, path.ErrOverloaded)
}

// GetProblem returns the code for what Error and GetAdvice say in English.
func (f *Failure) GetProblem() Problem {
	problem, _, _ := f.describe()
	return problem
}

// Error says what failed.
func (f *Failure) Error() string {
	_, description, _ := f.describe()
	return description
}

// GetAdvice says what the user can try.
func (f *Failure) GetAdvice() string {
	_, _, advice := f.describe()
	return advice
}

const (
	adviceWait         = "Leave the client running: it keeps trying."
	adviceAllowUDP     = "Most relays need UDP, and few accept TCP. Allow UDP in your firewall, or try another network."
	adviceOtherNetwork = "Try another network, such as mobile data instead of Wi-Fi."
)

func (f *Failure) describe() (problem Problem, description, advice string) {
	switch mismatch, isMismatch := errors.AsType[*protocol.MismatchError](f.Cause); {
	case isMismatch && mismatch.IsLocalOutdated():
		return ProblemOutdated, mismatch.Error(), "Update Pathfrost."
	case isMismatch:
		return ProblemServiceOutdated, mismatch.Error(), "Tell the operator. Until then, use the previous release of Pathfrost."
	case f.Stage == StageFront:
		return ProblemFrontUnreachable, "no front can be reached: the network is down or the fronts are blocked",
			"Check that ordinary web sites open. If they do, get a fresh link from where you got this one."
	case f.Stage == StageBroker && f.IndicatesBlockedUDP():
		return ProblemUDPBlocked, "UDP or STUN appears to be blocked on this network, and no relay that works without STUN is free", adviceAllowUDP
	case f.Stage == StageBroker:
		return f.describeBroker()
	case f.IndicatesBlockedUDP():
		return ProblemUDPBlocked, "UDP appears to be blocked on this network: no STUN server or relay answers", adviceAllowUDP
	case f.Stage == StageSTUN:
		return ProblemNoSocket, "no UDP socket can be opened", "Check that this device is online and that a firewall allows Pathfrost."
	case f.Stage == StageHolePunching || errors.Is(f.Cause, rtc.ErrHolePunching):
		return ProblemRelayFailed, "the relay cannot be reached through your router or firewall", adviceWait + " " + adviceOtherNetwork
	case f.Stage == StageHandshake:
		return ProblemRelayFailed, "the relay was reached, but the encrypted handshake with it did not finish", adviceWait + " " + adviceOtherNetwork
	case errors.Is(f.Cause, path.ErrOwnerUnreachable):
		return ProblemBridgeUnreachable, "the bridge that carries your connections is unreachable", adviceWait
	case f.IsBridgeRefusal():
		return ProblemOverloaded, "the bridges are full or under maintenance", adviceWait
	default:
		return ProblemRelayFailed, "the relay connected, but data does not pass between it and the bridge", adviceWait + " " + adviceOtherNetwork
	}
}

func (f *Failure) describeBroker() (problem Problem, description, advice string) {
	refusal, isRefused := errors.AsType[*signaling.RefusedError](f.Cause)
	if !isRefused && errors.Is(f.Cause, transport.ErrHandshakeRefused) {
		return ProblemOverloaded, "the fronts are overloaded", adviceWait
	} else if !isRefused {
		return ProblemBrokerUnreachable, "a front answers, but no broker behind it does", adviceWait + " If this lasts for hours, get a fresh link."
	}
	if wait := refusal.ExpectedWait; wait > 0 {
		return ProblemQueued, fmt.Sprintf("the service is full, and the wait is about %.0f min", math.Ceil(wait.Minutes())), "Leave the client running: it keeps its turn in the queue."
	}
	switch refusal.Reason {
	case signaling.ReasonOverloaded:
		return ProblemOverloaded, "the broker is overloaded", adviceWait
	case signaling.ReasonBridgeOverloaded:
		return ProblemOverloaded, "the bridges are overloaded", adviceWait
	case signaling.ReasonRateLimited:
		return ProblemRateLimited, "the broker has had too many requests from your network", adviceWait
	case signaling.ReasonNoBridge:
		return ProblemBridgeUnreachable, "the broker knows no working bridge", adviceWait + " If this lasts, tell the operator."
	default:
		return ProblemNoRelay, "no volunteer relay that suits your network is free", adviceWait + " Home Wi-Fi suits more relays than mobile data does."
	}
}

// getSignalingStage tells a blocked front from a broker that fails behind it.
func getSignalingStage(err error) Stage {
	transportErr, isTransportError := errors.AsType[*transport.Error](err)
	if !isTransportError || errors.Is(err, transport.ErrHandshakeRefused) {
		return StageBroker
	}
	for _, front := range transportErr.Fronts {
		status, hasStatus := errors.AsType[transport.StatusError](front.Err)
		if hasStatus && status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout {
			return StageBroker
		}
	}
	return StageFront
}
