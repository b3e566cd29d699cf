package policy

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// minHedgeDelay and maxHedgeDelay bound how long a match may take to connect
	// before a second is requested. In between it is 1.5 times the last setup.
	minHedgeDelay, maxHedgeDelay = time.Second, 6 * time.Second
	// earlyHedgeFactor scales that delay once a relay has stalled, when a censor is
	// more likely than a slow link.
	earlyHedgeFactor = 0.75
	// lateHedgeFactor scales it for a spare, which no traffic waits for.
	lateHedgeFactor = 2
	// maxPendingMatches bounds the slots that a client holds without using them.
	maxPendingMatches = 4
	// releasedDomainTTL is how long a lost or slow relay's domain is avoided: the
	// broker may not know yet that its whole site is gone.
	releasedDomainTTL = 3 * time.Second
	// spareIdleTimeout keeps the spare between the pages that a user loads.
	spareIdleTimeout = 30 * time.Second
	// replacementRoundTrips is how long one of several matches may be suspect before
	// it is replaced. A burst of loss that hides one more probe is over by then.
	replacementRoundTrips = 2
	// olderSessionInterval separates the requests for a session whose owner the
	// other sessions' bridges cannot reach. A failed bridge leaves thousands of those.
	olderSessionInterval = 15 * time.Second
	// prepareInterval is below the time for which a router keeps an offer's mapping.
	prepareInterval = 15 * time.Second
)

type releasedDomain struct {
	domain signaling.Domain
	time   time.Time
}

// allocateMatches requests what the sessions lack, and retires what they do not need.
func (p *Policy) allocateMatches() {
	if !p.primary.isHealthy() && p.findFallback() == nil {
		p.releaseStalledMatch()
		p.requestUrgentMatch()
	} else {
		p.outage = outage{worksWithoutSTUN: p.outage.worksWithoutSTUN}
		minCount := 1
		if p.current.hasStreams() || !p.hasElapsed(p.lastStreamTime, spareIdleTimeout) {
			minCount = min(2, p.config.MaxMatches)
		}
		targetCount := p.updateCapacity(minCount)
		p.retireSurplus(targetCount)
		p.requestSpare(minCount, targetCount)
		p.prepareOffer()
	}
	p.requestForOlderSessions()
}

// isOverdue reports whether m has taken factor times longer to connect than is usual.
func (p *Policy) isOverdue(m *match, factor float64) bool {
	hedgeDelay := time.Duration(factor * float64(min(max(p.setupDuration*3/2, minHedgeDelay), maxHedgeDelay)))
	if m.state == matchOpen {
		hedgeDelay = max(hedgeDelay, m.suspectTime.Sub(m.answerTime))
	} else {
		hedgeDelay += m.grant.ExtraSetupTime
	}
	return m.isGranted() && p.outage.allowsHedging(m.grant.HasMapping, p.getResumeTimeLeft()) && p.hasElapsed(m.answerTime, hedgeDelay)
}

// mayRequestUrgently applies the limits of every request that is not for a spare.
func (p *Policy) mayRequestUrgently() bool {
	return len(filterItems(p.matches, (*match).isPending)) < maxPendingMatches &&
		p.hasPassed(p.outage.getRetryTime(p.getResumeTimeLeft())) && p.allowsUrgentRequest()
}

// requestUrgentMatch is for a client that has no healthy path. Slow attempts are
// overlapped rather than cut short, which would starve a slow link.
func (p *Policy) requestUrgentMatch() {
	pending, hedgeFactor := filterItems(p.matches, (*match).isPending), 1.0
	if len(pending) > 1 || p.outage.failureCount > 0 {
		hedgeFactor = earlyHedgeFactor
	}
	isAwaited := func(m *match) bool {
		switch {
		case m.state == matchVerified:
			return !p.isSuspect(m) // A new session's path is on its way.
		case m.state == matchRequested:
			return m.kind != signaling.KindSpare // A spare may still be refused.
		case len(p.lostOwners) > 0 && p.isSuspect(m):
			return false // Its relay may have been sent to the lost bridge too.
		}
		return m.isPending() && !p.isOverdue(m, hedgeFactor)
	}
	if slices.ContainsFunc(p.matches, isAwaited) || !p.mayRequestUrgently() {
		return
	}
	waiting := p.primary
	if !waiting.hasStreams() {
		waiting = cmp.Or(findItem(p.sessions, (*session).hasStreams), waiting)
	}
	request := p.newRequest(signaling.KindResume, waiting)
	if waiting.state == sessionStarting && len(p.lostOwners) == 0 {
		request.Kind = signaling.KindNew
	}
	// Only another node can say that the owner is unreachable. Every second such request
	// still names the owner, because congestion starves forwarded carriers first.
	isOwnerUncertain := p.isBridgeSilent() || p.outage.failureCount > 0 || len(pending) > 0 || len(filterItems(p.matches, p.isSuspect)) > 1
	if request.OwnerHint != "" && isOwnerUncertain && !p.outage.wasRerouted {
		request.OwnerHint, request.AvoidedBridges = "", []string{request.OwnerHint}
	}
	p.startMatch(request)
}

// requestForOlderSessions tries a direct route to the owner of an older session.
func (p *Policy) requestForOlderSessions() {
	for _, s := range p.sessions {
		timeLeft := s.getResumeTimeLeft()
		interval := min(olderSessionInterval, max(timeLeft/3, time.Second))
		isRequesting := slices.ContainsFunc(p.matches, func(m *match) bool { return m.state <= matchConnecting })
		if s != p.primary && timeLeft > 0 && !isRequesting && p.hasElapsed(s.requestTime, interval) && p.mayRequestUrgently() {
			s.requestTime = p.now
			p.startMatch(p.newRequest(signaling.KindResume, s))
		}
	}
}

// shouldLeave reports whether other clients need the slot of m more than a spare does.
func (p *Policy) shouldLeave(m *match) bool {
	return m.grant.IsOpenRelay && p.current.notice.LeavesOpenRelays
}

func (p *Policy) shouldReplace(m *match) bool { return m.isReplaceable || p.shouldLeave(m) }

// retireSurplus keeps targetCount healthy matches, and any on which a session depends.
// A suspect match neither displaces a healthy one nor is given up before it is judged.
func (p *Policy) retireSurplus(targetCount int) {
	healthy := filterItems(p.matches, (*match).isHealthy)
	// Without a transfer every rate is 0, and older relays tend to stay longer.
	slices.SortStableFunc(healthy, func(a, b *match) int { return cmp.Compare(b.rate, a.rate) })
	preferred := filterItems(healthy, func(m *match) bool { return !p.shouldReplace(m) })
	for index, m := range append(preferred, filterItems(healthy, p.shouldReplace)...) {
		if index >= targetCount || (len(preferred) > 0 && p.shouldLeave(m)) {
			p.retireUnusedMatch(m)
		}
	}
}

// requestSpare sends one request at a time, because each must name the domains of
// the earlier answers. The connections then proceed in parallel.
func (p *Policy) requestSpare(minCount, targetCount int) {
	notice, pending := p.current.notice, filterItems(p.matches, (*match).isPending)
	if !notice.HasTickets || len(pending) >= maxPendingMatches || slices.ContainsFunc(pending, func(m *match) bool { return !m.isGranted() }) {
		return
	}
	held := filterItems(p.matches, func(m *match) bool {
		if m.isPending() {
			return p.isBridgeSlow() || !p.isOverdue(m, lateHedgeFactor)
		}
		return m.state == matchVerified && (m.isHealthy() || (p.isBridgeSlow() && p.isSilentBeyondRelay(m)) ||
			!p.hasElapsed(m.suspectTime, replacementRoundTrips*p.roundTrip))
	})
	keptCount := len(held) - len(filterItems(held, p.shouldReplace))
	request := p.newRequest(signaling.KindSpare, p.primary)
	request.IsFurther, request.AvoidsOpenRelays = keptCount >= minCount, notice.LeavesOpenRelays
	if request.IsFurther && p.isBridgeSlow() {
		return
	}
	// A spare leaves one request of the budget for an outage.
	if keptCount < targetCount && p.hasPassed(p.getSpareRetry(request.IsFurther).retryTime) && p.hasBudget(2) {
		p.startMatch(request)
	}
}

// prepareOffer saves a client with traffic and no healthy spare the first round trips
// of a rendezvous.
func (p *Policy) prepareOffer() {
	matchCount := len(filterItems(p.matches, func(m *match) bool { return m.isHealthy() || m.isPending() }))
	if matchCount == 1 && p.current.hasStreams() && p.current.observed.IdleDuration < prepareInterval && p.hasElapsed(p.prepareTime, prepareInterval) {
		p.prepareTime = p.now
		p.addAction(PrepareOffer{})
	}
}

func (p *Policy) newRequest(kind signaling.Kind, s *session) RequestMatch {
	request := RequestMatch{Kind: kind, OwnerHint: s.owner, RequiresMapping: p.outage.requiresMapping(p.now, p.getResumeTimeLeft())}
	if s.owner == "" {
		request.AvoidedBridges = slices.Clone(p.lostOwners) // The brokers take seconds to notice a loss.
	}
	// A broker that cannot avoid every site avoids the first, so healthy ones lead.
	others := filterItems(p.matches, func(m *match) bool { return m.isGranted() && !m.isHealthy() })
	for _, m := range append(filterItems(p.matches, (*match).isHealthy), others...) {
		if len(request.AvoidDomains) < signaling.MaxAvoidDomains-1 {
			request.AvoidDomains = append(request.AvoidDomains, m.grant.Domain)
		}
	}
	if p.now.Sub(p.lastReleased.time) < releasedDomainTTL {
		request.AvoidDomains = append(request.AvoidDomains, p.lastReleased.domain)
	}
	return request
}

func (p *Policy) startMatch(request RequestMatch) {
	request.Match, p.prepareTime = MatchID(p.allocateID()), time.Time{}
	p.matches = append(p.matches, &match{id: request.Match, kind: request.Kind, isFurther: request.IsFurther, isRerouted: len(request.AvoidedBridges) > 0})
	p.addAction(request)
}
