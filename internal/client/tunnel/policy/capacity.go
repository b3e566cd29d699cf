package policy

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// A transfer gets more matches, or fresh ones, on trial: they stay only if its rate
// rises. One trial covers relays that are the limit, slow relays and a censor that
// throttles old flows, which the client cannot tell from its own link in advance.

const (
	// minStartDelay keeps the bursts of a web page from taking matches that would
	// connect only afterwards. It doubles, up to maxStartDelay, after each transfer that
	// ends during its first trial.
	minStartDelay, maxStartDelay = 700 * time.Millisecond, 6 * time.Second
	// transferEndDelay spans the pause between two transfers.
	transferEndDelay = 2500 * time.Millisecond
	// A rate is measured over windowRoundTrips of backlog, and at least minWindow.
	minWindow, windowRoundTrips = 1500 * time.Millisecond, 8
	// connectTimeout ends the wait for a trial's matches.
	connectTimeout = 6 * time.Second
	// minTrialGain is above the noise of a window, and below what a fourth match adds.
	minTrialGain = 1.15
	// A match is slow below slowShare of the fastest one's rate. A transfer may be
	// throttled below slowShare of the client's best rate, or below throttledRate
	// (bytes per second).
	slowShare, throttledRate = 0.25, 32 << 10
	// A failed trial costs handshakes and discloses relays, so the next one waits from
	// minTrialDelay to maxTrialDelay. Drawing another slow relay is only bad luck, and
	// waits from minReplacementDelay.
	minReplacementDelay, minTrialDelay, maxTrialDelay = 2 * time.Second, 30 * time.Second, 4 * time.Minute
	// Further matches stay for minHoldDuration before one is released on trial, which
	// costs about half a second of the transfer if it fails. It succeeds if the rate
	// stays above minReleaseGain of what it was.
	minHoldDuration, minReleaseGain = 25 * time.Second, 0.9
)

type capacityState int

const (
	capacityInactive capacityState = iota
	// capacitySteady has a transfer and no trial.
	capacitySteady
	// capacityChanging waits for a trial's matches, and capacityMeasuring for its result.
	capacityChanging
	capacityMeasuring
)

type trialKind int

const (
	// trialGrowth takes every match allowed, since one after another would take longer
	// than most transfers.
	trialGrowth trialKind = iota
	// trialReplacement takes matches beside slow ones.
	trialReplacement
	// trialFreshFlow takes one match when the rate has collapsed or is very low.
	trialFreshFlow
	// trialRelease gives up the slowest match.
	trialRelease
)

type capacity struct {
	state capacityState
	// changeTime is when targetCount last changed.
	changeTime, backlogTime time.Time
	targetCount             int
	// shortTransferCount counts transfers in a row that ended during their first trial.
	shortTransferCount int
	hasFinishedTrial   bool

	// A window starts at windowTime, when the backlog had lasted windowBacklog.
	windowTime    time.Time
	windowBacklog time.Duration
	// rate is that of the last window, and bestRate the highest since a fresh flow did not help.
	rate, bestRate float64

	// previousCount and baseline are the matches and the rate before the trial, whose
	// own matches have IDs above lastOldID.
	previousCount int
	baseline      float64
	lastOldID     MatchID
	trial         trialKind
	// Trials that add matches wait for nextTrialTime, and releases for nextReleaseTime.
	failureCount, releaseFailureCount int
	nextTrialTime, nextReleaseTime    time.Time

	// See reviewStandby.
	standbyCount, standbyFailureCount int
	nextStandbyTime                   time.Time
}

// updateCapacity returns how many matches the client should have.
func (p *Policy) updateCapacity(minCount int) int {
	c, observed := &p.capacity, p.getBusiestSession().observed
	if observed.BacklogDuration > 0 {
		c.backlogTime = p.now
		p.scheduleAfter(busyInterval)
	}
	switch {
	case c.state != capacityInactive && p.hasElapsed(c.backlogTime, transferEndDelay):
		p.endTransfer()
	case c.state == capacityInactive && observed.BacklogDuration > 0:
		c.state, c.targetCount, c.hasFinishedTrial = capacitySteady, minCount, false
		p.startWindow(observed)
	case c.state == capacityChanging:
		p.awaitTrialMatches(observed)
	case c.state == capacityMeasuring:
		if p.measureRates(observed) {
			p.finishTrial(minCount)
		}
	case c.state == capacitySteady:
		p.considerTrial(observed, max(minCount, c.standbyCount))
	}
	return max(c.targetCount, minCount, c.standbyCount)
}

func (p *Policy) getBusiestSession() *session {
	return slices.MaxFunc(p.sessions, func(a, b *session) int { return int(a.observed.Rate - b.observed.Rate) })
}

func (p *Policy) endTransfer() {
	c := &p.capacity
	if c.hasFinishedTrial {
		c.shortTransferCount = 0
	} else if c.state != capacitySteady {
		c.shortTransferCount++
	}
	c.state, c.targetCount, c.standbyCount, c.rate = capacityInactive, 0, 0, 0
	for _, m := range p.matches {
		m.rate = 0
	}
}

func (p *Policy) startWindow(observed SessionObserved) {
	p.capacity.windowTime, p.capacity.windowBacklog = p.now, observed.BacklogDuration
	for _, m := range p.matches {
		m.windowBytes = m.byteCount
	}
}

func (p *Policy) getWindow() time.Duration { return max(minWindow, windowRoundTrips*p.roundTrip) }

// measureRates reports whether a window has just ended. Windows follow the backlog's
// duration, so the end of a transfer never looks like a fall in its rate.
func (p *Policy) measureRates(observed SessionObserved) bool {
	c := &p.capacity
	if observed.BacklogDuration < c.windowBacklog || observed.BacklogDuration == 0 {
		p.startWindow(observed)
	}
	window := p.getWindow()
	if observed.BacklogDuration-c.windowBacklog < window || p.now.Sub(c.windowTime) < window {
		return false
	}
	c.rate = 0
	for _, m := range p.matches {
		m.rate = float64(m.byteCount-m.windowBytes) / p.now.Sub(c.windowTime).Seconds()
		c.rate += m.rate
	}
	c.bestRate = max(c.bestRate, c.rate)
	p.reviewStandby()
	p.startWindow(observed)
	return true
}

// listSlowMatches considers only matches that were open for the whole last window.
func (p *Policy) listSlowMatches() []*match {
	var fastestRate float64
	for _, m := range p.matches {
		fastestRate = max(fastestRate, m.rate)
	}
	return filterItems(p.matches, func(m *match) bool {
		return m.isHealthy() && p.now.Sub(m.openTime) > minWindow && m.rate < slowShare*fastestRate
	})
}

func (p *Policy) considerTrial(observed SessionObserved, minCount int) {
	c, hasNewRates := &p.capacity, p.measureRates(observed)
	count, slowCount := max(c.targetCount, minCount), len(p.listSlowMatches())
	startDelay := backoff.Exponential{Initial: minStartDelay, Limit: maxStartDelay}.GetDelayWithJitter(c.shortTransferCount, 0)
	mayAdd := observed.BacklogDuration >= startDelay && !p.current.notice.IsScarce && !p.isBridgeSlow()
	isDue := mayAdd && p.hasPassed(c.nextTrialTime)
	switch {
	case hasNewRates && ((mayAdd && c.rate < slowShare*c.bestRate) || (isDue && c.rate < throttledRate)):
		c.trial, c.targetCount = trialFreshFlow, count+1
	case isDue && observed.NeedsCapacity && count < p.config.MaxMatches:
		c.trial, c.targetCount = trialGrowth, p.config.MaxMatches
	case hasNewRates && isDue && observed.NeedsCapacity && slowCount > 0:
		c.trial, c.targetCount = trialReplacement, count+min(slowCount, 2)
	case hasNewRates && count > minCount && p.hasPassed(c.nextReleaseTime):
		c.trial, c.targetCount = trialRelease, count-1
	default:
		return
	}
	c.state, c.changeTime, c.previousCount, c.lastOldID = capacityChanging, p.now, count, MatchID(p.lastID)
	c.baseline = c.rate
}

func (p *Policy) awaitTrialMatches(observed SessionObserved) {
	c, healthy := &p.capacity, filterItems(p.matches, (*match).isHealthy)
	if c.trial != trialRelease && !slices.ContainsFunc(healthy, func(m *match) bool { return m.id > c.lastOldID }) {
		c.baseline = max(c.rate, observed.Rate) // A new transfer is still gaining speed.
	}
	isRetiring := slices.ContainsFunc(p.matches, func(m *match) bool { return m.state == matchRetiring })
	if (len(healthy) == c.targetCount && !isRetiring) || p.hasElapsed(c.changeTime, connectTimeout) {
		c.state = capacityMeasuring
		p.startWindow(observed)
	}
}

func (p *Policy) getTrialTime(initialDelay time.Duration, failureCount int) time.Time {
	return p.now.Add(backoff.Exponential{Initial: initialDelay, Limit: maxTrialDelay}.GetDelayWithJitter(failureCount, p.drawJitter()))
}

func (p *Policy) finishTrial(minCount int) {
	c := &p.capacity
	c.state, c.hasFinishedTrial = capacitySteady, true
	switch {
	case c.trial == trialRelease && c.rate >= minReleaseGain*c.baseline:
		c.nextTrialTime, c.releaseFailureCount = p.getTrialTime(2*minTrialDelay, c.failureCount), 0
	case c.trial == trialRelease:
		c.targetCount, c.nextReleaseTime = c.previousCount, p.getTrialTime(4*minHoldDuration, c.releaseFailureCount)
		c.releaseFailureCount++
	case c.rate < minTrialGain*c.baseline:
		delay := minTrialDelay
		switch c.trial {
		case trialReplacement:
			delay = minReplacementDelay
		case trialFreshFlow:
			c.bestRate = c.rate
		}
		c.targetCount, c.nextTrialTime = c.previousCount, p.getTrialTime(delay, c.failureCount)
		c.failureCount++
	default:
		slow := p.listSlowMatches()
		for _, m := range slow {
			m.isReplaceable = true
		}
		c.targetCount = min(max(c.targetCount-len(slow), minCount), p.config.MaxMatches)
		c.failureCount, c.nextReleaseTime = 0, p.now.Add(minHoldDuration)
	}
}
