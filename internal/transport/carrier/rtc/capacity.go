package rtc

import (
	"slices"
	"time"
)

const (
	// A rate sample spans at least sampleDuration of busy time and samplePacketCount packets.
	sampleDuration    = 25 * time.Millisecond
	samplePacketCount = 4
	// A pause anywhere on the path inflates the next samples, so the estimate is the
	// lower quartile of keptSampleCount. It follows the slowest of the last
	// recentSampleCount instead if that is minRiseFactor higher.
	keptSampleCount, recentSampleCount = 12, 3
	minRiseFactor                      = 1.25
	// The part of a gap between packets beyond idleGapFactor times the usual gap, and
	// beyond minIdleGap, is idle time. Shorter gaps come from timers and batching.
	idleGapFactor = 2
	minIdleGap    = 3 * time.Millisecond
	// capacityPeriod is one of the two periods of the maximum filter.
	capacityPeriod = 10 * time.Second
)

// capacityEstimator measures the rate of a path's narrowest link from the arrival
// times of packets. It leaves out idle time, so the bursts of a sender in slow start
// already show the capacity. The zero value is ready.
type capacityEstimator struct {
	lastPacketTime time.Time
	usualGap       time.Duration

	// The current sample.
	busyDuration           time.Duration
	byteCount, packetCount int

	// samples has the latest rate first, and 0 where there is none yet.
	samples [keptSampleCount]float64
	// maxRates has the current period and the previous one.
	maxRates    [2]float64
	periodStart time.Time
}

// addPacket reports whether the packet completed a sample.
func (e *capacityEstimator) addPacket(now time.Time, size int) bool {
	gap := min(now.Sub(e.lastPacketTime), max(idleGapFactor*e.usualGap, minIdleGap))
	e.lastPacketTime = now
	e.usualGap += (gap - e.usualGap) / 8
	e.busyDuration, e.byteCount, e.packetCount = e.busyDuration+gap, e.byteCount+size, e.packetCount+1
	if e.busyDuration < sampleDuration || e.packetCount < samplePacketCount {
		return false
	}
	copy(e.samples[1:], e.samples[:])
	e.samples[0] = float64(e.byteCount) / e.busyDuration.Seconds()
	e.busyDuration, e.byteCount, e.packetCount = 0, 0, 0
	if now.Sub(e.periodStart) >= capacityPeriod {
		e.maxRates, e.periodStart = [2]float64{0, e.maxRates[0]}, now
	}
	sorted := e.samples
	slices.Sort(sorted[:])
	e.maxRates[0] = max(e.maxRates[0], sorted[keptSampleCount/4])
	return true
}

// getCapacity returns bytes per second, or 0 before the first few samples.
func (e *capacityEstimator) getCapacity() float64 {
	capacity := max(e.maxRates[0], e.maxRates[1])
	if recent := slices.Min(e.samples[:recentSampleCount]); recent > minRiseFactor*capacity {
		return recent
	}
	return capacity
}
