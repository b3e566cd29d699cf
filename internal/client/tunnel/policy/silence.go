package policy

import (
	"cmp"
	"slices"
	"time"
)

// A match is working while it has a responsive path, and silent once a path is overdue. fault.go locates the cause.

const (
	// minSteadyRate, in bytes per second, is several packets per round trip. Below it, one lost
	// packet makes a path late.
	minSteadyRate = 2000
	// A flow that has kept that rate for minRealTimeDuration without a backlog or a pause of
	// minFlowGap is probably a call, and will not pause.
	minRealTimeDuration, minFlowGap = 5 * time.Second, 250 * time.Millisecond
	// A bridge that answers after minSlowSilence is slow, not lost. That is remembered for
	// slowBridgeTTL, since its own notice may be late.
	minSlowSilence, slowBridgeTTL = time.Second, 30 * time.Second
	// A fade of the client's link delays requests for fadeTTL, by at most maxFadeDuration.
	maxFadeDuration, fadeTTL = 3 * time.Second, 2 * time.Minute
)

// silenceHistory is what the client has learned from silences of all its matches.
type silenceHistory struct {
	// bridgeSilenceTime is since when live relays have led to a silent bridge, or zero. bridgeRecoveryTime
	// is when such a bridge last answered after all.
	bridgeSilenceTime, bridgeRecoveryTime time.Time
	// outageEndTime is when a silent match last recovered while no other worked.
	outageEndTime time.Time
	// fadeDuration is the longest recent silence of the relays themselves, and fadeEndTime the
	// end of the last one.
	fadeDuration time.Duration
	fadeEndTime  time.Time
}

func (p *Policy) isSilent(m *match) bool {
	return !m.silentTime.IsZero() && p.hasPassed(m.silentTime)
}

// isOverloaded ignores the notice of an older session while the primary one works.
func (p *Policy) isOverloaded() bool {
	return slices.ContainsFunc(p.sessions, func(s *session) bool { return s.notice.IsOverloaded && (s == p.primary || !p.primary.isConnected) })
}

// isBridgeSlow reports whether silence probably means overload rather than a failure.
func (p *Policy) isBridgeSlow() bool {
	return p.isOverloaded() || !p.hasElapsed(p.silences.bridgeRecoveryTime, slowBridgeTTL)
}

// updateSilences derives the state of matches and sessions from that of their paths.
func (p *Policy) updateSilences() {
	for _, m := range p.listOpen() {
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
	if hasHealthyMatch := slices.ContainsFunc(p.matches, (*match).isHealthy); hasHealthyMatch != p.hasHealthyMatch {
		p.hasHealthyMatch, p.healthChangeTime = hasHealthyMatch, p.now
	}
	var roundTrip, smoothedRoundTrip time.Duration
	for _, s := range p.sessions {
		p.updateSessionState(s)
		for _, usable := range filterItems(s.paths, (*path).isHealthy) {
			roundTrip, smoothedRoundTrip = max(roundTrip, usable.observed.RoundTrip), max(smoothedRoundTrip, usable.observed.SmoothedRoundTrip)
		}
	}
	p.roundTrip, p.smoothedRoundTrip = cmp.Or(roundTrip, p.roundTrip), cmp.Or(smoothedRoundTrip, p.smoothedRoundTrip)
	p.locateFaults()
	if p.hasHealthyMatch || !slices.ContainsFunc(p.matches, (*match).isRelayLive) {
		p.silences.bridgeSilenceTime = time.Time{}
	} else if p.silences.bridgeSilenceTime.IsZero() {
		p.silences.bridgeSilenceTime = p.now
	}
}

// isFlowInterrupted reports whether m counts as silent before its paths are suspect: if every path
// of a steady flow is late, or if the only relay of a real-time flow misses a round trip.
func (p *Policy) isFlowInterrupted(m *match) bool {
	responsive := filterItems(p.matches, (*match).isResponsive)
	isLate := len(responsive) == 0 && (!m.isHealthy() || slices.ContainsFunc(p.sessions, (*session).hasSteadyFlow))
	if !slices.Equal(responsive, []*match{m}) || (m.isHealthy() && !slices.ContainsFunc(p.sessions, (*session).hasRealTimeFlow)) {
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
	if !p.hasHealthyMatch && m.fault != faultNone {
		p.recordOutageEnd(m)
	}
	m.silentTime, m.refusal, m.previousBridge = time.Time{}, nil, ""
}

// recordOutageEnd attributes the silence of all matches, which the recovery of m ends, to a slow bridge or to a fade.
func (p *Policy) recordOutageEnd(m *match) {
	history := &p.silences
	history.outageEndTime = p.now
	switch {
	case m.refusal != nil || len(p.lostOwners) > 0:
	case m.previousBridge != "" && !slices.ContainsFunc(p.sessions, func(s *session) bool { return s.owner == m.previousBridge }):
		// The relay has left a lost ingress, which says nothing of the owner.
	case p.now.Sub(cmp.Or(history.bridgeSilenceTime, p.now)) >= minSlowSilence:
		history.bridgeRecoveryTime = p.now
	case m.previousBridge == "":
		history.fadeDuration = min(max(p.getFadeDuration(), p.now.Sub(m.silentTime)*3/2), maxFadeDuration)
		history.fadeEndTime, m.flowStartTime = p.now, p.now
	}
}

func (p *Policy) getFadeDuration() time.Duration {
	if p.now.Sub(p.silences.fadeEndTime) > fadeTTL {
		return 0
	}
	return p.silences.fadeDuration
}
