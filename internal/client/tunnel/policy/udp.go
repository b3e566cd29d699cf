package policy

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
)

// A client prefers UDP, since few relays accept TCP. While UDP is suspect it asks for both kinds, and releases
// a TCP relay once UDP works. While UDP is avoided, because something else is faster, it prefers TCP.
// journal/carrier-choice.md has the measurements.

const (
	// UDP is suspect after suspectUDPThreshold attempts without data. One is usually the relay's fault.
	suspectUDPThreshold = 2
	// blockedUDPThreshold matches without any UDP reply mean that UDP is blocked.
	// If only STUN was blocked before, its silence is no evidence and more are needed.
	blockedUDPThreshold, blockedUDPThresholdWithoutSTUN = 2, 8
	// While UDP is blocked, STUN is tried every stunRetryDelay, which takes no slot,
	// and a match after minBlockedUDPDelay, doubling up to maxBlockedUDPDelay.
	stunRetryDelay                         = 5 * time.Second
	minBlockedUDPDelay, maxBlockedUDPDelay = 90 * time.Second, 15 * time.Minute
	// maxTCPRetryDelay bounds the backoff between refused requests for TCP.
	maxTCPRetryDelay = 8 * time.Second

	// A backlog that moves at less than bulkRate for slowUDPDuration may be throttled. UDP is then avoided
	// for udpTrialDuration, which covers a rendezvous and a ramp-up, and longer if the rate grows by minUDPTrialGain.
	slowUDPDuration, udpTrialDuration = 3 * time.Second, 8 * time.Second
	minUDPTrialGain                   = 2
	// Each failed trial doubles the delay of the next, and each successful one the time for which UDP is avoided.
	minUDPTrialDelay, maxUDPTrialDelay = time.Minute, time.Hour
	minAvoidDuration, maxAvoidDuration = time.Minute, 16 * time.Minute
)

// udpBlock is the evidence, since UDP last carried data, that the network drops it.
type udpBlock struct {
	// failureCount counts the attempts without data, and matchCount the consecutive ones in which no UDP reply arrived.
	failureCount, matchCount int
	// Until nextMatchTime, an attempt ends before it takes a slot unless a STUN server answers.
	nextMatchTime time.Time
	// isSTUNSilent means that no STUN server answered when a broker last did.
	isSTUNSilent, worksWithoutSTUN bool
}

// udpThrottle is what the trials without UDP have shown.
type udpThrottle struct {
	// fastTime is when UDP was last not too slow, and demandTime when the traffic last needed more than baseline.
	fastTime, demandTime, nextTrialTime, avoidEndTime time.Time
	// baseline is the rate before the last trial.
	baseline float64
	// failureCount includes a trial that is running.
	failureCount, successCount int
}

func (m *match) isTCP() bool        { return m.request.CarrierKind == rendezvous.CarrierTCP }
func (m *match) isUDP() bool        { return !m.isTCP() }
func (m *match) isHealthyUDP() bool { return m.isUDP() && m.isHealthy() }
func (m *match) isHealthyTCP() bool { return m.isTCP() && m.isHealthy() }
func (m *match) lacksMapping() bool { return m.isUDP() && !m.grant.HasMapping }

// recordUDPFailure ignores a failure while another match shows that UDP works.
func (p *Policy) recordUDPFailure(m *match, failure *rendezvous.Failure) {
	if m.isTCP() || slices.ContainsFunc(p.matches, (*match).isHealthyUDP) {
		return
	}
	b, threshold := &p.udpBlock, blockedUDPThreshold
	if b.worksWithoutSTUN {
		threshold = blockedUDPThresholdWithoutSTUN
	}
	if m.isGranted() && !m.isRelayLive() {
		b.failureCount++
	}
	b.isSTUNSilent = failure.IndicatesBlockedUDP()
	if !failure.LacksMapping || failure.Stage == rendezvous.StageHandshake {
		b.matchCount, b.nextMatchTime = 0, time.Time{}
	} else if failure.IndicatesSilentRelay() {
		b.matchCount++
		if b.matchCount >= threshold {
			b.nextMatchTime = p.now.Add(getBackoffDelay(minBlockedUDPDelay, maxBlockedUDPDelay, b.matchCount-threshold, p.drawJitter()))
		}
	}
}

// isUDPSuspect reports whether a TCP relay is worth a request. An outage of the client's link is no reason: one
// attempt at least must have reached a broker. The next one then counts while it still waits for STUN.
func (p *Policy) isUDPSuspect() bool {
	if p.isUDPAvoided() || slices.ContainsFunc(p.matches, (*match).isHealthyUDP) {
		return false
	}
	count := p.udpBlock.failureCount
	for _, m := range filterItems(p.listPending(), (*match).isUDP) {
		if p.isUnanswered(m) {
			count++
		}
	}
	return count >= suspectUDPThreshold || (p.udpBlock.isSTUNSilent && !p.udpBlock.worksWithoutSTUN)
}

// isRetest reports whether the attempt m only shows if UDP has returned, since a TCP relay carries the traffic.
func (p *Policy) isRetest(m *match) bool {
	return m.isUDP() && p.udpBlock.failureCount >= suspectUDPThreshold && p.hasHealthyMatch
}

// isUnanswered reports whether the pending match m has taken too long for UDP that works.
func (p *Policy) isUnanswered(m *match) bool {
	if m.isGranted() {
		return m.state < matchOpen && p.isOverdue(m)
	}
	return p.hasElapsed(m.requestTime, p.scaleTimeout(minHedgeDelay, 3))
}

func (p *Policy) isUDPAvoided() bool { return !p.hasPassed(p.udpThrottle.avoidEndTime) }

func (p *Policy) getPreferredKind() rendezvous.CarrierKind {
	if p.isUDPAvoided() {
		return rendezvous.CarrierTCP
	}
	return rendezvous.CarrierWebRTC
}

// canLeaveUDP reports whether UDP is avoided and something else delivers: a TCP relay, or for a
// transfer the standby, once no TCP relay was to be had.
func (p *Policy) canLeaveUDP() bool {
	if !p.isUDPAvoided() {
		return false
	}
	tcp := &p.retries[rendezvous.CarrierTCP]
	isRefused := getLaterTime(tcp.first.failureTime, tcp.urgent.failureTime).After(p.udpThrottle.fastTime)
	return slices.ContainsFunc(p.matches, (*match).isHealthyTCP) || (isRefused && p.hasTriedFreshMatch() && p.isStandbyInDemand())
}

// isStandbyInDemand reports whether a transfer runs, and every session has a standby that could carry it.
func (p *Policy) isStandbyInDemand() bool {
	return !slices.ContainsFunc(p.sessions, func(s *session) bool { return !s.standby.state.isHealthy() }) && !p.hasElapsed(p.udpThrottle.demandTime, standbyLinger)
}

// listUrgentKinds returns the kinds to request while no match works.
func (p *Policy) listUrgentKinds() []rendezvous.CarrierKind {
	switch {
	case p.canLeaveUDP():
		return []rendezvous.CarrierKind{rendezvous.CarrierTCP}
	case p.isUDPAvoided() || p.isUDPSuspect():
		return []rendezvous.CarrierKind{rendezvous.CarrierTCP, rendezvous.CarrierWebRTC}
	}
	return []rendezvous.CarrierKind{rendezvous.CarrierWebRTC}
}

// updateUDPThrottle compares a slow transfer with and without UDP, one after the other: beside a
// throttled path the session's congestion control holds a faster one back.
func (p *Policy) updateUDPThrottle() {
	t, observed := &p.udpThrottle, p.getBusiestSession().observed
	if observed.BacklogDuration > 0 || observed.Rate > t.baseline {
		t.demandTime = p.now
	}
	canLeave := p.canLeaveUDP()
	for _, m := range filterItems(p.matches, (*match).isUDP) {
		p.updateSuspension(m, canLeave)
	}
	switch {
	case canLeave:
		if t.failureCount > 0 && observed.Rate >= minUDPTrialGain*t.baseline {
			t.avoidEndTime = p.now.Add(getBackoffDelay(minAvoidDuration, maxAvoidDuration, t.successCount, p.drawJitter()))
			t.nextTrialTime, t.failureCount, t.successCount = time.Time{}, 0, t.successCount+1
		}
	case p.isUDPAvoided():
		if t.failureCount > 0 && observed.Rate >= minUDPTrialGain*bulkRate {
			t.avoidEndTime = p.now // UDP has recovered before the trial could begin.
		}
	case !p.isUDPSlow(observed):
		t.fastTime = p.now
	case min(p.now.Sub(t.fastTime), observed.BacklogDuration) >= slowUDPDuration && !p.now.Before(t.nextTrialTime):
		t.fastTime, t.avoidEndTime, t.baseline = p.now, p.now.Add(p.scaleTimeout(udpTrialDuration, 24)), max(observed.Rate, minSteadyRate)
		t.nextTrialTime = p.now.Add(getBackoffDelay(minUDPTrialDelay, maxUDPTrialDelay, t.failureCount, p.drawJitter()))
		t.failureCount++
	}
}

// isUDPSlow is false while a trial could cost the client its slot, or only load a slow bridge.
func (p *Policy) isUDPSlow(observed SessionObserved) bool {
	isSlow := observed.BacklogDuration > 0 && observed.Rate < bulkRate
	return isSlow && slices.ContainsFunc(p.matches, (*match).isHealthyUDP) && p.mayTryMatches()
}

// hasTriedFreshMatch lets a trial of further relays go before the standby, since only the old flows may be throttled.
func (p *Policy) hasTriedFreshMatch() bool {
	return p.transfer.cause == nil || slices.ContainsFunc(p.matches, func(m *match) bool {
		return m.openTime.After(p.transfer.cause.trialTime) && p.hasElapsed(m.openTime, p.scaleTimeout(rampUpDuration, 6))
	})
}

// updateSuspension ends the paths over m at once, since the session prefers even a retiring one to its
// standby. The slot is kept until the trial has succeeded, so that a failed one costs no rendezvous.
func (p *Policy) updateSuspension(m *match, isSuspended bool) {
	switch {
	case !isSuspended:
		if m.state == matchSuspended {
			m.state, m.silentTime = matchVerified, p.now.Add(p.getReplyTimeout())
		}
	case p.udpThrottle.failureCount == 0 || m.state < matchVerified:
		p.closeMatch(m)
	default:
		m.state, m.silentTime, m.fault = max(m.state, matchSuspended), time.Time{}, faultNone
		p.closePaths(m)
		p.transfer = transfer{} // Its measurements were those of UDP.
	}
}
