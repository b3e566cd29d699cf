package policy

import (
	"math"
	"time"
)

// This file decides when the fault is at an owner, so that new streams belong in another session.

// A session is slow if its round trip reaches minSlowRoundTrip and slowRoundTripFactor times that
// of the primary one. Both cross the client's link, so the difference is their owners'.
const (
	minSlowRoundTrip    = 500 * time.Millisecond
	slowRoundTripFactor = 3
	// A path keeps its old round trip after a silence. If that is too short, it is suspect again within recoveryTimeout.
	recoveryTimeout = 3 * time.Second
	// An owner that seems to be only late is lost once a front has reported it silent for lateOwnerReportDuration, or after
	// maxLateOwnerSilence without a reply. That leaves 3 s of the promised 10 for the successor.
	lateOwnerReportDuration, maxLateOwnerSilence = 1500 * time.Millisecond, 7 * time.Second
)

// OwnerState says whether new streams belong in another session, and why.
type OwnerState int

// An owner announces the exported states.
const (
	OwnerServing OwnerState = iota
	OwnerDraining
	// OwnerUpgrading means that the node stays, and that its new process may own the next session.
	OwnerUpgrading
	// OwnerExitDown means that the node reaches no canary, which may end.
	OwnerExitDown
	ownerUnreachable
)

// ownerRule says what to do about a primary session whose owner is in one state.
type ownerRule struct {
	needsSuccessor func(*Policy, *session) bool
	// avoidsNode asks for another owner. A successor starts only while the client has fewer than maxSessions.
	avoidsNode  bool
	maxSessions int
}

// getOwnerRule waits for a new stream after an upgrade, which all sessions of a node hear of at once,
// and while the exit is down, which may end or hold for every node.
func (s *session) getOwnerRule() ownerRule {
	state, leaveAtOnce := s.notice.State, ownerRule{func(*Policy, *session) bool { return true }, true, maxSessions}
	if s.isOwnerUnreachable {
		state = ownerUnreachable
	}
	return [...]ownerRule{
		OwnerServing:     {func(p *Policy, s *session) bool { return p.hasNewStream && p.isConfinedToStandby(s) }, true, maxSessions},
		OwnerDraining:    leaveAtOnce,
		OwnerUpgrading:   {func(p *Policy, s *session) bool { return p.hasNewStream || !s.hasStreams() }, false, maxSessions},
		OwnerExitDown:    {func(p *Policy, _ *session) bool { return p.hasNewStream }, true, maxExitDownSessions},
		ownerUnreachable: leaveAtOnce,
	}[state]
}

// relayEvidence is what the relays that are connected to other nodes show of an owner, from the weakest.
type relayEvidence int

const (
	evidenceNone relayEvidence = iota
	// evidenceForwardingFailed: such a node does not pass the session's packets.
	evidenceForwardingFailed
	// evidenceRelayLeft: a relay has left the owner, and has not worked since.
	evidenceRelayLeft
)

func (p *Policy) getRelayEvidence(s *session) (evidence relayEvidence) {
	for _, m := range filterItems(p.matches, s.isForwardedBy) {
		if m.previousBridge == s.owner {
			return evidenceRelayLeft
		} else if p.hasRouteFailed(s, m) {
			evidence = evidenceForwardingFailed
		}
	}
	return evidence
}

// getRoundTrip returns that of the fastest healthy path over a relay, or the largest duration.
func (s *session) getRoundTrip() time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, a := range filterItems(s.paths, (*path).isHealthy) {
		shortest = min(shortest, max(a.observed.SmoothedRoundTrip, a.observed.SlowReplyDelay))
	}
	return shortest
}

func (s *session) isAvailable() bool { return s.hasHealthyPath && s.notice.State == OwnerServing }

// canTakeStreams reports whether s may become the primary session. New streams do not return to a slow
// owner, whose own notice takes several of its round trips.
func (p *Policy) canTakeStreams(s *session) bool {
	if s == p.primary || !p.primary.isAvailable() {
		return s.isAvailable()
	}
	return s.isAvailable() && s.getRoundTrip() < max(minSlowRoundTrip, slowRoundTripFactor*p.primary.getRoundTrip()) && p.hasElapsed(s.relayLossTime, recoveryTimeout)
}

// isOwnerLost reports whether the owner of s seems lost, while another node can be reached.
// A second session would compete with open streams, and is only for new ones.
func (p *Policy) isOwnerLost(s *session) bool {
	switch hasOpens := p.hasNewStream || s.observed.PendingOpenCount > 0; {
	case s.owner == "":
		return false
	case !s.hasWorked && !p.hasElapsed(s.workingTime, p.scaleTimeout(successorTimeout, 4)<<len(p.lostOwners)):
		return false // Each owner that fails gives the next one longer.
	case s.refusal != nil:
		return hasOpens || !s.hasStreams()
	case !hasOpens:
		return false
	case s.isReportedSilent():
		return !p.isOwnerOnlyLate(s) || p.hasElapsed(s.standby.reportTime, lateOwnerReportDuration) || p.hasElapsed(s.replyTime, maxLateOwnerSilence)
	case s.paths.hasState(PathResponsive) || s.standby.state == PathResponsive:
		return false
	case p.isOwnerOnlyLate(s) && !p.hasElapsed(s.replyTime, maxLateOwnerSilence):
		return false
	}
	return p.getRelayEvidence(s) != evidenceNone && p.allowsRecovery()
}

// isOwnerOnlyLate reports whether the silence of s is probably an overload. A node with a slow link
// announces one too, but relays then leave it for a node that answers.
func (p *Policy) isOwnerOnlyLate(s *session) bool {
	if p.getRelayEvidence(s) == evidenceRelayLeft {
		return !p.hasElapsed(p.silences.bridgeRecoveryTime, slowBridgeTTL)
	}
	return p.isBridgeSlow()
}

// isConfinedToStandby reports whether only the standby reaches the owner of s, although relays reach other nodes.
func (p *Policy) isConfinedToStandby(s *session) bool {
	timeouts := [...]time.Duration{evidenceNone: math.MaxInt64, evidenceForwardingFailed: minBridgeSilence, evidenceRelayLeft: liveRelaySilence}
	return s.isConnected && p.now.Sub(s.relayTime) >= timeouts[p.getRelayEvidence(s)]
}
