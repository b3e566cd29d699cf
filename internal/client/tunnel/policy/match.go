package policy

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// deadRelayTimeout ends a match whose relay acknowledges nothing and that was never
	// verified. It covers several retransmissions at a round trip of 500 ms with queueing.
	deadRelayTimeout = 8 * time.Second
	// silentBridgeTimeout replaces it if the relay is alive. It covers that relay's
	// dial and one round trip through full queues.
	silentBridgeTimeout = 20 * time.Second
	// replacedMatchTimeout ends a suspect match while another is healthy.
	replacedMatchTimeout = 5 * time.Second
	// A match that falls silent within cutMatchAge and cutMatchBytes was probably cut.
	// Censors let about 16 KB pass, enough for every handshake and probe.
	cutMatchAge, cutMatchBytes = 30 * time.Second, 64 << 10
	// cutReportDelay outlasts the gaps of a lossy link.
	cutReportDelay = 1500 * time.Millisecond
)

type matchState int

const (
	// matchRequested waits for a relay's answer, and matchConnecting for the data channel.
	matchRequested matchState = iota
	matchConnecting
	// matchOpen has a carrier, and matchVerified has had a verified path over it.
	matchOpen
	matchVerified
	// matchRetiring waits for its paths to end, and matchClosing for MatchEnded.
	matchRetiring
	matchClosing
)

type match struct {
	id        MatchID
	state     matchState
	kind      signaling.Kind
	isFurther bool
	// isRerouted is set if the relay was sent to another node than the owner.
	isRerouted bool
	grant      MatchGranted

	answerTime, openTime, lastReceiveTime time.Time
	// suspectTime is when the match counts as silent. It is zero while a path is healthy.
	suspectTime time.Time
	// refusal is the last refused path since a path was healthy.
	refusal *Failure
	// isReplaceable is set if the match should be retired once another can replace it.
	isReplaceable bool
	isCut         bool

	// byteCount counts all paths. windowBytes is its value at the start of the capacity
	// controller's window, and rate the bytes per second in the last one.
	byteCount, windowBytes uint64
	rate                   float64
}

func (m *match) isPending() bool  { return m.state < matchVerified }
func (m *match) isGranted() bool  { return !m.answerTime.IsZero() }
func (m *match) takesPaths() bool { return m.state == matchOpen || m.state == matchVerified }
func (m *match) isHealthy() bool  { return m.state == matchVerified && m.suspectTime.IsZero() }

func (p *Policy) isSuspect(m *match) bool {
	return m.takesPaths() && !m.suspectTime.IsZero() && p.hasPassed(m.suspectTime)
}

func (p *Policy) findMatch(id MatchID) *match {
	return findItem(p.matches, func(m *match) bool { return m.id == id })
}

// updateHealth derives the state of matches and sessions from that of their paths.
func (p *Policy) updateHealth() {
	for _, m := range filterItems(p.matches, (*match).takesPaths) {
		switch {
		case p.hasPath(m, PathHealthy):
			p.recordRecovery(m)
			m.suspectTime, m.refusal = time.Time{}, nil
			continue
		case !m.suspectTime.IsZero():
		case p.hasPath(m, PathSuspect):
			m.suspectTime = p.now
		default:
			m.suspectTime = p.now.Add(p.getStallDelay(m))
		}
		p.scheduleAfter(busyInterval) // No event announces a relay's acknowledgement.
	}
	for _, s := range p.sessions {
		p.updateSessionHealth(s)
	}
	for index, healthy := range filterItems(p.paths, func(other *path) bool { return other.state == PathHealthy }) {
		if index == 0 || healthy.roundTrip > p.roundTrip {
			p.roundTrip = healthy.roundTrip
		}
	}
}

// closeSilentMatches frees the slots that are of no use. The last matches of a client
// stay while they can recover, since no other may work better.
func (p *Policy) closeSilentMatches() {
	hasHealthyMatch := slices.ContainsFunc(p.matches, (*match).isHealthy)
	for _, m := range filterItems(p.matches, p.isSuspect) {
		isRelayAlive := p.isSilentBeyondRelay(m)
		switch {
		case m.state == matchOpen:
			timeout := deadRelayTimeout
			if isRelayAlive {
				timeout = silentBridgeTimeout
			}
			if (m.refusal != nil && !p.hasPath(m, PathOpening) && !p.hasPath(m, pathClosing) && hasHealthyMatch) || p.hasElapsed(m.openTime, timeout) {
				p.failMatch(m, m.getBridgeFailure())
				p.closeMatch(m)
			}
		case isRelayAlive && (!hasHealthyMatch || p.isBridgeSlow()):
		case hasHealthyMatch:
			if !isRelayAlive && p.hasElapsed(m.suspectTime, cutReportDelay) {
				p.reportIfCut(m)
			}
			if p.hasElapsed(m.suspectTime, replacedMatchTimeout) {
				p.closeMatch(m)
			}
		case !p.hasPath(m, PathSuspect) && p.hasElapsed(m.suspectTime, deadRelayTimeout):
			p.closeMatch(m) // Every session has given up its path.
		}
	}
}

func (m *match) getBridgeFailure() *Failure {
	if m.refusal != nil {
		return m.refusal
	}
	return &Failure{Stage: StageBridge, LacksMapping: !m.grant.HasMapping}
}

// reportIfCut withdraws a success. The brokers would otherwise prefer the relay,
// which a bridge has seen working.
func (p *Policy) reportIfCut(m *match) {
	if !m.isCut && m.suspectTime.Sub(m.openTime) < cutMatchAge && m.byteCount < cutMatchBytes {
		m.isCut = true
		p.addAction(ReportMatch{m.id, OutcomeCut})
	}
}

func (p *Policy) recordSuccess(m *match) {
	m.state, m.suspectTime = matchVerified, time.Time{}
	p.addAction(ReportMatch{m.id, OutcomeCarriedData})
	p.getSpareRetry(m.isFurther).failureCount = 0
	p.outage.worksWithoutSTUN = !m.grant.HasMapping
	if m.grant.ExtraSetupTime == 0 {
		p.setupDuration = p.now.Sub(m.answerTime)
	}
}

// failMatch records a match that never carried data.
func (p *Policy) failMatch(m *match, failure *Failure) {
	if m.isGranted() {
		outcome := OutcomeFailed
		isBridgeAtFault := m.refusal != nil || p.isBridgeSlow() ||
			slices.ContainsFunc(p.sessions, func(s *session) bool { return s.isOwnerSuspect || s.refusal != nil }) ||
			slices.ContainsFunc(p.matches, func(other *match) bool { return other.state == matchVerified && p.isSilentBeyondRelay(other) })
		if failure.Stage == StageBridge && isBridgeAtFault {
			outcome = OutcomeBridgeFailure // A crash must not demote every relay that its clients try.
		}
		p.addAction(ReportMatch{m.id, outcome})
	}
	if m.kind == signaling.KindSpare {
		p.getSpareRetry(m.isFurther).recordFailure(p.now, failure, p.drawJitter())
	} else {
		p.outage.recordFailure(p.now, failure, p.drawJitter())
	}
}

// retireMatch gives up a match without interrupting the traffic on it.
func (p *Policy) retireMatch(m *match) {
	if m.state >= matchRetiring {
		return
	}
	m.state = matchRetiring
	for _, retired := range filterItems(p.paths, func(other *path) bool { return other.match == m }) {
		switch retired.state {
		case PathHealthy, PathSuspect:
			retired.state = PathRetiring
			p.addAction(RetirePath{retired.getID()})
		case pathWaiting:
			p.paths = removeItem(p.paths, retired)
		case PathOpening:
			p.closePath(retired)
		case PathRetiring, pathClosing:
		}
	}
}

func (p *Policy) closeRetiredMatches() {
	for _, m := range p.matches {
		if m.state == matchRetiring && !slices.ContainsFunc(p.paths, func(other *path) bool { return other.match == m }) {
			p.closeMatch(m)
		}
	}
}

func (p *Policy) closeMatch(m *match) {
	m.state = matchClosing
	p.abandonPaths(func(other *path) bool { return other.match == m })
	p.addAction(CloseMatch{m.id})
}

func (p *Policy) removeMatch(m *match, failure *Failure) {
	if m.isPending() {
		if failure == nil {
			failure = m.getBridgeFailure()
		}
		p.failMatch(m, failure)
	}
	if m.isGranted() {
		p.lastReleased = releasedDomain{m.grant.Domain, p.now}
	}
	p.matches = removeItem(p.matches, m)
	p.withdrawActions(CloseMatch{m.id})
	m.state = matchClosing
	p.abandonPaths(func(other *path) bool { return other.match == m })
}
