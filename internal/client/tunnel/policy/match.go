package policy

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// A match that falls silent within cutMatchAge and cutMatchBytes was probably cut.
	// Censors let about 16 KB pass, enough for every handshake and probe.
	cutMatchAge, cutMatchBytes = 30 * time.Second, 64 << 10
	// A client without resume priority keeps its last slot until lastReleaseTimeLeft remains of the resume window.
	lastReleaseTimeLeft = 10 * time.Second
)

type matchState int

const (
	// matchDeferred has failed, and may still get a late answer.
	matchDeferred matchState = iota
	// matchRequested waits for a relay's answer, and matchConnecting for the data channel.
	matchRequested
	matchConnecting
	// matchOpen has a carrier, and matchVerified has had a verified path over it.
	matchOpen
	matchVerified
	// matchRetiring waits for its paths to end.
	matchRetiring
)

type match struct {
	id      MatchID
	state   matchState
	request rendezvous.Request
	grant   rendezvous.Grant
	paths   pathList

	requestTime, answerTime, openTime, lastReceiveTime time.Time
	// silentTime is when the match counts as silent. It is zero while the match works.
	silentTime time.Time
	// flowStartTime is since when the match alone has carried a real-time flow.
	flowStartTime time.Time
	// refusal is the last refused path, and previousBridge the node that the relay has left,
	// since the match worked.
	refusal        *rendezvous.Failure
	previousBridge string

	// hop is the relay's last report, from hopTime. redialTime is that of the last request.
	hop                 carrier.HopState
	hopTime, redialTime time.Time
	isIngressDraining   bool

	// byteCount is the most that one path has carried.
	byteCount uint64
}

func (m *match) isPending() bool    { return m.state >= matchRequested && m.state < matchVerified }
func (m *match) isGranted() bool    { return !m.answerTime.IsZero() }
func (m *match) takesPaths() bool   { return m.state == matchOpen || m.state == matchVerified }
func (m *match) isWorking() bool    { return m.state == matchVerified && m.silentTime.IsZero() }
func (m *match) isResponsive() bool { return m.paths.hasState(PathResponsive) }

func (m *match) isBottleneck() bool {
	return slices.ContainsFunc(m.paths, func(a *path) bool { return a.observed.IsBottleneck })
}

func (m *match) isPacing() bool {
	return m.state < matchOpen && (m.request.IsPaced || m.grant.IsPaced)
}

func (p *Policy) findMatch(id MatchID) *match {
	return findItem(p.matches, func(m *match) bool { return m.id == id })
}

// isUseless reports whether to release the slot of m before a replacement works. The last live relay stays if it can redial.
func (p *Policy) isUseless(m *match) bool {
	timeout := p.scaleTimeout(deadRelayTimeout, 6)
	if !p.isBridgeUnresponsive(m) {
		if p.isAwaitingRecovery(m, timeout) {
			return false
		}
		if p.isWorking && len(m.paths) > 0 && !slices.ContainsFunc(m.paths, func(a *path) bool { return a.state != pathWaiting && a.failureCount == 0 }) {
			timeout = p.getReplyTimeout() // The owner has lost the relay too, and no later path has been verified.
		}
		// While no match works, the client's link may be the cause, so m stays until its paths end.
		return p.isSilent(m) && p.hasElapsed(m.silentTime, timeout) && (!m.paths.hasState(PathSuspect) || (p.isWorking && p.hasRelayFailed(m)))
	}
	if p.needsSlotForReplacement(m) {
		return true
	}
	liveCount := len(filterItems(p.matches, p.isBridgeUnresponsive))
	if m.state == matchVerified {
		return p.isWorking && liveCount > maxPendingMatches
	}
	return (p.isWorking || liveCount > 1) && p.hasRelayFailed(m) && (p.hasElapsed(m.silentTime, timeout) || len(p.listPending()) >= maxPendingMatches)
}

// needsSlotForReplacement reports whether the live relay of m cannot leave its silent bridge, because
// its token is void, while the pool is full. It waits for the next request, which can then take the slot.
func (p *Policy) needsSlotForReplacement(m *match) bool {
	urgent := p.getUrgentRetry()
	if !m.hop.IsTokenRefused || p.isWorking || urgent.lastFailure == nil {
		return false
	}
	if urgent.lastFailure.LacksPriority && p.getResumeTimeLeft() > lastReleaseTimeLeft {
		return false // A waiting user would get the slot, and the bridge may only be paused.
	}
	problem := urgent.lastFailure.GetProblem()
	return (problem == rendezvous.ProblemNoRelay || problem == rendezvous.ProblemQueued) && p.hasPassed(urgent.getTime(p.getResumeTimeLeft()))
}

// isAwaitingRecovery reports whether m is a paced match that fell silent in an outage of all matches,
// which lasts or ended less than timeout ago. A replacement may take longer than the resume window leaves.
func (p *Policy) isAwaitingRecovery(m *match, timeout time.Duration) bool {
	return m.grant.IsPaced && m.state == matchVerified && p.isSilent(m) &&
		(!p.isWorking || (m.silentTime.Before(p.workingChangeTime) && !p.hasElapsed(p.workingChangeTime, timeout)))
}

// abandonMatch closes m, which counts as a failure if it has connected and never worked, or was cut.
func (p *Policy) abandonMatch(m *match) {
	if m.state == matchOpen {
		p.failMatch(m, nil)
	} else if p.isWorking && p.isSilent(m) && !p.isBridgeUnresponsive(m) && m.silentTime.Sub(m.openTime) < cutMatchAge && m.byteCount < cutMatchBytes {
		// The brokers would otherwise prefer the relay, which a bridge has seen working.
		p.addAction(ReportMatch{m.id, &rendezvous.Failure{Stage: rendezvous.StageBridge}})
	}
	p.closeMatch(m)
}

func (p *Policy) recordSuccess(m *match) {
	m.state, m.silentTime, m.flowStartTime = matchVerified, time.Time{}, p.now
	p.addAction(ReportMatch{Match: m.id})
	r := p.getRetry(m.request)
	r.signalingFailureCount, r.matchFailureCount, p.udpBlock = 0, 0, udpBlock{worksWithoutSTUN: !m.grant.HasMapping}
}

// failMatch records a match that never carried data. failure is nil if its carrier opened.
func (p *Policy) failMatch(m *match, failure *rendezvous.Failure) {
	failure = cmp.Or(failure, m.refusal, &rendezvous.Failure{Stage: rendezvous.StageBridge})
	// A bridge's crash must not demote every relay that its clients try.
	if m.isGranted() && (failure.Stage != rendezvous.StageBridge || (!p.isBridgeImplicated(m) && len(p.lostOwners) == 0)) {
		p.addAction(ReportMatch{m.id, failure})
	}
	if m.grant.IsPaced && failure.Stage == rendezvous.StageHolePunching {
		return // It has taken long enough, and shows no block.
	}
	p.delayRetry(m, failure)
	if !p.isWorking {
		p.udpBlock.recordFailure(p.now, failure, p.drawJitter())
	}
}

// retireMatch gives up a match without interrupting the traffic on it.
func (p *Policy) retireMatch(m *match) {
	m.state = matchRetiring
	for _, retired := range slices.Clone(m.paths) {
		if retired.state <= PathOpening {
			p.closePath(retired)
		} else if retired.state != PathRetiring {
			retired.state = PathRetiring
			p.addAction(RetirePath{retired.getID()})
		}
	}
}

func (p *Policy) closeMatch(m *match) {
	p.removeMatch(m)
	p.addAction(CloseMatch{m.id})
}

func (p *Policy) removeMatch(m *match) {
	if m.isGranted() {
		p.releasedDomain, p.releaseTime = m.grant.Domain, p.now
	}
	p.matches = removeItem(p.matches, m)
	removePaths(m.paths...)
}
