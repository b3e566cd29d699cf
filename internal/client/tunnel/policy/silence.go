package policy

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// A match is working while it has a responsive path, and silent once a path is overdue. The cause
// is the client's link, the relay or a bridge, and a new match helps only against the relay.
// This file decides when a relay has failed.

const (
	// minSteadyRate, in bytes per second, is several packets per round trip. Below it, one lost
	// packet makes a path late.
	minSteadyRate = 2000
	// A flow that has kept that rate for minRealTimeDuration without a backlog or a pause of
	// minFlowGap is probably a call, and will not pause.
	minRealTimeDuration, minFlowGap = 5 * time.Second, 250 * time.Millisecond
	// deadRelayTimeout covers several probes of a silent path, and several retransmissions at a
	// round trip of 500 ms with queueing.
	deadRelayTimeout = 6 * time.Second
	// A live relay that delivers nothing has failed after liveRelaySilence, in which it would
	// report a silent bridge. If a bridge may be the cause, it gets from minBridgeSilence to
	// maxBridgeSilence, and overloadedSilence, half of the resume window, if the owner has said so.
	liveRelaySilence                   = 1500 * time.Millisecond
	minBridgeSilence, maxBridgeSilence = 10 * time.Second, 2 * time.Minute
	overloadedSilence                  = 30 * time.Second
	// unverifiedRelayCount relays that report a bridge failure fit in what remains of the resume window,
	// or half as many if the bridge is slow.
	unverifiedRelayCount = 12
	// A bridge that answers after minSlowSilence is slow, not lost. That is remembered for
	// slowBridgeTTL, since its own notice may be late.
	minSlowSilence, slowBridgeTTL = time.Second, 30 * time.Second
	// A fade of the client's link delays requests for fadeTTL, by at most maxFadeDuration.
	maxFadeDuration, fadeTTL = 3 * time.Second, 2 * time.Minute
)

// silenceHistory is what the client has learned from silences of all its matches.
type silenceHistory struct {
	// bridgeTime is when a live relay last led to a silent bridge, and bridgeRecoveryTime when
	// such a bridge last answered after all.
	bridgeTime, bridgeRecoveryTime time.Time
	// fadeDuration is the longest recent silence of the relays themselves, and fadeEndTime the
	// end of the last one.
	fadeDuration time.Duration
	fadeEndTime  time.Time
}

func (p *Policy) isSilent(m *match) bool {
	return m.takesPaths() && !m.silentTime.IsZero() && p.hasPassed(m.silentTime)
}

// isBridgeUnresponsive reports whether m is silent although its relay acknowledges the probes.
// The last probes before silentTime are acknowledged just before it. They become rare while another match works.
func (p *Policy) isBridgeUnresponsive(m *match) bool {
	return p.isSilent(m) && (p.isWorking || !p.hasElapsed(m.lastReceiveTime, p.scaleTimeout(deadRelayTimeout, 4))) &&
		(m.reportsBridgeFault() || m.lastReceiveTime.After(m.silentTime.Add(-p.roundTrip/2)))
}

func (m *match) reportsBridgeFault() bool {
	return m.refusal != nil || m.hop.Status != carrier.HopConnected
}

// isOverloaded ignores the notice of an older session while the primary one works.
func (p *Policy) isOverloaded() bool {
	return slices.ContainsFunc(p.sessions, func(s *session) bool { return s.notice.IsOverloaded && (s == p.primary || !p.isPrimaryWorking()) })
}

// isBridgeSlow reports whether silence probably means overload rather than a failure.
func (p *Policy) isBridgeSlow() bool {
	return p.isOverloaded() || !p.hasElapsed(p.silences.bridgeRecoveryTime, slowBridgeTTL)
}

// updateSilences derives the state of matches and sessions from that of their paths.
func (p *Policy) updateSilences() {
	for _, m := range filterItems(p.matches, (*match).takesPaths) {
		isUsable := slices.ContainsFunc(m.paths, (*path).isHealthy)
		switch {
		case isUsable && !p.isFlowInterrupted(m):
			p.recordRecovery(m)
			continue
		case !m.silentTime.IsZero():
		case isUsable || m.paths.hasState(PathSuspect):
			m.silentTime = p.now
		default:
			m.silentTime = p.now.Add(p.getReplyTimeout())
		}
		p.scheduleAfter(busyInterval) // No event announces a relay's acknowledgement.
	}
	if isWorking := slices.ContainsFunc(p.matches, (*match).isWorking); isWorking != p.isWorking {
		p.isWorking, p.workingChangeTime = isWorking, p.now
	}
	if !p.isWorking && slices.ContainsFunc(p.matches, p.isBridgeUnresponsive) {
		p.silences.bridgeTime = p.now
	}
	var roundTrip time.Duration
	for _, s := range p.sessions {
		p.updateSessionState(s)
		for _, usable := range filterItems(s.paths, (*path).isHealthy) {
			roundTrip = max(roundTrip, usable.observed.RoundTrip)
		}
	}
	p.roundTrip = cmp.Or(roundTrip, p.roundTrip)
}

// isFlowInterrupted reports whether m counts as silent before its paths are suspect: if every path
// of a steady flow is late, or if the only relay of a real-time flow misses a round trip.
func (p *Policy) isFlowInterrupted(m *match) bool {
	responsive := filterItems(p.matches, (*match).isResponsive)
	isLate := len(responsive) == 0 && (!m.isWorking() || slices.ContainsFunc(p.sessions, (*session).hasSteadyFlow))
	if !slices.Equal(responsive, []*match{m}) || (m.isWorking() && !slices.ContainsFunc(p.sessions, (*session).hasRealTimeFlow)) {
		m.flowStartTime = p.now
		return isLate && p.hasElapsed(m.lastReceiveTime, p.roundTrip)
	}
	hasGap := p.hasElapsed(m.lastReceiveTime, p.scaleTimeout(minFlowGap, 1))
	if hasGap && p.now.Sub(m.flowStartTime) < minRealTimeDuration {
		m.flowStartTime, hasGap = p.now, false
	}
	return hasGap
}

// recordRecovery ends the silence of m, if it has one.
func (p *Policy) recordRecovery(m *match) {
	history := &p.silences
	switch {
	case p.isWorking || !p.isSilent(m) || m.refusal != nil || len(p.lostOwners) > 0:
	case m.previousBridge != "" && !slices.ContainsFunc(p.sessions, func(s *session) bool { return s.owner == m.previousBridge }):
		// The relay has left a lost ingress, which says nothing of the owner.
	case history.bridgeTime.Sub(m.silentTime) >= minSlowSilence:
		history.bridgeRecoveryTime = p.now
	case m.previousBridge == "":
		history.fadeDuration = min(max(p.getFadeDuration(), p.now.Sub(m.silentTime)*3/2), maxFadeDuration)
		history.fadeEndTime, m.flowStartTime = p.now, p.now
	}
	m.silentTime, m.refusal, m.previousBridge = time.Time{}, nil, ""
}

func (p *Policy) getFadeDuration() time.Duration {
	if p.now.Sub(p.silences.fadeEndTime) > fadeTTL {
		return 0
	}
	return p.silences.fadeDuration
}

// hasRelayFailed reports whether the open match m needs a replacement. It may still recover.
func (p *Policy) hasRelayFailed(m *match) bool {
	since := m.silentTime
	if p.isWorking {
		since = getLaterTime(since, p.workingChangeTime) // Until then the cause may have been common to all.
	}
	switch isRelayLive := p.isBridgeUnresponsive(m); {
	case !p.isSilent(m):
		return false
	case !isRelayLive && m.state == matchOpen:
		return p.isOverdue(m)
	case !isRelayLive && p.isWorking:
		// A burst of loss that hides one more probe is over within two round trips, and after a
		// fade each match recovers with its own next probe.
		return p.hasElapsed(m.silentTime, 2*p.roundTrip) && p.hasElapsed(p.silences.fadeEndTime, liveRelaySilence)
	case !isRelayLive:
		return p.hasElapsed(since, p.getFadeDuration())
	case m.hop.IsTokenRefused:
		return true
	}
	relayTimeout, bridgeTimeout := p.scaleTimeout(liveRelaySilence, 4), p.scaleTimeout(minBridgeSilence, 8)
	switch timeLeft := p.getResumeTimeLeft(); {
	case !p.isWorking && timeLeft > 0 && p.isFirstDialOverdue(m):
		return true
	case !p.isWorking && timeLeft > 0 && m.refusal == nil && !p.hasVerifiedLiveRelay(nil):
		// Streams must not break on the word of relays that have never delivered anything, or on
		// a notice of overload that the owner has no path to withdraw.
		if p.isBridgeSlow() {
			timeLeft *= 2
		}
		bridgeTimeout = max(relayTimeout, timeLeft/unverifiedRelayCount)
		if m.hop.Bridge != "" && len(p.listPending()) > 1 {
			relayTimeout = 0 // Its bridge has just answered a dial, and two silent relays are no lost packet.
		}
	case p.isOverloaded():
		return !p.isWorking && p.hasElapsed(since, overloadedSilence)
	case !p.isWorking:
		// Each further relay that delivers nothing makes the bridge more likely, and gets longer.
		outageDuration := min(since.Sub(p.workingChangeTime), maxBridgeSilence)
		relayTimeout, bridgeTimeout = max(relayTimeout, min(outageDuration/4, minBridgeSilence)), max(bridgeTimeout, outageDuration)
	}
	return (!p.isBridgeImplicated(m) && p.hasElapsed(getLaterTime(since, m.hopTime), relayTimeout)) || p.hasElapsed(since, bridgeTimeout)
}

func (m *match) isAwaitingFirstDial() bool {
	return m.state == matchOpen && m.hop.Bridge == ""
}

// isFirstDialOverdue reports whether the relay of m, which dials when it answers, seems to have no
// route to the bridges. Other live relays may share that fault, so their silence is no reason to wait.
// A slow bridge is, as is one that has answered a new relay and delivers nothing: dials add to its load.
func (p *Policy) isFirstDialOverdue(m *match) bool {
	return m.isAwaitingFirstDial() && !m.grant.IsPaced && !p.isBridgeSlow() &&
		!slices.ContainsFunc(p.listPending(), func(pending *match) bool { return pending.hop.Bridge != "" }) &&
		p.hasElapsed(m.answerTime, p.scaleTimeout(minSlowSilence, 4))
}

// isBridgeImplicated reports whether anything points to a bridge as the cause of the silence of m.
func (p *Policy) isBridgeImplicated(m *match) bool {
	// A dial that was answered in time is newer evidence than the last notice of a session without a path.
	hasDialedInTime := !p.isWorking && p.getResumeTimeLeft() > 0 && m.state == matchOpen && m.hop.Bridge != "" && m.hopTime.Before(m.silentTime)
	return m.reportsBridgeFault() || m.hop.IsRedialing || (p.isBridgeSlow() && !hasDialedInTime) ||
		(!p.isWorking && (p.hasVerifiedLiveRelay(m) || slices.ContainsFunc(p.sessions, m.isForwardedTo)))
}

// hasVerifiedLiveRelay reports whether a match other than excluded has worked, and is silent behind a live relay.
func (p *Policy) hasVerifiedLiveRelay(excluded *match) bool {
	return slices.ContainsFunc(p.matches, func(m *match) bool { return m != excluded && m.state == matchVerified && p.isBridgeUnresponsive(m) })
}
