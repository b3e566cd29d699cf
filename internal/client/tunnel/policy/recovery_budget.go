package policy

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Offers, redials, standbys and successors cost kilobytes each, and a handshake at a server. If all routes are silent
// while a relay that has worked is live, the cause is probably a bottleneck that they share, which such attempts would keep
// full. One budget therefore spaces them all. journal/recovery-budget.md has the measurements.

const (
	// The first freeSilence of a debt delays nothing. It covers the loss of a relay, and a fade.
	freeSilence = 3 * time.Second
	// The debt grows with the time without any acknowledgement, up to maxSilenceDebt. It falls by 1/debtDecayDivisor of any other time.
	maxSilenceDebt, debtDecayDivisor = 10 * time.Second, 4
	// A connected client spreads its precautions over precautionDelayFactor times as long.
	precautionDelayFactor = 4
	// recoveryAttemptCount attempts fit in whatever remains of the resume window.
	recoveryAttemptCount = 4
	// relayReturnDelay is how soon after an outage a relay that is still there sends a packet. Both ends probe once a second.
	relayReturnDelay = time.Second
	// A shared bottleneck raises the smoothed round trip by minQueueDelay, or loses a packet, within queueCheckDuration of its return.
	minQueueDelay, queueCheckDuration = 75 * time.Millisecond, 3 * time.Second
)

// recoveryBudget paces all attempts of a client. The zero value is full.
type recoveryBudget struct {
	debt       time.Duration
	updateTime time.Time
	// isSilent means that nothing was acknowledged at updateTime, and isLinkDown that no relay sent anything either.
	isSilent, isLinkDown bool
	// The next attempt may start delay after startTime.
	startTime time.Time
	delay     time.Duration
	// baseRoundTrip is the smoothed one from before the debt, and hasQueue means that a later one was minQueueDelay longer, or that a packet was lost.
	baseRoundTrip time.Duration
	hasQueue      bool
	// lateTime is when no relay's path was last responsive.
	lateTime time.Time
	// returnTime is when a relay's packet last ended an outage.
	returnTime time.Time
}

// hasLiveRelay reports whether a relay that has worked still sends packets.
func (p *Policy) hasLiveRelay() bool {
	return slices.ContainsFunc(p.matches, func(m *match) bool {
		return m.state == matchVerified && (m.isHealthy() || m.isRelayLive() || !p.hasElapsed(m.lastReceiveTime, freeSilence))
	})
}

// hasFaultReport reports whether a relay or a front has named a fault beyond it. The client's link then works, and the rules of that fault apply.
func (p *Policy) hasFaultReport() bool {
	return slices.ContainsFunc(p.matches, func(m *match) bool {
		return m.refusal != nil || m.fault == faultToken || m.hop.Status != carrier.HopConnected
	}) ||
		slices.ContainsFunc(p.sessions, (*session).isReportedSilent)
}

func (p *Policy) updateRecoveryBudget() {
	b := &p.recovery
	if elapsed := p.now.Sub(b.updateTime); b.isSilent {
		b.debt = min(b.debt+elapsed, maxSilenceDebt)
	} else {
		b.debt = max(b.debt-elapsed/debtDecayDivisor, 0)
	}
	if p.hasFaultReport() || p.current.observed.Rate >= bulkRate || p.hasLostSpare() || p.checkLinkIsUncongested() {
		*b = recoveryBudget{}
	}
	wasLinkDown := b.isLinkDown
	b.updateTime, b.isSilent = p.now, !p.isConnected() && p.hasVerifiedMatch()
	b.isLinkDown = b.isSilent && !p.hasLiveRelay()
	if wasLinkDown && p.hasLiveRelay() && b.debt > freeSilence {
		b.returnTime = p.now
		p.chargeRecovery()
		p.cancelAttempts()
	}
}

// hasLostSpare reports whether a relay has stayed silent beside a working one. If the fronts are blocked,
// only that one can carry the offer for its replacement.
func (p *Policy) hasLostSpare() bool {
	return p.hasHealthyMatch && slices.ContainsFunc(p.matches, func(m *match) bool {
		return m.state == matchVerified && m.fault == faultRelay && p.hasPassed(p.getReleaseTime(m))
	})
}

// checkLinkIsUncongested reports whether the link has returned without a queue, as one that few users share does.
// A delayed standby or spare would then only leave the session without a route for its next offer.
// The duration of the check differs between clients, so that the attempts of the first show a narrow link to the others.
func (p *Policy) checkLinkIsUncongested() bool {
	b := &p.recovery
	if !slices.ContainsFunc(p.matches, (*match).isResponsive) {
		b.lateTime = p.now
		return false
	} else if b.debt == 0 {
		b.baseRoundTrip, b.hasQueue = p.smoothedRoundTrip, false
		return false
	}
	b.hasQueue = b.hasQueue || p.smoothedRoundTrip >= cmp.Or(b.baseRoundTrip, p.roundTrip)+minQueueDelay
	return !b.hasQueue && p.hasElapsed(b.lateTime, max(queueCheckDuration, b.delay))
}

// getRestartDelay returns rendezvous.Request.RestartDelay.
func (p *Policy) getRestartDelay() time.Duration {
	if p.hasVerifiedMatch() {
		return relayReturnDelay
	}
	return 0
}

func (p *Policy) hasVerifiedMatch() bool {
	return slices.ContainsFunc(p.matches, func(m *match) bool { return m.state == matchVerified })
}

// cancelAttempts follows the return of the client's link. Every other user of that link has the same attempts in progress.
func (p *Policy) cancelAttempts() {
	if timeLeft := p.getResumeTimeLeft(); timeLeft > 0 && timeLeft < lastReleaseTimeLeft {
		return
	}
	for _, m := range filterItems(p.matches, func(m *match) bool { return m.state == matchRequested }) {
		p.closeMatch(m)
	}
	for _, s := range filterItems(p.sessions, func(s *session) bool { return s.standby.state == PathOpening }) {
		p.closeStandby(s)
	}
	p.addAction(CancelDials{})
}

// allowsRecovery reports whether the budget has room for an attempt. Without a live relay, attempts are all that the client has.
func (p *Policy) allowsRecovery() bool {
	delay := p.recovery.delay
	if timeLeft := p.getResumeTimeLeft(); timeLeft > 0 {
		delay = min(delay, timeLeft/recoveryAttemptCount)
	} else if p.isConnected() {
		delay *= precautionDelayFactor
	}
	return !p.hasLiveRelay() || p.hasElapsed(p.recovery.startTime, delay)
}

// isOfferOverdue reports whether an offer may ignore the budget, because streams break in timeLeft, and a live relay has not
// delivered for as long as a congested link needs to recover. Standbys and redials would otherwise take its turns.
func (p *Policy) isOfferOverdue(timeLeft time.Duration) bool {
	return timeLeft > 0 && timeLeft <= minResumeTimeLeft && p.hasElapsed(p.recovery.returnTime, deadRelayTimeout)
}

// chargeRecovery records the start of an attempt.
func (p *Policy) chargeRecovery() {
	b := &p.recovery
	if b.startTime, b.delay = p.now, 0; b.debt > freeSilence {
		b.delay = time.Duration((0.25 + 1.5*p.drawJitter()) * float64(b.debt))
	}
}

// allowsRedialTo spaces the redials for s. If its owner has probably crashed, each may cost
// an overloaded bridge a handshake, and three fit in the resume window.
func (p *Policy) allowsRedialTo(s *session) bool {
	return !s.isReportedSilent() || !p.isOverloaded() || p.hasElapsed(getLaterTime(s.redialTime, s.relayTime), max(s.observed.ResumeTimeLeft, minBridgeSilence))
}
