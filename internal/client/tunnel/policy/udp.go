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

	// A backlog that moves at less than bulkRate, or has collapsed, for slowUDPDuration may be throttled. A trial has
	// udpTrialDuration to find another carrier, which then has udpRampUpDuration to raise the rate by minUDPTrialGain.
	slowUDPDuration, udpTrialDuration, udpRampUpDuration = 3 * time.Second, 8 * time.Second, 4 * time.Second
	minUDPTrialGain                                      = 2
	// Trials are minUDPTrialDelay apart. Each costs a narrow link some seconds, so while the rate stays as low as in a
	// failed one they are narrowLinkDelay apart, doubling up to maxUDPTrialDelay.
	minUDPTrialDelay, narrowLinkDelay, maxUDPTrialDelay = time.Minute, 5 * time.Minute, time.Hour
	// Each successful trial doubles the time for which UDP is avoided.
	minAvoidDuration, maxAvoidDuration = time.Minute, 16 * time.Minute
)

// udpState is what the client believes of UDP. Decide derives it once.
type udpState int

const (
	udpPreferred udpState = iota
	// udpSuspect: no match over UDP works, and the evidence points to a block.
	udpSuspect
	// udpOnTrial and udpAvoided: something else may be faster, or has proved to be.
	udpOnTrial
	udpAvoided
)

// udpBlock is the evidence, since a match over UDP last worked, that the network drops it.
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
	// state is udpOnTrial or udpAvoided, until endTime.
	state   udpState
	endTime time.Time
	// fastTime is when UDP was last not too slow, and demandTime when the traffic last needed more than baseline.
	fastTime, demandTime, backlogTime time.Time
	// The next trial may start at nextTrialTime, or at earliestTrialTime once the link has been faster.
	nextTrialTime, earliestTrialTime time.Time
	// baseline is the rate before the last trial. A rate below collapseRate is far below the client's best,
	// and fresh relays have not raised it.
	baseline, collapseRate     float64
	failureCount, successCount int
}

func (m *match) isTCP() bool        { return m.request.CarrierKind == rendezvous.CarrierTCP }
func (m *match) isUDP() bool        { return !m.isTCP() }
func (m *match) lacksMapping() bool { return m.isUDP() && !m.grant.HasMapping }

// hasHealthy reports whether a match of one kind works.
func (p *Policy) hasHealthy(isKind func(*match) bool) bool {
	return slices.ContainsFunc(filterItems(p.matches, isKind), (*match).isHealthy)
}

func (p *Policy) getPreferredKind() rendezvous.CarrierKind {
	return [...]rendezvous.CarrierKind{udpOnTrial: rendezvous.CarrierTCP, udpAvoided: rendezvous.CarrierTCP}[p.udpState]
}

// listUrgentKinds returns the kinds to request while no match works.
func (p *Policy) listUrgentKinds() []rendezvous.CarrierKind {
	switch {
	case p.hasLeftUDP && p.udpState == udpOnTrial:
		return nil // The client has suspended relays, and no claim to the rank of a resume.
	case p.hasLeftUDP:
		return []rendezvous.CarrierKind{rendezvous.CarrierTCP}
	case p.udpState == udpPreferred:
		return []rendezvous.CarrierKind{rendezvous.CarrierWebRTC}
	}
	return []rendezvous.CarrierKind{rendezvous.CarrierTCP, rendezvous.CarrierWebRTC}
}

// isRetest reports whether the attempt m only shows if UDP has returned, since a TCP relay carries the traffic.
func (p *Policy) isRetest(m *match) bool {
	return m.isUDP() && p.udpState == udpSuspect && p.hasHealthyMatch
}

func (p *Policy) updateUDPState() {
	worksOverUDP := p.hasHealthy((*match).isUDP)
	if worksOverUDP {
		p.udpBlock = udpBlock{worksWithoutSTUN: p.udpBlock.worksWithoutSTUN}
	}
	switch {
	case !p.hasPassed(p.udpThrottle.endTime):
		p.updateUDPTrial()
		p.udpState = p.udpThrottle.state
	case worksOverUDP:
		p.udpState, p.hasLeftUDP = p.startDueUDPTrial(), false
	default:
		p.udpState, p.udpThrottle.fastTime, p.hasLeftUDP = p.assessUDPBlock(), p.now, false
	}
	for _, m := range filterItems(p.matches, (*match).isUDP) {
		p.updateSuspension(m)
	}
}

// recordUDPFailure takes the failure of the attempt m over UDP.
func (p *Policy) recordUDPFailure(m *match, failure *rendezvous.Failure) {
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

// assessUDPBlock suspects nothing in an outage of the client's link: one attempt at least must have
// reached a broker. The next one then counts while it still waits for STUN.
func (p *Policy) assessUDPBlock() udpState {
	count := p.udpBlock.failureCount + len(filterItems(filterItems(p.listPending(), (*match).isUDP), p.isUnanswered))
	if count >= suspectUDPThreshold || (p.udpBlock.isSTUNSilent && !p.udpBlock.worksWithoutSTUN) {
		return udpSuspect
	}
	return udpPreferred
}

// isUnanswered reports whether the pending match m has taken too long for UDP that works.
func (p *Policy) isUnanswered(m *match) bool {
	if m.state == matchRequested {
		return p.hasElapsed(m.requestTime, p.scaleTimeout(minHedgeDelay, 3))
	}
	return m.state == matchConnecting && p.isOverdue(m)
}

// startDueUDPTrial returns the state of UDP that works. It starts no trial that could cost the client
// its slot, or only load a slow bridge.
func (p *Policy) startDueUDPTrial() udpState {
	t, observed := &p.udpThrottle, p.getBusiestSession().observed
	// The rate's meter takes seconds to fall, so the time counts from the start of a collapse.
	slowRate := max(bulkRate, t.collapseRate)
	if observed.Rate >= max(slowRate, throttledShare*p.bestRate) || !p.mayTryMatches() {
		t.fastTime, t.collapseRate = p.now, 0
	}
	if observed.Rate >= minUDPTrialGain*max(t.baseline, bulkRate) {
		t.nextTrialTime = t.earliestTrialTime
	}
	if min(p.now.Sub(t.fastTime), observed.BacklogDuration) < slowUDPDuration || observed.Rate >= slowRate || p.now.Before(t.nextTrialTime) {
		return udpPreferred
	}
	if p.now.Sub(t.endTime) > narrowLinkDelay {
		t.successCount = 0
	}
	t.state, t.endTime = udpOnTrial, p.now.Add(p.scaleTimeout(udpTrialDuration, 24))
	t.fastTime, t.baseline, t.collapseRate = p.now, max(observed.Rate, minSteadyRate), 0
	t.earliestTrialTime = p.now.Add(getBackoffDelay(minUDPTrialDelay, maxUDPTrialDelay, t.failureCount, p.drawJitter()))
	t.nextTrialTime = p.now.Add(getBackoffDelay(narrowLinkDelay, maxUDPTrialDelay, t.failureCount, p.drawJitter()))
	t.failureCount++
	return udpOnTrial
}

// updateUDPTrial compares a slow transfer with and without UDP, one after the other: beside a
// throttled path the session's congestion control holds a faster one back.
func (p *Policy) updateUDPTrial() {
	t, observed := &p.udpThrottle, p.getBusiestSession().observed
	if observed.BacklogDuration > 0 {
		t.backlogTime, t.demandTime = p.now, p.now
	} else if observed.Rate > t.baseline {
		t.demandTime = p.now
	}
	hadLeftUDP := p.hasLeftUDP
	p.hasLeftUDP = p.hasHealthy((*match).isTCP) || p.canStandbyReplaceUDP()
	switch {
	case t.state == udpAvoided:
		if t.successCount == 1 && p.hasElapsed(t.backlogTime, standbyLinger) {
			t.endTime = p.now // A paced flow that catches up after a burst of loss doubles its rate too. A censor's limit returns.
		}
	case !p.hasLeftUDP:
		if hadLeftUDP || observed.Rate >= minUDPTrialGain*max(t.baseline, bulkRate) {
			t.endTime = p.now // The other carrier has failed, or UDP has recovered before the client could leave it.
		}
	case !hadLeftUDP:
		t.endTime = p.now.Add(min(p.scaleTimeout(udpRampUpDuration, 14), udpTrialDuration))
	case observed.Rate >= minUDPTrialGain*t.baseline:
		t.state, t.endTime = udpAvoided, p.now.Add(getBackoffDelay(minAvoidDuration, maxAvoidDuration, t.successCount, p.drawJitter()))
		t.nextTrialTime, t.earliestTrialTime, t.failureCount, t.successCount = time.Time{}, time.Time{}, 0, t.successCount+1
	}
}

// canStandbyReplaceUDP reports whether a slow transfer runs, no TCP relay was to be had, and every session has a standby.
func (p *Policy) canStandbyReplaceUDP() bool {
	t, tcp := &p.udpThrottle, &p.retries[rendezvous.CarrierTCP]
	isRefused := getLaterTime(tcp.first.failureTime, tcp.urgent.failureTime).After(t.fastTime)
	lacksStandby := slices.ContainsFunc(p.sessions, func(s *session) bool { return !s.standby.state.isHealthy() })
	return isRefused && !lacksStandby && t.baseline <= bulkRate && p.hasTriedFreshMatch() && !p.hasElapsed(t.demandTime, standbyLinger)
}

// hasTriedFreshMatch lets a trial of further relays go before the standby, since only the old flows may be throttled.
func (p *Policy) hasTriedFreshMatch() bool {
	return p.transfer.trial == trialNone || slices.ContainsFunc(p.matches, func(m *match) bool {
		return m.openTime.After(p.transfer.trialTime) && p.hasElapsed(m.openTime, p.scaleTimeout(rampUpDuration, 6))
	})
}

// updateSuspension ends the paths over m at once, since the session prefers even a retiring one to its
// standby. The slot is kept until the trial has succeeded, so that a failed one costs no rendezvous.
func (p *Policy) updateSuspension(m *match) {
	switch {
	case !p.hasLeftUDP:
		if m.state == matchSuspended {
			m.state, m.silentTime = matchVerified, p.now.Add(p.getReplyTimeout())
		}
	case p.udpState == udpAvoided || m.state < matchVerified:
		p.closeMatch(m)
	default:
		m.state, m.silentTime, m.fault = max(m.state, matchSuspended), time.Time{}, faultNone
		p.closePaths(m)
		p.transfer = transfer{} // Its measurements were those of UDP.
	}
}
