package congestion

import "pathfrost.org/pathfrost/internal/transport/monotime"

const (
	// A sample lasts a round trip and has minLossSampleBytes, or minCleanSampleBytes if none were
	// lost, or has lost maxSampleLostBytes.
	minLossSampleBytes, minCleanSampleBytes, maxSampleLostBytes = 16 * PacketSize, 6 * PacketSize, 4 * PacketSize
	// Two samples in a row that each lose heavyLossShare bound the rate to boundDecrease
	// times what was delivered. One outage does not.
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
)

// rateBound is the limit that loss sets where no delay shows: at a policer, or at a queue too
// short to measure.
type rateBound struct {
	rate, growth float64
	// cutRate is the rate after the last cut.
	cutRate float64
	// cleanRate is the decaying maximum of the rates that were delivered without heavy loss.
	cleanRate float64
	// Packets that were sent up to ignoredUntil count in no sample.
	sampleAt, ignoredUntil monotime.Time
	ackedBytes, lostBytes  int
	hadHeavyLoss           bool
}

func (b *rateBound) recordLoss(size int, sentAt monotime.Time) {
	if sentAt > b.ignoredUntil {
		b.lostBytes += size
	}
}

func (b *rateBound) recordDelivery(now monotime.Time, delivery *Delivery) {
	if delivery.SentAt > b.ignoredUntil {
		b.ackedBytes += delivery.Size
		isComplete := b.ackedBytes+b.lostBytes >= minLossSampleBytes || (b.lostBytes == 0 && b.ackedBytes >= minCleanSampleBytes) || b.lostBytes >= maxSampleLostBytes
		if delivery.SentAt <= b.sampleAt || !isComplete {
			return
		}
		b.applySample(now, delivery.State.isBacklogged)
	}
	b.sampleAt, b.ackedBytes, b.lostBytes = now, 0, 0
}

func (b *rateBound) applySample(now monotime.Time, isBacklogged bool) {
	isHeavy := isBacklogged && float64(b.lostBytes-PacketSize) > heavyLossShare*float64(b.ackedBytes+b.lostBytes)
	rate := float64(b.ackedBytes) / now.Sub(b.sampleAt).Seconds()
	switch {
	case isHeavy && b.hadHeavyLoss:
		// A policer passes the rate that it passed before, and hardly any passes less than minBoundRate.
		wasCutFutile := b.rate <= b.cutRate/boundDecrease || rate < minBoundRate
		b.rate = max(boundDecrease*rate, minBoundRate)
		b.cutRate, b.growth, b.ignoredUntil = b.rate, minBoundGrowth, now
		if wasCutFutile || b.rate < b.cleanRate/deepCutFactor {
			b.growth = deepCutGrowth
		}
	case !isHeavy:
		b.cleanRate = max(rate, b.cleanRate)
		b.rate, b.growth = b.rate*(1+b.growth), min(boundAcceleration*b.growth, 1)
	}
	b.hadHeavyLoss, b.cleanRate = isHeavy, boundDecrease*b.cleanRate
}
