package tunnel

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// spareReplacementDelay is how long a match may be suspect before another is
	// requested although one still works. Most gaps under loss are shorter.
	spareReplacementDelay = 1500 * time.Millisecond
	// spareIdleTimeout keeps the spare between the pages that a user loads.
	spareIdleTimeout = 30 * time.Second
	// minHedgeDelay and maxHedgeDelay bound how long a match may take to connect
	// before a second is requested. In between it is 1.5 times the last setup.
	minHedgeDelay, maxHedgeDelay = time.Second, 6 * time.Second
	// earlyHedgeFactor scales that delay once a relay has stalled, when a censor is
	// more likely than a slow link.
	earlyHedgeFactor = 0.75
	// lateHedgeFactor scales it for a spare, which no traffic waits for, and when
	// several relays get no reply from the owner, so that more would only wait too.
	lateHedgeFactor = 2
	// initialSetupDuration stands in for the last setup: seven round trips of 200 ms.
	initialSetupDuration = 1400 * time.Millisecond
	// maxPendingMatches bounds the slots that a session holds without using them.
	maxPendingMatches = 4
	// releasedDomainMemory is how long a lost or slow relay's domain is avoided: the
	// broker may not know yet that its whole site is gone.
	releasedDomainMemory = 3 * time.Second
	// matchRateInterval is the time constant of a match's smoothed rate.
	matchRateInterval = 2 * time.Second
)

// census sorts a session's matches by what they contribute.
type census struct {
	// usable is ordered from the fastest to the slowest.
	usable []*match
	// pending matches have not carried data yet.
	pending []*match
}

func (t *tunnel) takeCensus() (c census) {
	for _, m := range t.matches {
		switch {
		case m.isUsable():
			c.usable = append(c.usable, m)
		case !m.isConnected && !m.isReleased:
			c.pending = append(c.pending, m)
		}
	}
	// Without bulk traffic rates are noise, and older relays tend to stay longer.
	if t.tuner.isActive {
		slices.SortStableFunc(c.usable, func(a, b *match) int { return cmp.Compare(b.rate, a.rate) })
	}
	return c
}

// reconcileMatches requests and releases matches and carriers. It reports whether
// it waits for time to pass, rather than only for an event.
func (t *tunnel) reconcileMatches(now time.Time) (isBusy bool) {
	c := t.takeCensus()
	if t.isOwnerSuspect && t != t.manager.current {
		t.retrySuspectOwner(now, c)
		return true
	}
	if !t.hasHealthyPath {
		t.requestUrgentMatch(now, c)
		return true
	}
	target := t.tuner.update(t.observe(now, c))
	if t.tuner.releaseCount > 0 {
		c.releaseSurplus(len(c.usable) - t.tuner.releaseCount)
		t.tuner.releaseCount = 0
	}
	c.releaseSurplus(target.matches)
	t.requestSpares(now, c, target.matches)
	// The scheduler keeps one path free of bulk data for interactive streams. That
	// carrier stays with one match, because the order by rate changes constantly.
	if !slices.Contains(c.usable, t.interactiveMatch) && len(c.usable) > 0 {
		t.interactiveMatch = c.usable[0]
	}
	for _, m := range c.usable {
		carrierCount := target.carriers
		if m == t.interactiveMatch && t.tuner.isActive && now.Sub(t.lastInteractiveTime) < bulkReleaseDelay {
			carrierCount = min(carrierCount+1, carrier.MaxCarriersPerMatch)
		}
		t.reconcileCarriers(now, m, carrierCount)
		for _, link := range m.links {
			link.carrier.SetShaping(t.stats.Bulk)
		}
	}
	return t.stats.Bulk || t.tuner.isActive || len(t.matches) > len(c.usable) ||
		slices.ContainsFunc(t.stats.Paths, func(stats session.PathStats) bool { return !stats.IsHealthy() })
}

func (t *tunnel) observe(now time.Time, c census) observation {
	config := t.manager.config
	o := observation{
		now: now, isBulk: t.stats.Bulk, bulkDuration: t.stats.BulkDuration,
		minMatches: 1, maxMatches: config.MaxMatches, canOverlap: !t.isScarce,
		matchCount: len(c.usable), pathCount: len(t.carryingPaths), pathGeneration: t.pathGeneration,
		isConnecting: len(c.pending) > 0, frameBytes: t.stats.FrameBytesSent + t.stats.FrameBytesReceived,
		recentRate: t.stats.SendRate + t.stats.ReceiveRate,
	}
	if config.Metered {
		o.maxMatches = 1
	}
	if now.Sub(t.lastStreamTime) < spareIdleTimeout {
		o.minMatches = min(2, o.maxMatches)
	}
	var gapRate float64
	for _, path := range t.stats.Paths {
		gapRate += path.GapShare * path.ReceiveRate
	}
	o.isEven = t.stats.ReceiveRate > t.stats.SendRate && gapRate < minLossGapShare*t.stats.ReceiveRate
	o.receiveRate = t.stats.ReceiveRate
	for _, m := range c.usable {
		if m.rate < slowMatchShare*c.usable[0].rate && !t.isScarce {
			o.slowMatchCount++
		}
		o.isConnecting = o.isConnecting || m.pendingCarrierCount > 0
		var matchCapacity float64
		for _, link := range m.links {
			o.roundTrip = max(o.roundTrip, link.stats.MinRTT)
			capacity, queueDelay := link.carrier.GetLoad()
			matchCapacity, o.queueDelay = max(matchCapacity, capacity), max(o.queueDelay, queueDelay)
		}
		o.capacity += matchCapacity
	}
	return o
}

// releaseSurplus keeps the first count usable matches that are not suspect. A
// suspect match neither displaces a healthy one nor is given up before it is judged.
func (c *census) releaseSurplus(count int) {
	healthyCount := 0
	c.usable = slices.DeleteFunc(c.usable, func(m *match) bool {
		if m.findHealthyLink() == nil {
			return false
		}
		if healthyCount++; healthyCount > max(count, 1) {
			m.release()
		}
		return m.isReleased
	})
}

// isOverdue reports whether m has taken factor times longer to connect than is usual.
func (t *tunnel) isOverdue(now time.Time, m *match, factor float64) bool {
	hedgeDelay := min(max(t.manager.setupDuration*3/2, minHedgeDelay), maxHedgeDelay)
	return m.grant != nil && now.Sub(m.answerTime) > time.Duration(factor*float64(hedgeDelay)) &&
		t.manager.backoff.allowsHedging(m.grant.HasMapping, t.getResumeTimeLeft())
}

// requestUrgentMatch is for a session that has no healthy path.
func (t *tunnel) requestUrgentMatch(now time.Time, c census) {
	resumeTimeLeft := t.getResumeTimeLeft()
	if now.Before(t.manager.backoff.getRetryTime(resumeTimeLeft)) || now.Before(t.ownerRetryTime) ||
		len(c.pending) >= maxPendingMatches || !t.allowsUrgentRequest(now) {
		return
	}
	hedgeFactor := 1.0
	switch {
	case t.identity != nil && t.countStalledAttaches(now) > 1:
		hedgeFactor = lateHedgeFactor
	case len(c.pending) > 1 || t.failureCount > 0:
		hedgeFactor = earlyHedgeFactor
	}
	for _, m := range c.pending {
		if t.isSuccessor && t.identity == nil && t.isAttachStalled(now, m) {
			continue // The brokers may have sent its relay to the failed bridge too.
		}
		// A spare that has no answer yet may still be refused.
		if !t.isOverdue(now, m, hedgeFactor) && (m.grant != nil || m.kind != signaling.KindSpare) {
			return
		}
	}
	request := t.newRequest(signaling.KindNew)
	request.RequiresMapping = t.manager.backoff.requiresMapping(now, resumeTimeLeft)
	if t.hasConnected || t.isSuccessor {
		request.Kind = signaling.KindResume
	}
	// Only another node can say that the owner is unreachable. Every second such request
	// still names the owner, because congestion starves forwarded carriers first.
	if t.identity != nil && (t.isBridgeSilent || t.failureCount > 0 || len(c.pending) > 0) {
		if t.detourCount++; t.detourCount%2 == 1 {
			request.OwnerHint = t.chooseOtherBridge(t.identity.Owner)
		}
	} else if t.failureCount > 0 || len(c.pending) > 0 {
		request.OwnerHint = ""
	}
	t.startMatch(request)
}

// requestSpares sends one request at a time, because each must name the domains
// of the earlier answers. The connections then proceed in parallel.
func (t *tunnel) requestSpares(now time.Time, c census, targetCount int) {
	if t.isScarce || !t.hasTickets || now.Before(t.spareBackoff.retryTime) || len(c.pending) >= maxPendingMatches || !t.allowsSpareRequest(now) {
		return
	}
	count := len(c.usable)
	for _, m := range c.pending {
		if m.grant == nil {
			return
		}
		if !t.isOverdue(now, m, lateHedgeFactor) {
			count++
		}
	}
	if count < targetCount {
		t.startMatch(t.newRequest(signaling.KindSpare))
	}
}

func (t *tunnel) newRequest(kind signaling.Kind) rendezvous.Request {
	request := rendezvous.Request{Kind: kind}
	if t.identity != nil {
		request.OwnerHint = t.identity.Owner
	} else {
		request.OwnerHint = t.chooseOtherBridge(t.avoidedOwners...)
	}
	// A broker that cannot avoid every site avoids the first, so healthy ones lead.
	healthy := slices.DeleteFunc(slices.Clone(t.matches), func(m *match) bool { return m.findHealthyLink() == nil })
	others := slices.DeleteFunc(slices.Clone(t.matches), func(m *match) bool { return m.findHealthyLink() != nil })
	for _, m := range append(healthy, others...) {
		if m.grant != nil && len(request.AvoidDomains) < signaling.MaxAvoidDomains-1 {
			request.AvoidDomains = append(request.AvoidDomains, m.grant.Domain)
		}
	}
	if time.Since(t.releasedTime) < releasedDomainMemory {
		request.AvoidDomains = append(request.AvoidDomains, t.releasedDomain)
	}
	return request
}

// reconcileCarriers gives m targetCount carriers, retiring the youngest first.
func (t *tunnel) reconcileCarriers(now time.Time, m *match, targetCount int) {
	via := m.findHealthyLink()
	if via == nil {
		return
	}
	activeCount := 1
	for _, link := range m.links {
		if link != via && link.isActive() {
			if activeCount++; activeCount > targetCount {
				link.retire()
			}
		}
	}
	for !t.budget.isInForce(now) && activeCount+m.pendingCarrierCount < targetCount && len(m.links)+m.pendingCarrierCount < carrier.MaxCarriersPerMatch && now.After(m.extraRetryTime) {
		t.startExtraCarrier(m, via.carrier)
	}
}
