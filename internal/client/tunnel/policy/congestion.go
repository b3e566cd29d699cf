package policy

import (
	"slices"
	"time"
)

// A relay that acknowledges everything and delivers nothing leads to a failed bridge or
// to a congested one. A few new matches get around a failed node. More would only add
// their handshakes to the congestion, from every client at once, so each has a budget.

const (
	// requestBurst covers a failed ingress, and two replacements that dial it again.
	requestBurst = 3
	// requestInterval keeps a client's handshakes near 1 kB/s.
	requestInterval = 20 * time.Second
	// budgetTTL spans the gaps in which a congested path looks healthy.
	budgetTTL = 10 * time.Second
	// finalResumePeriod is the end of the resume window, in which no budget applies.
	finalResumePeriod = 12 * time.Second
	// liveRelayTimeout is longer than the interval between a silent path's probes.
	liveRelayTimeout = 6 * time.Second
	// A bridge that answers over the same match after minRecoveredSilence is slow, not
	// lost. That is remembered for slowBridgeTTL, since its own notice may be late.
	minRecoveredSilence, slowBridgeTTL = time.Second, 30 * time.Second
	// slowBridgeSilence is how long a slow bridge may be silent before it counts as lost.
	slowBridgeSilence = 10 * time.Second
	// verifiedMatchSilence leaves half of the resume window to find another relay.
	verifiedMatchSilence = 30 * time.Second
)

type congestion struct {
	// silenceTime is when a live relay last led to a bridge that was silent or refused.
	silenceTime time.Time
	// recoveryTime is when such a bridge last answered after all.
	recoveryTime time.Time
	// refillTime is when the budget is full again.
	refillTime time.Time
}

// isSilentBeyondRelay reports whether m is suspect although its relay acknowledges
// the probes. The last probes before the suspicion are answered just before it.
func (p *Policy) isSilentBeyondRelay(m *match) bool {
	return p.isSuspect(m) && !p.hasElapsed(m.lastReceiveTime, liveRelayTimeout) &&
		(m.refusal != nil || m.lastReceiveTime.After(m.suspectTime.Add(-p.roundTrip/2)))
}

// isBridgeSilent reports whether the client has live relays and no healthy match.
func (p *Policy) isBridgeSilent() bool {
	return !slices.ContainsFunc(p.matches, (*match).isHealthy) && slices.ContainsFunc(p.matches, p.isSilentBeyondRelay)
}

// isBridgeSlow reports whether silence probably means overload rather than a failure.
func (p *Policy) isBridgeSlow() bool {
	return slices.ContainsFunc(p.sessions, func(s *session) bool { return s.notice.IsOverloaded && (s == p.primary || !p.isPrimaryHealthy()) }) ||
		!p.hasElapsed(p.congestion.recoveryTime, slowBridgeTTL)
}

func (p *Policy) isPrimaryHealthy() bool { return p.primary != nil && p.primary.isHealthy() }

func (p *Policy) updateCongestion() {
	if p.isBridgeSilent() {
		p.congestion.silenceTime = p.now
	}
}

// recordRecovery is called while m has a healthy path, before its suspectTime is cleared.
func (p *Policy) recordRecovery(m *match) {
	wasSilent := !m.suspectTime.IsZero() && p.congestion.silenceTime.Sub(m.suspectTime) >= minRecoveredSilence
	if wasSilent && m.refusal == nil && len(p.lostOwners) == 0 {
		p.congestion.recoveryTime = p.now
	}
}

func (p *Policy) isBudgetInForce() bool {
	return p.isBridgeSlow() || !p.hasElapsed(p.congestion.silenceTime, budgetTTL)
}

// hasBudget reports whether requestCount requests could start now.
func (p *Policy) hasBudget(requestCount int) bool {
	return !p.isBudgetInForce() || p.hasElapsed(p.congestion.refillTime, -time.Duration(requestBurst-requestCount)*requestInterval)
}

// chargeMatch is not called for a refused request, which costs no bridge anything.
func (p *Policy) chargeMatch() {
	if p.isBudgetInForce() {
		refillDelay := max(p.congestion.refillTime.Sub(p.now), 0) + requestInterval
		p.congestion.refillTime = p.now.Add(min(refillDelay, requestBurst*requestInterval))
	}
}

// allowsUrgentRequest exempts a client that has nothing left to wait for.
func (p *Policy) allowsUrgentRequest() bool {
	if timeLeft := p.getResumeTimeLeft(); !p.isBridgeSilent() || (timeLeft > 0 && timeLeft < finalResumePeriod) {
		return true
	}
	isAwaited := func(m *match) bool {
		return p.isSilentBeyondRelay(m) && m.refusal == nil && !p.hasElapsed(m.suspectTime, slowBridgeSilence)
	}
	return p.hasBudget(1) && (!p.isBridgeSlow() || !slices.ContainsFunc(p.matches, isAwaited))
}

// releaseStalledMatch gives back a live relay that leads to no working bridge. When the
// pool is empty, that is the only slot that the client can get.
func (p *Policy) releaseStalledMatch() {
	if failure := p.outage.lastFailure; failure == nil || !failure.IsShortOfRelays || !p.isBridgeSilent() || p.isBridgeSlow() {
		return
	}
	// A match that once worked may work again, so it goes last.
	candidates := filterItems(p.matches, func(m *match) bool { return m.isPending() && m.isGranted() })
	if len(candidates) == 0 {
		candidates = p.matches
	}
	stalled := findItem(candidates, func(m *match) bool {
		timeout := singleMatchSilence
		if m.state == matchVerified && p.current.observed.PendingOpenCount == 0 && len(p.lostOwners) == 0 {
			timeout = verifiedMatchSilence // Open streams can wait, and a starved bridge says so only late.
		}
		return p.isSilentBeyondRelay(m) && p.hasElapsed(m.suspectTime, timeout)
	})
	if stalled != nil && p.hasBudget(1) {
		p.closeMatch(stalled)
		p.outage.recordFailure(p.now, stalled.getBridgeFailure(), 0)
		p.outage.delay = p.roundTrip // The relay must first offer the slot again.
	}
}
