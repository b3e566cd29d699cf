package policy

import (
	"math"
	"slices"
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
)

// getRoundTrip returns that of the fastest healthy path over a relay, or the largest duration.
func (s *session) getRoundTrip() time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, a := range filterItems(s.paths, (*path).isHealthy) {
		shortest = min(shortest, max(a.observed.SmoothedRoundTrip, a.observed.SlowReplyDelay))
	}
	return shortest
}

func (s *session) isAvailable() bool { return s.hasHealthyPath && !s.notice.IsDraining }

// canTakeStreams reports whether s may become the primary session. New streams do not return to a slow
// owner, whose own notice takes several of its round trips.
func (p *Policy) canTakeStreams(s *session) bool {
	if !s.isAvailable() {
		return false
	}
	if p.primary == nil || s == p.primary || !p.primary.isAvailable() {
		return true
	}
	roundTrip := s.getRoundTrip()
	isSlow := roundTrip >= max(minSlowRoundTrip, slowRoundTripFactor*p.primary.getRoundTrip())
	return !isSlow && p.hasElapsed(s.relayLossTime, recoveryTimeout)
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
	case !hasOpens || (p.isOwnerOnlyLate(s) && !p.hasElapsed(s.workingTime, minBridgeSilence)):
		return false
	case s.isReportedSilent():
		return true
	case s.paths.hasState(PathResponsive) || s.standby.state == PathResponsive:
		return false
	}
	return p.hasRelayLeft(s) || p.hasForwardingFailed(s)
}

// isOwnerOnlyLate reports whether the silence of s is probably an overload. A node with a slow link
// announces one too, but relays then leave it for a node that answers.
func (p *Policy) isOwnerOnlyLate(s *session) bool {
	if p.hasRelayLeft(s) {
		return !p.hasElapsed(p.silences.bridgeRecoveryTime, slowBridgeTTL)
	}
	return p.isBridgeSlow()
}

// hasRelayLeft reports whether a relay has left the owner of s for another node, and has not worked since.
func (p *Policy) hasRelayLeft(s *session) bool {
	return slices.ContainsFunc(p.matches, func(m *match) bool { return m.isForwardedTo(s) && m.previousBridge == s.owner })
}

func (p *Policy) hasForwardingFailed(s *session) bool {
	return slices.ContainsFunc(p.matches, func(m *match) bool { return m.isForwardedTo(s) && p.hasRouteFailed(s, m) })
}

// isConfinedToStandby reports whether only the standby reaches the owner of s, although relays reach other nodes.
func (p *Policy) isConfinedToStandby(s *session) bool {
	return s.isConnected && ((p.hasRelayLeft(s) && p.hasElapsed(s.relayTime, liveRelaySilence)) || (p.hasForwardingFailed(s) && p.hasElapsed(s.relayTime, minBridgeSilence)))
}

// needsSuccessor waits for a new stream after an upgrade, which all sessions of a node hear of at once,
// and while the exit is down, which may end or hold for every node.
func (p *Policy) needsSuccessor(s *session) bool {
	switch {
	case s.isOwnerUnreachable:
		return true
	case p.hasNewStream:
		return s.notice.IsDraining || p.isConfinedToStandby(s)
	}
	canWait := s.notice.IsExitDown || (s.notice.IsUpgrade && s.hasStreams())
	return s.notice.IsDraining && !canWait
}
