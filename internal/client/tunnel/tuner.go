package tunnel

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// bulkStartDelay keeps the short bursts of a web page from taking matches that
	// would connect only after the burst. It doubles, up to maxBulkStartDelay, after
	// each transfer that ends before its first measurement.
	bulkStartDelay, maxBulkStartDelay = 700 * time.Millisecond, 6 * time.Second
	// bulkReleaseDelay bridges the pause between two transfers.
	bulkReleaseDelay = 4 * time.Second

	// firstReleaseDelay spares short transfers the trial with one match fewer,
	// which costs about one second of the transfer if it is rejected.
	firstReleaseDelay = 30 * time.Second

	// A rate is measured after warmupDuration, in which a new path leaves slow
	// start, over measureDuration. Both grow with the round trip.
	warmupDuration, warmupRoundTrips   = time.Second, 6
	measureDuration, measureRoundTrips = 2 * time.Second, 12

	// lossLimitedWindow is the rate times round trip below which loss may be a
	// path's limit. SCTP's window is about 15 KB at 1% loss and 45 KB at 0.1%.
	lossLimitedWindow = 40 << 10
	// sufficientPathRate, in bytes per second, exempts fast paths with short round
	// trips, whose windows are small without any loss.
	sufficientPathRate = 1 << 20
	// minLossGapShare separates a download that is limited by loss, which pauses
	// in every round trip, from one through a slow relay, which arrives evenly.
	minLossGapShare = 0.33
	// Pacing can hide those pauses. A download below maxUnderusedShare of its links'
	// capacity, with less than maxUnderusedQueueDelay in any queue, is limited by loss too.
	maxUnderusedShare      = 0.7
	maxUnderusedQueueDelay = 25 * time.Millisecond
	// A new transfer that stays below clearLossShare of the capacity for
	// clearLossDuration, longer than a slow start, takes every carrier at once.
	clearLossShare, clearLossDuration = 0.35, 1500 * time.Millisecond
	// minGapRoundTrip is three frame times. Shorter pauses cannot be seen.
	minGapRoundTrip = 120 * time.Millisecond
	// A transfer that stays below minExpansionRate (bytes per second) for
	// slowStartTimeout takes no more matches: on a 200 kbit/s link they cost 40% of it.
	minExpansionRate = 28 << 10
	slowStartTimeout = 8 * time.Second
	// narrowLinkRate, in bytes per second, is a rate at which surplus paths cost
	// over a tenth of the transfer in handshakes and losses.
	narrowLinkRate = 100 << 10
	// slowRelayRate, in bytes per second, justifies trying another relay when only
	// one match is allowed.
	slowRelayRate = 32 << 10
	// slowMatchShare is the fraction of the best match's rate below which a relay
	// is worth replacing.
	slowMatchShare = 0.25
	// maxFailedReplacements may draw other slow relays before the trial is postponed.
	maxFailedReplacements = 3

	// A trial is kept if it multiplies the rate by at least this much. Twice the
	// carriers should double it, and one match of four is worth a quarter.
	minCarrierGain, minMatchGain, minReleaseGain = 1.15, 1.1, 0.92
	// minStartGain is higher because its baseline includes slow start.
	minStartGain = 1.3

	// A rejected trial is repeated after minTrialInterval, which doubles up to
	// maxTrialInterval, because each one costs handshakes and discloses a relay.
	minTrialInterval, maxTrialInterval = 20 * time.Second, 4 * time.Minute
	// minCarrierTrialInterval is shorter: rates under loss are noisy enough to
	// reject one trial in five by mistake, and a carrier takes no slot.
	minCarrierTrialInterval = 4 * time.Second
)

// allocation is a number of matches and of carriers in each.
type allocation struct{ matches, carriers int }

type trialKind int

const (
	trialNone trialKind = iota
	// trialStart takes every match at the start of a transfer, without waiting for a baseline.
	trialStart
	trialMoreCarriers
	trialMoreMatches
	trialFewerMatches
	// trialReplacement releases slow matches, so that others are taken.
	trialReplacement
	trialKindCount
)

// observation is what the tuner knows of a session at one instant.
type observation struct {
	now          time.Time
	isBulk       bool
	bulkDuration time.Duration
	// minMatches is the count outside bulk transfer, and maxMatches its limit.
	minMatches, maxMatches int
	// canOverlap permits one match above maxMatches while a relay is replaced.
	canOverlap            bool
	matchCount, pathCount int
	// pathGeneration changes whenever a path starts or stops carrying data.
	pathGeneration int
	isConnecting   bool
	// frameBytes counts both directions. Payload arrives in bursts after each gap,
	// which made measured rates vary by a third.
	frameBytes uint64
	roundTrip  time.Duration
	// recentRate is in bytes per second, over about one second.
	recentRate float64
	// isEven is true for a download whose paths rarely pause.
	isEven bool
	// receiveRate and capacity, the sum over the matches, are in bytes per second
	// towards the client. queueDelay is the longest of any carrier.
	receiveRate, capacity float64
	queueDelay            time.Duration
	// slowMatchCount is the number of matches below slowMatchShare.
	slowMatchCount int
}

// isUnderused reports whether a download gets less than share of its links' capacity
// although they have no queue.
func (o observation) isUnderused(share float64) bool {
	return o.receiveRate < share*o.capacity && o.queueDelay < maxUnderusedQueueDelay
}

// hasSmallWindows reports whether loss can explain a session's rate in bytes per second.
func (o observation) hasSmallWindows(rate float64) bool {
	pathRate := rate / float64(o.pathCount)
	return pathRate*o.roundTrip.Seconds() < lossLimitedWindow && pathRate < sufficientPathRate
}

func (o observation) isClearlyLossLimited() bool {
	return o.isBulk && !o.isConnecting && o.recentRate >= narrowLinkRate && o.isUnderused(clearLossShare) && o.hasSmallWindows(o.recentRate)
}

// tuner finds the smallest allocation that gives a bulk transfer its full rate.
// Neither end can see whether loss, a relay or the client's own link is the limit,
// so it changes one number at a time and compares the session's rate before and
// after. It has no goroutines and no clock. The zero value is ready.
type tuner struct {
	hasBacklog   bool
	isActive     bool
	lastBulkTime time.Time
	startDelay   time.Duration
	target       allocation

	// releaseCount is the number of slowest matches to release. The caller clears it.
	releaseCount int
	// failedReplacementCount counts replacements in a row that gained nothing.
	failedReplacementCount int

	// lossStartTime is when the first trial was last not clearly limited by loss.
	lossStartTime time.Time

	trial trialKind
	// previous and baseline are the allocation and the rate before the trial.
	previous  allocation
	baseline  float64
	nextTrial [trialKindCount]time.Time
	interval  [trialKindCount]time.Duration

	// A measurement lasts while pathGeneration is unchanged.
	pathGeneration          int
	warmupStart, startTime  time.Time
	startBytes              uint64
	isWarming, hasStartTime bool
}

// update returns the allocation that the session should have.
func (t *tuner) update(o observation) allocation {
	if o.isBulk {
		t.lastBulkTime = o.now
	}
	switch {
	case !t.isActive:
		t.considerStart(o)
	case t.isActive && o.now.Sub(t.lastBulkTime) > bulkReleaseDelay:
		t.isActive = false
		if t.trial == trialStart {
			t.startDelay = min(2*max(t.startDelay, bulkStartDelay), maxBulkStartDelay)
		} else {
			t.startDelay = 0
		}
	case t.isActive:
		if t.trial == trialStart && o.matchCount <= o.minMatches {
			// The time in which the new matches connect supplies the baseline.
			t.baseline = o.recentRate
		}
		if t.trial != trialStart || !o.isClearlyLossLimited() {
			t.lossStartTime = o.now
		}
		if rate, isComplete := t.measureRate(o); isComplete {
			t.finishTrial(o, rate)
		} else if o.now.Sub(t.lossStartTime) >= clearLossDuration && !o.now.Before(t.nextTrial[trialMoreCarriers]) {
			// Under loss paths turn suspect often, and each time the measurement restarts.
			t.trial, t.isWarming, t.previous, t.baseline = trialMoreCarriers, false, t.target, o.recentRate
			t.target.carriers = carrier.MaxCarriersPerMatch
		}
	}
	if !t.isActive {
		return allocation{o.minMatches, 1}
	}
	limit := o.maxMatches
	if t.trial == trialMoreMatches && o.canOverlap {
		limit = max(limit, 2)
	}
	return allocation{min(max(t.target.matches, o.minMatches), limit), t.target.carriers}
}

// considerStart activates the tuner once a backlog has lasted long enough.
func (t *tuner) considerStart(o observation) {
	if !o.isBulk || !t.hasBacklog {
		t.hasBacklog, t.startTime, t.startBytes = o.isBulk, o.now, o.frameBytes
		return
	}
	isSlow := float64(o.frameBytes-t.startBytes) < minExpansionRate*o.now.Sub(t.startTime).Seconds()
	if o.bulkDuration < max(t.startDelay, bulkStartDelay) || (isSlow && o.bulkDuration < slowStartTimeout) {
		return
	}
	t.isActive, t.hasBacklog, t.trial, t.isWarming = true, false, trialStart, false
	t.previous, t.target, t.baseline = allocation{o.minMatches, 1}, allocation{o.maxMatches, 1}, 0
	t.nextTrial[trialFewerMatches], t.lossStartTime = o.now.Add(firstReleaseDelay), o.now
	if isSlow && o.maxMatches > 1 {
		t.trial = trialNone
		t.settleOnNarrowLink(o.now)
	}
}

// settleOnNarrowLink returns to the allocation before the transfer. Rates on such
// a link are too noisy for frequent trials, and each takes seconds of its capacity.
func (t *tuner) settleOnNarrowLink(now time.Time) {
	t.target = t.previous
	for _, kind := range []trialKind{trialMoreMatches, trialMoreCarriers, trialReplacement} {
		t.interval[kind] = maxTrialInterval
		t.postponeTrial(now, kind)
	}
}

// measureRate returns bytes per second once a set of paths has been stable for long enough.
func (t *tuner) measureRate(o observation) (rate float64, isComplete bool) {
	if !o.isBulk || o.pathGeneration != t.pathGeneration || o.pathCount == 0 {
		t.isWarming, t.pathGeneration = false, o.pathGeneration
		return 0, false
	}
	switch {
	case !t.isWarming:
		t.isWarming, t.hasStartTime, t.warmupStart = !o.isConnecting, false, o.now
	case !t.hasStartTime:
		t.hasStartTime = o.now.Sub(t.warmupStart) >= max(warmupDuration, warmupRoundTrips*o.roundTrip)
		t.startTime, t.startBytes = o.now, o.frameBytes
	case o.now.Sub(t.startTime) >= max(measureDuration, measureRoundTrips*o.roundTrip):
		t.isWarming = false
		return float64(o.frameBytes-t.startBytes) / o.now.Sub(t.startTime).Seconds(), true
	}
	return 0, false
}

// finishTrial keeps or reverts the running trial, and starts the next that is due.
func (t *tuner) finishTrial(o observation, rate float64) {
	kind := t.trial
	t.trial = trialNone
	minGain := [trialKindCount]float64{
		trialStart: minStartGain, trialMoreCarriers: minCarrierGain, trialMoreMatches: minMatchGain,
		trialFewerMatches: minReleaseGain, trialReplacement: minMatchGain,
	}
	switch {
	case kind == trialNone || (kind == trialStart && o.matchCount <= o.minMatches):
	case kind == trialStart && rate < t.baseline*minGain[kind] && o.slowMatchCount < o.matchCount-o.minMatches:
		// A new match carries traffic and the sum did not rise, so the client's own link
		// may be the limit, and its uneven shares only look like slow relays. Under loss
		// the baseline can also be too high, so except on a narrow link another trial decides.
		t.nextTrial[trialFewerMatches] = o.now
		t.postponeTrial(o.now, trialReplacement)
		if rate < narrowLinkRate {
			t.settleOnNarrowLink(o.now)
			return
		}
	case kind == trialStart:
	case kind == trialReplacement && rate < t.baseline*minGain[kind] && t.failedReplacementCount+1 < maxFailedReplacements:
		t.failedReplacementCount++
	case rate < t.baseline*minGain[kind]:
		t.target = t.previous
		t.postponeTrial(o.now, kind)
		return
	case kind == trialFewerMatches:
		t.postponeTrial(o.now, trialMoreMatches)
		if o.matchCount <= o.minMatches {
			// Fewer flows cost nothing, so loss is not the limit and more cannot help.
			t.nextTrial[trialMoreCarriers] = o.now.Add(minTrialInterval)
		}
	case kind == trialMoreMatches && t.target.matches > o.maxMatches:
		// Releasing the slower of the two completes the replacement.
		t.target.matches = o.maxMatches
		t.postponeTrial(o.now, kind)
		return
	default:
		t.interval[kind], t.failedReplacementCount = 0, 0
		t.nextTrial[trialFewerMatches] = o.now.Add(firstReleaseDelay)
	}
	t.startTrial(o, rate)
}

func (t *tuner) postponeTrial(now time.Time, kind trialKind) {
	least := minTrialInterval
	if kind == trialMoreCarriers && t.baseline >= narrowLinkRate {
		least = minCarrierTrialInterval
	}
	t.interval[kind] = min(max(2*t.interval[kind], least), maxTrialInterval)
	t.nextTrial[kind] = now.Add(t.interval[kind])
}

func (t *tuner) startTrial(o observation, rate float64) {
	isDue := func(kind trialKind) bool { return !o.now.Before(t.nextTrial[kind]) }
	mayBeLossLimited := o.hasSmallWindows(rate) && (!o.isEven || o.roundTrip < minGapRoundTrip || o.isUnderused(maxUnderusedShare))
	hasRoom := t.target.matches < o.maxMatches || (o.canOverlap && o.maxMatches == 1 && rate < slowRelayRate)
	t.previous, t.baseline = t.target, rate
	switch {
	case o.slowMatchCount > 0 && isDue(trialReplacement):
		// Unless only one is slow, one stays as the spare.
		t.trial, t.releaseCount = trialReplacement, max(min(o.slowMatchCount, o.matchCount-2), 1)
	case mayBeLossLimited && t.target.carriers < carrier.MaxCarriersPerMatch && isDue(trialMoreCarriers):
		t.trial, t.target.carriers = trialMoreCarriers, 2*t.target.carriers
	case hasRoom && o.matchCount >= t.target.matches && isDue(trialMoreMatches):
		t.trial, t.target.matches = trialMoreMatches, o.matchCount+1
	case o.matchCount > o.minMatches && isDue(trialFewerMatches):
		t.trial, t.target.matches = trialFewerMatches, o.matchCount-1
	}
}
