package policy

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/signaling"
)

// A trial gives a transfer more matches and measures them beside the old ones. Afterwards the
// fastest stay: more than before only if the relays were the limit.

const (
	// A trial costs handshakes and discloses relays. It needs a backlog of minTrialDelay, which
	// exceeds the bursts of a web page, and a cause that has lasted half as long. The delay
	// grows after each failed trial, until there has been none for maxTrialDelay.
	minTrialDelay, maxTrialDelay = 700 * time.Millisecond, 4 * time.Minute
	// A new match has reached its rate after rampUpDuration.
	rampUpDuration = 1500 * time.Millisecond
	// trialTimeout ends a trial whose matches do not all connect.
	trialTimeout = 7 * time.Second
	// minTrialGain is above the noise of a rate, and below what a fourth match adds.
	minTrialGain = 1.15
	// A match may be throttled below throttledShare of its part of the client's best rate.
	throttledShare = 0.25
	// minSpareShare of a transfer's rate should survive the loss of its fastest match.
	minSpareShare = 0.375
	// A relay that does not limit its path is taken to have headroomFactor times that path's rate.
	headroomFactor = 2
	// After a loss, the client adds relays while the widest has less than minRecoveredShare of the earlier rate.
	// A narrower one would fall below a quarter as soon as another user shares it.
	minRecoveredShare = 0.6
	// Relays that have filled the link deliver minFullLinkShare of the earlier rate at the end of their ramp-up.
	minFullLinkShare = 0.7
	// Many relays are slower than a quarter of minFastRate, in bytes per second.
	minFastRate = 250_000
	// Further matches stay for transferEndDelay after the relays were last the limit, which spans the
	// pause between two transfers. Within a transfer it doubles whenever more matches were needed.
	transferEndDelay = 2500 * time.Millisecond
)

// trialKind is the cause of a trial.
type trialKind int

const (
	trialNone trialKind = iota
	// trialRelayLimit: every relay limits its path.
	trialRelayLimit
	// trialSlowMatch: a match is far slower than its part of the client's best rate.
	trialSlowMatch
	// trialLostRelay: a fast transfer has lost its last relay.
	trialLostRelay
	trialKindCount
)

// trialResult is what one measurement of a trial shows.
type trialResult int

const (
	resultNoGain trialResult = iota
	// resultPending needs another measurement.
	resultPending
	// After resultReplaced the client keeps as many matches as before, and after resultGrown all of them.
	resultReplaced
	resultGrown
)

// transfer is a period in which a session has more to send than its paths take.
type transfer struct {
	// relayLimitTime is when the relays were last the limit. targetCount matches have worked since changeTime.
	relayLimitTime, changeTime time.Time
	targetCount, growthCount   int
	// rate is the session's, when a match last worked.
	rate float64

	// previousCount and baseline are the matches and the rate before the trial, which began at trialTime.
	trial         trialKind
	trialTime     time.Time
	previousCount int
	baseline      float64
	// trialShare is the share of the rate that the trial's matches had at its last measurement.
	trialShare float64
}

// trialCause is a condition that starts a trial once it has lasted. It is timed by the backlog's
// duration, so the end of a transfer never looks like a fall in its rate.
type trialCause struct {
	startBacklog time.Duration
	// doublingCount is the exponent of the delay.
	doublingCount int
	trialTime     time.Time
}

// observe reports whether a trial is due.
func (c *trialCause) observe(now time.Time, backlog time.Duration, isPresent bool) bool {
	if !isPresent || backlog < c.startBacklog {
		c.startBacklog = backlog
	}
	delay := minTrialDelay
	if now.Sub(c.trialTime) < maxTrialDelay {
		delay = getBackoffDelay(minTrialDelay, 2*maxTrialDelay, c.doublingCount, 0)
	}
	return backlog >= delay && backlog-c.startBacklog >= delay/2
}

// updateTransfer returns how many matches the client should have, which is at least minCount.
func (p *Policy) updateTransfer(minCount int) int {
	t, working := &p.transfer, sortByRate(p.listHealthy())
	observed := p.getBusiestSession().observed
	if observed.BacklogDuration > 0 {
		p.scheduleAfter(busyInterval)
	} else if p.hasElapsed(t.relayLimitTime, transferEndDelay) {
		*t = transfer{}
	}
	if len(working) != t.targetCount {
		t.changeTime = p.now
	}
	t.rate = observed.Rate
	t.targetCount, p.bestRate = max(t.targetCount, minCount), max(p.bestRate, observed.Rate)
	hasRates := p.now.Sub(getLaterTime(t.changeTime, p.healthChangeTime)) >= p.scaleTimeout(rampUpDuration, 8)
	// A path without its spare cannot tell its relay from the client's link. A fast link hardly notices a needless trial.
	areRelaysLimit := p.causes[trialRelayLimit].observe(p.now, observed.BacklogDuration, observed.NeedsCapacity && (len(working) >= minCount || observed.isFastTransfer()))
	slowCount := len(filterItems(working, p.isSlow))
	hasSlowMatch := p.causes[trialSlowMatch].observe(p.now, observed.BacklogDuration, slowCount > 0) && hasRates
	if areRelaysLimit || t.trial != trialNone {
		t.relayLimitTime = p.now
	}
	// A transfer gets its spare before any trial.
	switch mayAdd := p.mayTryMatches() && !p.canStandbyReplaceSpare(); {
	case t.trial != trialNone:
		p.updateTrial(observed, working, hasRates)
	case mayAdd && areRelaysLimit && t.targetCount < p.config.MaxMatches:
		p.startTrial(trialRelayLimit, p.config.MaxMatches) // One after another would take longer than most transfers.
	case t.targetCount > minCount && !observed.NeedsCapacity && (hasSlowMatch || p.hasElapsed(t.relayLimitTime, getBackoffDelay(transferEndDelay, maxTrialDelay, t.growthCount, 0))):
		t.targetCount, t.relayLimitTime = t.targetCount-1, p.now
	case !mayAdd || !hasSlowMatch:
	case observed.NeedsCapacity || p.causes[trialSlowMatch].doublingCount == 0:
		p.startTrial(trialSlowMatch, t.targetCount+min(slowCount, 2))
	default:
		p.startTrial(trialSlowMatch, t.targetCount+1)
	}
	if len(working) <= t.previousCount && t.trial == trialRelayLimit {
		t.baseline = observed.Rate // A new transfer gains speed until the trial's matches work.
	}
	return t.targetCount
}

// isFastTransfer is never true of a light flow that catches up after the loss of its relay.
func (o *SessionObserved) isFastTransfer() bool {
	return o.BacklogDuration > 0 && o.Rate >= minFastRate
}

func (p *Policy) getBusiestSession() *session {
	return slices.MaxFunc(p.sessions, func(a, b *session) int { return cmp.Compare(a.observed.Rate, b.observed.Rate) })
}

func (p *Policy) mayTryMatches() bool {
	return !p.current.notice.IsScarce && !p.partition.hasResult() && p.canFurtherMatchHelp()
}

func (p *Policy) canFurtherMatchHelp() bool {
	return !p.isBridgeSlow() && p.hasElapsed(p.lateTrialTime, slowBridgeTTL)
}

func (p *Policy) isAttachingLate(m *match) bool {
	return m.state == matchOpen && p.hasElapsed(m.openTime, p.scaleTimeout(minSlowSilence, 4))
}

// sortByRate puts the fastest first. Without a transfer that is the oldest, whose relay tends to stay longest.
func sortByRate(matches []*match) []*match {
	slices.SortStableFunc(matches, func(a, b *match) int { return cmp.Compare(b.estimateCapacity(), a.estimateCapacity()) })
	return matches
}

// estimateCapacity allows for a backlog being spread evenly, so that a wide relay may have the same rate as a narrow one.
func (m *match) estimateCapacity() float64 {
	if m.isBottleneck() {
		return m.paths.sumRates()
	}
	return headroomFactor * m.paths.sumRates()
}

// isSlow reports whether a censor may have throttled m, or its relay is too narrow to be a spare.
func (p *Policy) isSlow(m *match) bool {
	rate, count := m.paths.sumRates(), float64(p.transfer.targetCount)
	return rate*count < throttledShare*p.bestRate || (count > 1 && m.isBottleneck() && rate*(count-1) < minSpareShare*p.transfer.rate)
}

func (p *Policy) startTrial(kind trialKind, count int) {
	t := &p.transfer
	t.trial, t.trialTime, p.causes[kind].trialTime = kind, p.now, p.now
	t.previousCount, t.targetCount, t.baseline, t.trialShare = t.targetCount, count, t.rate, 0
}

// updateTrial ends the trial once its result is known, or cannot be measured any more.
func (p *Policy) updateTrial(observed SessionObserved, working []*match, hasRates bool) {
	t, cause := &p.transfer, &p.causes[p.transfer.trial]
	// Two fresh relays that both wait for the bridge share a limit, which further ones cannot lift.
	if len(filterItems(p.matches, p.isAttachingLate)) >= 2 {
		p.lateTrialTime = p.now
	}
	result := resultNoGain
	switch hasTimedOut := p.hasElapsed(t.trialTime, p.scaleTimeout(trialTimeout, 24)); {
	case observed.BacklogDuration == 0 && p.hasElapsed(p.healthChangeTime, rampUpDuration): // A stall hides the backlog.
	case hasTimedOut:
		if result = p.measureTrial(observed, working); result == resultPending {
			result = resultNoGain
		}
	case hasRates:
		result = p.measureTrial(observed, working)
	default:
		return
	}
	switch result {
	case resultPending:
		t.changeTime = p.now
		return
	case resultGrown:
		cause.doublingCount, t.growthCount, t.previousCount = 0, t.growthCount+1, t.targetCount
	case resultReplaced:
		cause.doublingCount = 0
	case resultNoGain:
		cause.doublingCount, cause.startBacklog = cause.doublingCount+1, observed.BacklogDuration
		if !observed.NeedsCapacity { // Another slow relay is only bad luck. Otherwise the limit is the client's link, or a censor's on UDP.
			p.udpThrottle.collapseRate = throttledShare * p.bestRate
			cause.doublingCount, p.bestRate = cause.doublingCount+1, p.bestRate/2
		}
	}
	t.trial, t.targetCount = trialNone, t.previousCount
}

// measureTrial may add a match to the trial.
func (p *Policy) measureTrial(observed SessionObserved, working []*match) trialResult {
	t := &p.transfer
	added := filterItems(working, func(m *match) bool { return m.openTime.After(t.trialTime) })
	previousShare := t.trialShare
	t.trialShare = sumMatchRates(added) / max(sumMatchRates(working), 1)
	switch t.trial {
	case trialRelayLimit:
		if observed.Rate >= minTrialGain*t.baseline || (observed.NeedsCapacity && len(working) == t.targetCount) {
			return resultGrown
		}
	case trialLostRelay:
		// working has the widest first, and only that one stays.
		if len(working) > 0 && (working[0].estimateCapacity() < minRecoveredShare*t.baseline || isEachRelayNarrow(working, t.baseline)) && t.targetCount < maxPendingMatches {
			t.targetCount, t.trialTime = t.targetCount+1, p.now
			return resultPending
		}
		return resultReplaced
	default:
		switch {
		case !slices.ContainsFunc(working, p.isSlow): // The end of a fade raises the rate too, but leaves no match slow.
		case len(filterItems(added, p.isSlow)) < len(added):
			return resultReplaced
		case t.trialShare > minTrialGain*previousShare:
			return resultPending // Loss on a throttled match bounds the whole session, so the added ones can need several ramp-ups.
		}
	}
	return resultNoGain
}

// isEachRelayNarrow reports whether matches deliver too little of baseline for the client's link to be their limit, and
// the fastest less than minRecoveredShare. On a link with jitter the sender often cannot tell that a relay is the limit.
func isEachRelayNarrow(matches []*match, baseline float64) bool {
	return sumMatchRates(matches) < minFullLinkShare*baseline && matches[0].paths.sumRates() < minRecoveredShare*baseline
}

func sumMatchRates(matches []*match) (rate float64) {
	for _, m := range matches {
		rate += m.paths.sumRates()
	}
	return rate
}

// requestSecondReplacement gives a fast transfer that has lost its last relay two new ones, of which a trial keeps the
// faster. The first may be narrow, which a trial would show only after its ramp-up and another rendezvous.
func (p *Policy) requestSecondReplacement() {
	t := &p.transfer
	if t.rate < minFastRate || p.config.IsMetered || !p.mayTryMatches() || p.hasElapsed(p.healthChangeTime, trialTimeout/2) || len(p.listPending()) != 1 {
		return
	}
	if t.relayLimitTime = p.now; t.targetCount < 2 {
		p.startTrial(trialLostRelay, 2)
	}
	p.startMatch(p.getWaitingSession(), rendezvous.Request{CarrierKind: p.getPreferredKind(), Kind: signaling.KindSpare})
}
