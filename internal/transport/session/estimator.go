package session

import (
	"math"
	"time"
)

// instant is a monotonic time, counted from the creation of the session.
type instant = time.Duration

// never is later than any deadline, and longAgo earlier than any event.
const (
	never   instant = math.MaxInt64 / 2
	longAgo instant = -never
)

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// rateMeter is a byte count that decays with a time constant of one second. In
// a steady state it equals the rate in bytes per second.
type rateMeter struct {
	value     float64
	updatedAt instant
}

func (m *rateMeter) getRate(now instant) float64 {
	return m.value * math.Exp((m.updatedAt - now).Seconds())
}

func (m *rateMeter) add(now instant, size int) {
	m.value, m.updatedAt = m.getRate(now)+float64(size), now
}

const (
	// initialRate (bytes per second) applies until a path's capacity is measured.
	initialRate = 100e3
	// minQueueSample is the least data in flight whose delay is more than jitter.
	minQueueSample = 2000
	// provenBytes must be delivered before a path's estimates are trusted.
	provenBytes = 32 << 10
	// minRate keeps estimated delays finite.
	minRate = 2e3
	// During startup the cap is at least initialCap plus the bytes delivered, like
	// the carrier's window in slow start, when measured rates lag behind. Startup
	// ends after maxStartupBytes, or after minStartupBytes if the RTT has doubled.
	initialCap      = 12 << 10
	minStartupBytes = 16 << 10
	maxStartupBytes = 128 << 10
	// maxRTTSpread bounds, for the cap, how far a path's minRTT can exceed the
	// session's lowest. A new path's first samples include the others' queues.
	maxRTTSpread = 300 * time.Millisecond
	// minCap leaves the carrier enough packets for a fast retransmit.
	minCap = 8 << 10
	// The cap is a multiple of the bandwidth-delay product: growthGain while no
	// queue has formed, so that it doubles in each round trip; sharedGain if
	// interactive frames have to share the path; otherwise steadyGain.
	growthGain = 2.0
	steadyGain = 1.4
	sharedGain = 1.2
	// growthRoundTrips without a queue precede growthGain. Single samples below the
	// threshold made the cap oscillate, and the RTT with it from 260 to 520 ms.
	growthRoundTrips = 4
	// New data is paced at a multiple of the rate that the cap implies, because
	// carriers do not pace, and a burst overflows a relay's queue.
	steadyPacingGain = 1.1
	growthPacingGain = 2.5
	// minHeadroom above a short RTT, up to four RTTs in all, covers a frame's
	// duration, jitter and loss recovery, which do not shrink with the RTT.
	minHeadroom = 100 * time.Millisecond
	// capSlack covers scheduling delay on paths with a very short RTT.
	capSlack = 10 * time.Millisecond
	// minRatePeriod is the least duration of one period of the maximum filter.
	minRatePeriod = 400 * time.Millisecond
	// minRTT is forgotten after two periods, each of minRTTPeriod and with
	// minRTTSampleCount samples that had no queue of this path before them.
	minRTTPeriod      = 3 * time.Second
	minRTTSampleCount = 6
	// maxMinRTT and maxTransmitTime bound the timeouts of a path whose only
	// samples were taken while it was frozen.
	maxMinRTT       = 1200 * time.Millisecond
	maxTransmitTime = 500 * time.Millisecond
	// gapDecay is the time constant with which a long gap is forgotten.
	gapDecay = 10 * time.Second
)

// estimator derives a path's delay and capacity from its acknowledgements.
type estimator struct {
	hasSample, isStarted   bool
	smoothedRTT, latestRTT time.Duration
	// sampleSentAt and sampledAt are the ends of latestRTT, and queuedAt is
	// sampledAt of the last sample after startup that showed a queue.
	sampleSentAt, sampledAt, queuedAt instant
	// awaitsRecovery is set by the scheduler while it cannot afford needless copies.
	awaitsRecovery bool
	// startupOffset is deliveredBytes at the beginning of startup.
	startupOffset uint64

	// Index 0 is the current period and index 1 the previous one.
	minRTTs          [2]time.Duration
	minRTTPeriodAt   instant
	emptySampleCount int
	maxRates         [2]float64
	maxRatePeriodAt  instant
	averageRate      float64
	deliveredBytes   uint64
	// queueDelay is the smoothed RTT above minRTT with queueBytes in flight.
	queueDelay, queueBytes float64
	longestGap             time.Duration
	longestGapSampleAt     instant
}

func newEstimator() estimator {
	return estimator{
		minRTTs: [2]time.Duration{initialRTT, initialRTT}, smoothedRTT: initialRTT,
		averageRate: initialRate, queuedAt: longAgo,
		queueDelay: minQueueSample / initialRate, queueBytes: minQueueSample,
	}
}

func (e *estimator) getMinRTT() time.Duration { return min(e.minRTTs[0], e.minRTTs[1], maxMinRTT) }

func (e *estimator) getMaxRate() float64 { return max(e.maxRates[0], e.maxRates[1], minRate) }

// addSample updates the estimates from the newest record of an acknowledgement.
// deliveredBytes must already include that record.
func (e *estimator) addSample(now instant, sample *record) {
	rtt := max(now-sample.sentAt, time.Microsecond)
	if !e.hasSample {
		e.hasSample, e.smoothedRTT, e.minRTTs = true, rtt, [2]time.Duration{rtt, rtt}
	}
	e.latestRTT, e.sampleSentAt, e.sampledAt = rtt, sample.sentAt, now
	e.smoothedRTT += (rtt - e.smoothedRTT) / 8
	baseRTT := rtt
	if sample.kind == frameData {
		// The peer's delayed acknowledgement must not raise minRTT.
		baseRTT = max(rtt-e.getAcknowledgementDelay(), min(rtt, e.getMinRTT()))
	}
	e.minRTTs[0] = min(e.minRTTs[0], baseRTT)
	// On a narrow link even minCap is a queue.
	if sample.bytesAhead < minCap && (!sample.wasSaturated || sample.bytesAhead < minQueueSample) {
		e.emptySampleCount++
		if e.emptySampleCount >= minRTTSampleCount && now-e.minRTTPeriodAt >= minRTTPeriod {
			e.minRTTs = [2]time.Duration{baseRTT, e.minRTTs[0]}
			e.emptySampleCount, e.minRTTPeriodAt = 0, now
		}
	}

	startupBytes := e.getStartupBytes()
	if startupBytes == 0 {
		return // The sample is from before restartStartup.
	}
	e.isStarted = e.isStarted || startupBytes >= maxStartupBytes || (startupBytes >= minStartupBytes && rtt > e.getDoubledRTT())
	if startupBytes >= maxStartupBytes && e.hasQueue() {
		e.queuedAt = now
	}
	if size := float64(sample.bytesAhead + sample.size); size >= minQueueSample {
		e.queueDelay += ((rtt - e.getMinRTT()).Seconds() - e.queueDelay) / 4
		e.queueBytes += (size - e.queueBytes) / 4
	}

	// Acknowledgements can arrive faster than their data was sent.
	interval := max(now-sample.deliveredAt, rtt, sample.sendInterval)
	rate := float64(e.deliveredBytes-sample.deliveredBytes) / interval.Seconds()
	// A sample measures capacity only if the path was busy. Otherwise it is a lower bound.
	wasBusy := sample.filledCap || (sample.bytesAhead >= minCap/2 && e.hasQueue())
	if wasBusy && now-e.maxRatePeriodAt > max(minRatePeriod, 3*e.getMinRTT()) {
		e.maxRates, e.maxRatePeriodAt = [2]float64{0, e.maxRates[0]}, now
	}
	e.maxRates[0] = max(e.maxRates[0], rate)
	if wasBusy || rate > e.averageRate {
		e.averageRate = max(e.averageRate+(rate-e.averageRate)/4, minRate)
	}
}

// restartStartup forgets the rate. Startup begins after bytesInFlight more bytes.
func (e *estimator) restartStartup(bytesInFlight int) {
	e.startupOffset, e.isStarted = e.deliveredBytes+uint64(bytesInFlight), false
	e.maxRates, e.queuedAt = [2]float64{}, longAgo
}

func (e *estimator) getStartupBytes() uint64 {
	return e.deliveredBytes - min(e.startupOffset, e.deliveredBytes)
}

func (e *estimator) getDoubledRTT() time.Duration { return 2*e.getMinRTT() + lateSlack }

func (e *estimator) isGrowing() bool {
	return !e.hasQueue() && e.sampledAt-e.queuedAt > growthRoundTrips*e.getMinRTT()
}

func (e *estimator) hasQueue() bool {
	return e.latestRTT > e.getMinRTT()*5/4+e.getAcknowledgementDelay()
}

// addGap records by how much an acknowledgement was later than expected.
func (e *estimator) addGap(now instant, gap time.Duration) {
	decay := math.Exp(float64(e.longestGapSampleAt-now) / float64(gapDecay))
	e.longestGap = max(min(gap, maxSuspectMargin), time.Duration(float64(e.longestGap)*decay))
	e.longestGapSampleAt = now
}

// getCap returns the limit on unacknowledged bytes.
func (e *estimator) getCap(isShared bool, lowestRTT time.Duration) int {
	floor := minCap
	if !e.isStarted {
		floor = initialCap + int(e.getStartupBytes())
	}
	return max(floor, int(e.getMaxRate()*e.getCapDuration(isShared, lowestRTT).Seconds()))
}

// getCapDuration returns the RTT at which the cap neither grows nor shrinks.
func (e *estimator) getCapDuration(isShared bool, lowestRTT time.Duration) time.Duration {
	gain := steadyGain
	if isShared {
		gain = sharedGain
	} else if e.isGrowing() {
		gain = growthGain
	}
	rtt, maxRTT := e.getMinRTT(), lowestRTT+maxRTTSpread
	duration := time.Duration(gain*float64(min(rtt, maxRTT))) + e.getAcknowledgementDelay() + capSlack
	return max(duration, min(rtt+minHeadroom, 4*rtt, maxRTT))
}

func (e *estimator) getPacingGain() float64 {
	if !e.isStarted || e.isGrowing() {
		return growthPacingGain
	}
	return steadyPacingGain
}

// getPayloadSize returns the largest payload of one frame.
func (e *estimator) getPayloadSize() int {
	packetCount := int(e.getMaxRate() * frameDuration.Seconds() / packetSize)
	return min(max(packetCount, 1), maxFrameSize/packetSize)*packetSize - writeOverhead
}

func (e *estimator) getAcknowledgementDelay() time.Duration {
	return min(max(e.getMinRTT()/3, minAcknowledgementDelay), maxAcknowledgementDelay)
}

// getTransmitTime returns the time that the path needs for size bytes.
func (e *estimator) getTransmitTime(size int) time.Duration {
	return min(convertSeconds(float64(size)/e.averageRate), maxTransmitTime)
}

// estimateRTT returns the RTT of a frame that brings the data in flight to size bytes.
func (e *estimator) estimateRTT(size int) time.Duration {
	return e.getMinRTT() + convertSeconds(float64(size)*e.queueDelay/e.queueBytes)
}

// getRecoveryTime returns how long one packet loss silences a carrier.
func (e *estimator) getRecoveryTime() time.Duration { return e.getMinRTT()*5/4 + lateSlack }

// getLateMargin returns the silence after which data is reinjected. If copies are
// affordable, it covers only the delayed acknowledgement and the path's recent gaps.
func (e *estimator) getLateMargin() time.Duration {
	margin := e.getMinRTT()/3 + lateSlack
	if e.awaitsRecovery {
		margin = e.getRecoveryTime()
	}
	return max(margin, min(e.longestGap*5/4, maxLateMargin))
}

// getSuspectMargin returns the silence after which the path is suspect.
func (e *estimator) getSuspectMargin() time.Duration {
	return max(minSuspectMargin, e.getRecoveryTime(), min(e.longestGap*5/4, maxSuspectMargin))
}
