package policy

import (
	"math"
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

	// A backlog that moves at less than getSlowRate, or has collapsed, for slowUDPDuration may be throttled. A trial has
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
	// udpOnTrial: something else may be faster. It is measured in udpCompared, where a TCP relay delivers beside UDP,
	// or in udpSuspended, where the standby delivers alone.
	udpOnTrial
	udpCompared
	udpSuspended
	// udpAvoided: something else has proved to be faster. In udpLeft it delivers.
	udpAvoided
	udpLeft
)

// udpRule says which matches a client requests and keeps in one udpState.
type udpRule struct {
	preferredKind rendezvous.CarrierKind
	// urgentKinds are requested while no match works.
	urgentKinds []rendezvous.CarrierKind
	// maxPreferred bounds the matches of preferredKind that it requests.
	maxPreferred int
	// updateMatch is called for each match over UDP.
	updateMatch func(*Policy, *match)
}

func (s udpState) getRule() udpRule {
	const udp, tcp = rendezvous.CarrierWebRTC, rendezvous.CarrierTCP
	both := []rendezvous.CarrierKind{tcp, udp}
	return [...]udpRule{
		udpPreferred: {udp, both[1:], math.MaxInt, (*Policy).resumeMatch},
		udpSuspect:   {udp, both, 1, (*Policy).resumeMatch}, // One attempt at a time shows whether UDP has returned.
		udpOnTrial:   {tcp, both, 1, (*Policy).resumeMatch},
		udpCompared:  {tcp, both[1:], 1, (*Policy).resumeMatch},
		udpSuspended: {tcp, nil, 1, (*Policy).suspendMatch}, // The client has relays, and no claim to the rank of a resume.
		udpAvoided:   {tcp, both, math.MaxInt, (*Policy).resumeMatch},
		udpLeft:      {tcp, both[:1], math.MaxInt, (*Policy).releaseUDPMatch},
	}[s]
}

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
	// The states from udpOnTrial on last until endTime.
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

func (p *Policy) getPreferredKind() rendezvous.CarrierKind { return p.udpState.getRule().preferredKind }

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
		p.udpState = p.advanceUDPTrial()
	case worksOverUDP:
		p.udpState = p.startDueUDPTrial()
	default:
		p.udpState, p.udpThrottle.fastTime = p.assessUDPBlock(), p.now
	}
	for _, m := range filterItems(p.matches, (*match).isUDP) {
		p.udpState.getRule().updateMatch(p, m)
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
	if last := p.getLastFailure(); count > 0 && last != nil && last.IndicatesFullPool() {
		count = suspectUDPThreshold // A refused client cannot make the second attempt.
	}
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

// getSlowRate returns the bytes per second below which UDP may be throttled. Many mobile links are below
// minFastRate, but they have a queue.
func getSlowRate(observed SessionObserved) float64 {
	if observed.IsPoliced {
		return minFastRate
	}
	return bulkRate
}

// observeWithoutShortfall returns the busiest session without what its standby adds to slow relays, which would hide a collapse.
func (p *Policy) observeWithoutShortfall() SessionObserved {
	observed := p.getBusiestSession().observed
	observed.Rate -= observed.ShortfallRate
	return observed
}

// startDueUDPTrial returns the state of UDP that works. It starts no trial that could cost the client
// its slot, or only load a slow bridge.
// Nor does it while the relays are the limit: a path over TCP yields less to the volunteer.
func (p *Policy) startDueUDPTrial() udpState {
	t, observed := &p.udpThrottle, p.observeWithoutShortfall()
	// The rate's meter takes seconds to fall, so the time counts from the start of a collapse.
	slowRate := max(getSlowRate(observed), t.collapseRate)
	if observed.Rate >= max(slowRate, throttledShare*p.bestRate) || !p.mayTryMatches() {
		t.fastTime, t.collapseRate = p.now, 0
	}
	if observed.Rate >= minUDPTrialGain*max(t.baseline, bulkRate) {
		t.nextTrialTime = t.earliestTrialTime
	}
	if min(p.now.Sub(t.fastTime), observed.BacklogDuration) < slowUDPDuration || observed.Rate >= slowRate || observed.NeedsCapacity || p.now.Before(t.nextTrialTime) {
		return udpPreferred
	}
	if p.now.Sub(t.endTime) > narrowLinkDelay {
		t.successCount = 0
	}
	t.endTime = p.now.Add(p.scaleTimeout(udpTrialDuration, 24))
	t.fastTime, t.baseline, t.collapseRate = p.now, max(observed.Rate, minSteadyRate), 0
	t.earliestTrialTime = p.now.Add(getBackoffDelay(minUDPTrialDelay, maxUDPTrialDelay, t.failureCount, p.drawJitter()))
	t.nextTrialTime = p.now.Add(getBackoffDelay(narrowLinkDelay, maxUDPTrialDelay, t.failureCount, p.drawJitter()))
	t.failureCount++
	return udpOnTrial
}

// advanceUDPTrial returns the next state. A TCP relay joins the paths over UDP, which costs a narrow link only its handshake.
// The standby takes data only in their absence.
func (p *Policy) advanceUDPTrial() udpState {
	t, observed := &p.udpThrottle, p.observeWithoutShortfall()
	if observed.BacklogDuration > 0 {
		t.backlogTime, t.demandTime = p.now, p.now
	} else if observed.Rate > t.baseline {
		t.demandTime = p.now
	}
	hasTCP := p.hasHealthy((*match).isTCP)
	hasAlternative, isMeasuring := hasTCP || p.canStandbyReplaceUDP(), p.udpState == udpCompared || p.udpState == udpSuspended
	switch state := p.udpState; {
	case state >= udpAvoided && t.successCount == 1 && p.hasElapsed(t.backlogTime, standbyLinger):
		// A paced flow that catches up after a burst of loss doubles its rate too. A censor's limit returns.
	case state >= udpAvoided && hasAlternative:
		return udpLeft
	case state >= udpAvoided:
		return udpAvoided
	case state == udpSuspended && !hasAlternative, state == udpCompared && !hasTCP:
	case state == udpCompared && sumMatchRates(filterItems(p.matches, (*match).isUDP)) >= minUDPTrialGain*t.baseline: // A fade has ended.
	case isMeasuring && observed.Rate >= minUDPTrialGain*t.baseline:
		t.endTime = p.now.Add(getBackoffDelay(minAvoidDuration, maxAvoidDuration, t.successCount, p.drawJitter()))
		t.nextTrialTime, t.earliestTrialTime, t.failureCount, t.successCount = time.Time{}, time.Time{}, 0, t.successCount+1
		return udpLeft
	case observed.BacklogDuration == 0:
		// The transfer has ended, so the trial shows nothing of the link.
		t.nextTrialTime = p.now.Add(getBackoffDelay(slowUDPDuration, maxUDPTrialDelay, t.failureCount, p.drawJitter()))
	case state == udpOnTrial && hasAlternative:
		if t.endTime = p.now.Add(min(p.scaleTimeout(udpRampUpDuration, 14), udpTrialDuration)); hasTCP {
			t.baseline = max(t.baseline, observed.Rate) // A new transfer gains speed until the TCP relay works.
			return udpCompared
		}
		return udpSuspended
	case observed.Rate < max(minUDPTrialGain*max(t.baseline, bulkRate), getSlowRate(observed)):
		return state // Otherwise UDP has recovered before the client could leave it.
	}
	t.endTime = p.now
	return udpPreferred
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

// suspendMatch ends the paths over m at once, since the session prefers even a retiring one to its
// standby. The slot is kept until the trial has succeeded, so that a failed one costs no rendezvous.
func (p *Policy) suspendMatch(m *match) {
	if m.state < matchVerified {
		p.closeMatch(m)
		return
	}
	m.state, m.silentTime, m.fault = max(m.state, matchSuspended), time.Time{}, faultNone
	p.closePaths(m)
	p.transfer = transfer{} // Its measurements were those of UDP.
}

func (p *Policy) releaseUDPMatch(m *match) {
	p.closePaths(m)
	p.closeMatch(m)
	p.transfer = transfer{} // Its measurements were those of UDP.
}

func (p *Policy) resumeMatch(m *match) {
	if m.state == matchSuspended {
		m.state, m.silentTime = matchVerified, p.now.Add(p.getReplyTimeout())
	}
}
