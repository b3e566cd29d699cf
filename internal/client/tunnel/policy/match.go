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
	// A relay's dial of a bridge and the first path take dialRoundTripCount round trips.
	dialRoundTripCount = 5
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
	// matchSuspended has worked, and has no paths during a trial without UDP.
	matchSuspended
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
	// fault is as of the last Decide.
	fault faultLocation
	// flowStartTime is since when the match alone has carried a real-time flow.
	flowStartTime time.Time
	// refusal is the last refused path, and previousBridge the node that the relay has left,
	// since the match worked.
	refusal        *rendezvous.Failure
	previousBridge string

	// hop is the relay's last report, from hopTime. redialTime is that of the last request.
	hop                 carrier.HopState
	hopTime, redialTime time.Time
	// needsDirectRoute asks the relay once to dial the owner of the primary session.
	needsDirectRoute bool

	// hasEnded is set by MatchEnded, and so never for a match that the policy closes.
	hasEnded bool
	// byteCount is the most that one path has carried.
	byteCount uint64
}

func (m *match) isPending() bool    { return m.state >= matchRequested && m.state < matchVerified }
func (m *match) isGranted() bool    { return !m.answerTime.IsZero() }
func (m *match) takesPaths() bool   { return m.state == matchOpen || m.state == matchVerified }
func (m *match) isHealthy() bool    { return m.state == matchVerified && m.silentTime.IsZero() }
func (m *match) isResponsive() bool { return m.paths.hasState(PathResponsive) }

func (m *match) isBottleneck() bool {
	return slices.ContainsFunc(m.paths, func(a *path) bool { return a.observed.IsBottleneck })
}

func (m *match) isPacing() bool {
	return m.state < matchOpen && (m.request.IsPaced || m.grant.IsPaced)
}

func (p *Policy) listOpen() []*match    { return filterItems(p.matches, (*match).takesPaths) }
func (p *Policy) listHealthy() []*match { return filterItems(p.matches, (*match).isHealthy) }

func (p *Policy) findMatch(id MatchID) *match {
	return findItem(p.matches, func(m *match) bool { return m.id == id })
}

// shouldReleaseMatch reports whether to release the slot of m before a replacement works.
func (p *Policy) shouldReleaseMatch(m *match) bool {
	live := filterItems(p.matches, (*match).isRelayLive)
	switch {
	case m.fault == faultNone:
		return false
	case m.fault == faultToken && p.needsSlotForReplacement(m):
		return true
	case m.state == matchOpen && !p.hasDialedInTime(m) && !p.hasElapsed(m.answerTime, dialRoundTripCount*p.smoothedRoundTrip):
		return false // The bridge may be slow.
	case !m.isRelayLive():
		return p.isDispensable(m) && p.hasPassed(p.getReleaseTime(m))
	case m.state == matchVerified:
		return p.hasHealthyMatch && len(live) > maxPendingMatches
	case !p.hasHealthyMatch && m == findItem(live, (*match).isPending):
		return false // The oldest attempt stays, since a bridge that has become slow would answer no later one in time.
	}
	return p.needsReplacement(m) && (p.hasElapsed(m.silentTime, p.scaleTimeout(deadRelayTimeout, 6)) || len(p.listPending()) >= maxPendingMatches)
}

// isDispensable is false for a match that has worked, unless another works and the brokers could
// replace it. Its release would free no slot, since the relay does not hear of it.
func (p *Policy) isDispensable(m *match) bool {
	isAwaitingReply := slices.ContainsFunc(p.matches, func(other *match) bool { return other.state == matchRequested })
	return m.state == matchOpen || (p.canReplaceMatch() && !isAwaitingReply)
}

func (p *Policy) canReplaceMatch() bool { return p.hasHealthyMatch && !p.lacksBrokers }

// getReleaseTime applies to a relay that acknowledges nothing. After an outage of all matches, each
// recovers with its own next probe.
func (p *Policy) getReleaseTime(m *match) time.Time {
	timeout, outageEndTime := p.scaleTimeout(deadRelayTimeout, 6), p.silences.outageEndTime
	if m.grant.IsPaced {
		outageEndTime = p.healthChangeTime // Even if a new match has ended the outage: a replacement takes half a minute.
	} else if p.hasHealthyMatch && m.paths.hasOnlyFailures() {
		// The owner has lost the relay too, unless the outage has ended the paths.
		timeout = max(p.getReplyTimeout(), min(outageEndTime.Sub(m.silentTime), timeout))
	}
	return getLaterTime(m.silentTime, outageEndTime).Add(timeout)
}

// needsSlotForReplacement reports whether the pool is full, and the next request is due. It can then take
// the slot of m, whose token is void.
func (p *Policy) needsSlotForReplacement(m *match) bool {
	urgent, timeLeft := p.getUrgentRetry(m.request.CarrierKind), p.getResumeTimeLeft()
	return !p.isConnected() && timeLeft < urgent.slotReleaseTimeLeft && p.hasPassed(urgent.getTime(timeLeft))
}

// abandonMatch closes m, which counts as a failure if it has connected and never worked, or was cut.
func (p *Policy) abandonMatch(m *match) {
	if m.state == matchOpen {
		p.failMatch(m, nil)
	} else if m.fault == faultRelay && m.silentTime.Sub(m.openTime) < cutMatchAge && m.byteCount < cutMatchBytes {
		// The brokers would otherwise prefer the relay, which a bridge has seen working.
		p.addAction(ReportMatch{m.id, &rendezvous.Failure{Stage: rendezvous.StageBridge}})
	}
	p.closeMatch(m)
}

func (p *Policy) recordSuccess(m *match) {
	if !p.hasLiveRelay() {
		p.recovery = recoveryBudget{} // The silence was that of a lost relay.
	}
	m.state, m.silentTime, m.fault, m.flowStartTime = matchVerified, time.Time{}, faultNone, p.now
	p.addAction(ReportMatch{Match: m.id})
	r := p.getRetry(m.request)
	r.signalingFailureCount, r.matchFailureCount, r.earlyCloseCount = 0, 0, 0
	if m.isUDP() {
		p.udpBlock.worksWithoutSTUN = !m.grant.HasMapping
	}
}

// failMatch records a match that never carried data. failure is nil if its carrier opened.
func (p *Policy) failMatch(m *match, failure *rendezvous.Failure) {
	failure = cmp.Or(failure, m.refusal, &rendezvous.Failure{Stage: rendezvous.StageBridge})
	// A bridge's crash must not demote every relay that its clients try.
	if m.isGranted() && (failure.Stage != rendezvous.StageBridge || (p.locateFarFault(m) == faultForwarding && len(p.lostOwners) == 0)) {
		p.addAction(ReportMatch{m.id, failure})
	}
	if m.grant.IsPaced && failure.Stage == rendezvous.StageHolePunching {
		return // It has taken long enough, and shows no block.
	}
	p.delayRetry(m, failure)
	if m.isUDP() {
		p.recordUDPFailure(m, failure)
	}
}

// retireMatch gives up a match without interrupting the traffic on it.
func (p *Policy) retireMatch(m *match) {
	m.state, m.silentTime, m.fault = matchRetiring, time.Time{}, faultNone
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
