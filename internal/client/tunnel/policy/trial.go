package policy

import (
	"cmp"
	"slices"
	"time"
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
	// Many relays are slower than a quarter of minFastRate, in bytes per second.
	minFastRate = 250_000
	// Further matches stay for transferEndDelay after the relays were last the limit, which spans the
	// pause between two transfers. Within a transfer it doubles whenever more matches were needed.
	transferEndDelay = 2500 * time.Millisecond
)

// transfer is a period in which a session has more to send than its paths take.
type transfer struct {
	// relayLimitTime is when the relays were last the limit. targetCount matches have worked since changeTime.
	relayLimitTime, changeTime time.Time
	targetCount, growthCount   int
	// rate is the session's, when a match last worked.
	rate float64

	// cause is nil between trials. previousCount and baseline are the matches and the rate before the trial.
	cause         *trialCause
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
	// Two fresh relays that both wait for the bridge share a limit, which further ones cannot lift.
	if t.cause != nil && len(filterItems(p.matches, p.isAttachingLate)) >= 2 {
		p.lateTrialTime = p.now
	}
	// A transfer gets its spare before any trial.
	mayAdd := p.mayTryMatches() && !p.canStandbyReplaceSpare()
	// A path without its spare cannot tell its relay from the client's link.
	areRelaysLimit := p.relayLimit.observe(p.now, observed.BacklogDuration, observed.NeedsCapacity && len(working) >= minCount)
	slow := filterItems(working, func(m *match) bool { return p.isSlow(m, observed.Rate) })
	hasSlowMatch := p.slowMatch.observe(p.now, observed.BacklogDuration, len(slow) > 0) && hasRates
	holdDuration := getBackoffDelay(transferEndDelay, maxTrialDelay, t.growthCount, 0)
	if areRelaysLimit || t.cause != nil {
		t.relayLimitTime = p.now
	}
	switch {
	case t.cause != nil:
		p.updateTrial(observed, working, slow, hasRates)
	case mayAdd && areRelaysLimit && t.targetCount < p.config.MaxMatches:
		p.startTrial(&p.relayLimit, p.config.MaxMatches) // One after another would take longer than most transfers.
	case t.targetCount > minCount && !observed.NeedsCapacity && (hasSlowMatch || p.hasElapsed(t.relayLimitTime, holdDuration)):
		t.targetCount, t.relayLimitTime = t.targetCount-1, p.now
	case !mayAdd || !hasSlowMatch:
	case len(slow) > 1 && (observed.NeedsCapacity || p.slowMatch.doublingCount == 0):
		p.startTrial(&p.slowMatch, t.targetCount+2)
	default:
		p.startTrial(&p.slowMatch, t.targetCount+1)
	}
	if len(working) <= t.previousCount {
		t.baseline = observed.Rate // A new transfer gains speed until the trial's matches work.
	}
	return t.targetCount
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
	slices.SortStableFunc(matches, func(a, b *match) int { return cmp.Compare(b.paths.sumRates(), a.paths.sumRates()) })
	return matches
}

// isSlow reports whether a censor may have throttled m, or its relay is too narrow to be a spare.
func (p *Policy) isSlow(m *match, totalRate float64) bool {
	rate, count := m.paths.sumRates(), float64(p.transfer.targetCount)
	return rate*count < throttledShare*p.bestRate || (count > 1 && m.isBottleneck() && rate*(count-1) < minSpareShare*totalRate)
}

func (p *Policy) startTrial(cause *trialCause, count int) {
	t := &p.transfer
	t.cause, t.previousCount, t.targetCount, t.trialShare, cause.trialTime = cause, t.targetCount, count, 0, p.now
}

// updateTrial ends the trial once its result is known, or cannot be measured any more.
func (p *Policy) updateTrial(observed SessionObserved, working, slow []*match, hasRates bool) {
	t, cause := &p.transfer, p.transfer.cause
	mustEnd := observed.BacklogDuration == 0 || p.hasElapsed(cause.trialTime, p.scaleTimeout(trialTimeout, 24))
	if !hasRates && !mustEnd {
		return
	}
	added := filterItems(working, func(m *match) bool { return m.openTime.After(cause.trialTime) })
	trialShare := sumMatchRates(added) / max(sumMatchRates(working), 1)
	hasGrown := cause == &p.relayLimit && (observed.Rate >= minTrialGain*t.baseline || (observed.NeedsCapacity && len(working) == t.targetCount))
	// The end of a fade raises the rate too, but leaves no match slow.
	needsReplacement := cause == &p.slowMatch && len(slow) > 0
	hasReplaced := needsReplacement && slices.ContainsFunc(added, func(m *match) bool { return !slices.Contains(slow, m) })
	switch {
	case cause == &p.lostRelay:
	case observed.BacklogDuration > 0 && (hasGrown || hasReplaced):
		cause.doublingCount = 0
	case needsReplacement && !mustEnd && trialShare > minTrialGain*t.trialShare:
		// Loss on a throttled match bounds the whole session, so the added ones can need several ramp-ups.
		t.trialShare, t.changeTime = trialShare, p.now
		return
	case observed.NeedsCapacity: // Another slow relay is only bad luck.
		cause.doublingCount, cause.startBacklog = cause.doublingCount+1, observed.BacklogDuration
	default: // The client's link is the limit, and may have become slower.
		cause.doublingCount, cause.startBacklog, p.bestRate = cause.doublingCount+2, observed.BacklogDuration, p.bestRate/2
	}
	t.cause = nil
	if hasGrown {
		t.growthCount++
	} else {
		t.targetCount = t.previousCount
	}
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
	if t.rate < minFastRate || p.config.IsMetered || !p.mayTryMatches() || p.hasElapsed(p.healthChangeTime, trialTimeout/2) ||
		!slices.ContainsFunc(p.listPending(), (*match).isGranted) {
		return
	}
	if t.targetCount < 2 {
		p.startTrial(&p.lostRelay, 2)
	}
	p.requestSpares(2, 2)
}
