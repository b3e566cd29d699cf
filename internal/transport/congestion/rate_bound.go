package congestion

import (
	"math"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// journal/lossy-and-shared-links.md has the measurements.
const (
	// A sample lasts a round trip and has minLossSampleBytes, or minCleanSampleBytes if none were
	// lost, or has lost maxSampleLostBytes.
	minLossSampleBytes, minCleanSampleBytes, maxSampleLostBytes = 16 * PacketSize, 6 * PacketSize, 4 * PacketSize
	// Two samples in a row that each lose heavyLossShare beyond the random loss bound the rate to
	// boundDecrease times what was delivered. One outage does not.
	heavyLossShare = 0.1
	boundDecrease  = 0.9
	// minBoundRate is in bytes per second.
	minBoundRate = 4 * PacketSize
	// The bound's growth per sample starts at minBoundGrowth, and is multiplied by boundAcceleration.
	minBoundGrowth    = 0.01
	boundAcceleration = 1.1
	// A bound far below an earlier rate, or one that did not end the loss, may come from
	// a passing fault, and is tested again at once.
	deepCutFactor, deepCutGrowth = 4, 0.5
	// The trial after a cut ends once it has trialBytes, or has lost trialLostBytes.
	trialBytes, trialLostBytes = 48 * PacketSize, 5 * PacketSize
	// randomLossSpan is the bytes over which later samples refine the random loss.
	randomLossSpan = 128 * PacketSize
	// A trial with less loss than minRandomLossShare may have met a policer's empty bucket.
	minRandomLossShare = 0.08
	// A policer that many users share looks like random loss to each. maxRandomLossShare bounds what they all lose there.
	maxRandomLossShare = 0.25
)

// lossSample counts the bytes of packets that have been acknowledged or lost.
type lossSample struct{ ackedBytes, lostBytes int }

func (s lossSample) getSize() int { return s.ackedBytes + s.lostBytes }

func (s lossSample) getLossShare() float64 { return float64(s.lostBytes) / float64(s.getSize()) }

// getDeviation returns the standard deviation of getLossShare under random loss of randomShare.
func (s lossSample) getDeviation(randomShare float64) float64 {
	return math.Sqrt(randomShare * (1 - randomShare) * PacketSize / float64(s.getSize()))
}

// isHeavy reports whether s has lost heavyLossShare of what random loss of randomShare would have left.
func (s lossSample) isHeavy(randomShare float64) bool {
	limit := randomShare + s.getDeviation(randomShare) + heavyLossShare*(1-randomShare)
	return float64(s.lostBytes-PacketSize) > limit*float64(s.getSize())
}

func (s lossSample) isComplete() bool {
	return s.getSize() >= minLossSampleBytes || (s.lostBytes == 0 && s.ackedBytes >= minCleanSampleBytes) || s.lostBytes >= maxSampleLostBytes
}

// rateBound is the limit that loss sets where no delay shows: at a policer, or at a queue too
// short to measure. Each cut is also a trial at a rate that the link has just delivered. What is lost
// even then is random loss, which no lower rate would prevent.
type rateBound struct {
	rate, growth float64
	// cutRate is the rate after the last cut.
	cutRate float64
	// cleanRate is the decaying maximum of the rates that were delivered without heavy loss.
	cleanRate   float64
	randomShare float64
	// Packets that were sent up to ignoredUntil count in no sample.
	sampleAt, ignoredUntil monotime.Time
	sample                 lossSample
	hadHeavyLoss           bool
	// cause is the sample that led to the running trial, and is empty without one.
	cause, trial lossSample
	trialAt      monotime.Time
	// isUplinkShared is set while the loss may be the overflow of a volunteer's queue, which is never random.
	isUplinkShared bool
}

func (b *rateBound) isLimiting(peakRate float64) bool { return b.rate < 2*peakRate }

// lift doubles the bound with each sample until heavy loss returns.
func (b *rateBound) lift(now monotime.Time, peakRate float64) {
	*b = rateBound{rate: b.rate, growth: 1, cleanRate: b.cleanRate, randomShare: b.randomShare, hadHeavyLoss: b.isLimiting(peakRate), ignoredUntil: now}
}

func (b *rateBound) recordLoss(size int, sentAt monotime.Time) {
	if sentAt > b.ignoredUntil {
		b.sample.lostBytes += size
	}
}

func (b *rateBound) recordDelivery(now monotime.Time, delivery *Delivery) {
	if b.isUplinkShared {
		b.randomShare = 0
	}
	if delivery.SentAt > b.ignoredUntil {
		b.sample.ackedBytes += delivery.Size
		if delivery.SentAt <= b.sampleAt || !b.sample.isComplete() {
			return
		}
		if b.cause.lostBytes > 0 {
			b.applyTrialSample(delivery.SentAt)
		} else {
			b.applySample(now, delivery.State.isBacklogged)
		}
	}
	b.sampleAt, b.sample = now, lossSample{}
}

func (b *rateBound) applySample(now monotime.Time, isBacklogged bool) {
	isHeavy := isBacklogged && b.sample.isHeavy(b.randomShare)
	rate := float64(b.sample.ackedBytes) / now.Sub(b.sampleAt).Seconds()
	switch {
	case isHeavy && b.hadHeavyLoss:
		// A policer passes the rate that it passed before, and hardly any passes less than minBoundRate.
		wasCutFutile := b.rate <= b.cutRate/boundDecrease || rate < minBoundRate
		b.rate = max(boundDecrease*rate, minBoundRate)
		b.cutRate, b.growth, b.ignoredUntil = b.rate, minBoundGrowth, now
		b.cause, b.trial, b.trialAt = b.sample, lossSample{}, now
		if wasCutFutile || b.rate < b.cleanRate/deepCutFactor {
			b.growth = deepCutGrowth
		}
	case !isHeavy:
		b.cleanRate = max(rate, b.cleanRate)
		b.grow()
		// The limit keeps the estimate from following the loss at a policer upwards.
		share := min(b.sample.getLossShare(), b.randomShare+b.sample.getDeviation(b.randomShare), maxRandomLossShare)
		b.randomShare += (share - b.randomShare) * float64(b.sample.getSize()) / float64(b.sample.getSize()+randomLossSpan)
	}
	b.hadHeavyLoss, b.cleanRate = isHeavy, boundDecrease*b.cleanRate
}

func (b *rateBound) applyTrialSample(sentAt monotime.Time) {
	b.trial = lossSample{b.trial.ackedBytes + b.sample.ackedBytes, b.trial.lostBytes + b.sample.lostBytes}
	b.grow()
	if b.trial.getSize() < trialBytes && b.trial.lostBytes < trialLostBytes {
		return
	}
	share := min(b.trial.getLossShare(), b.cause.getLossShare())
	// Messages and datagrams do not wait for the pacer.
	wasExceeded := float64(b.trial.getSize()) > b.rate*sentAt.Sub(b.trialAt).Seconds()/boundDecrease+minWindow
	if share < minRandomLossShare || b.isUplinkShared || wasExceeded {
		share = 0
	}
	if !b.cause.isHeavy(share) {
		b.growth = max(b.growth, deepCutGrowth)
	}
	b.randomShare = min(share, maxRandomLossShare)
	b.rate, b.cause, b.hadHeavyLoss = b.rate/(1-b.randomShare), lossSample{}, false
}

func (b *rateBound) grow() {
	b.rate, b.growth = b.rate*(1+b.growth), min(boundAcceleration*b.growth, 1)
}
