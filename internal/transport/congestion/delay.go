package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

const (
	// The base delay is the minimum over two periods, so that it follows a change of
	// route and the drift between the two clocks.
	basePeriod = 30 * time.Second
	// The queue is the minimum over two intervals, each of at least intervalSampleCount
	// samples and a share of the RTT. A burst of our own or one slow packet is no queue.
	intervalSampleCount = 3
	intervalDivisor     = 6
	// The first samples set the jitter at once, before it can end the startup.
	firstSampleCount = 48
	// The noise allowance is jitterFactor times the jitter, within these bounds.
	jitterFactor                         = 2
	minNoise                             = 4 * time.Millisecond
	maxNoise                             = 70 * time.Millisecond
	jitterRiseDivisor, jitterFallDivisor = 4, 16
)

// delayFilter separates the queue from the other parts of the one-way delay. Its
// samples include the unknown offset between the two clocks.
type delayFilter struct {
	hasSample bool
	// In both arrays index 0 is the current period and index 1 the previous one.
	bases, minima, peaks      [2]time.Duration
	basePeriodAt, intervalAt  monotime.Time
	sampleCount, totalCount   int
	previous, largestIncrease time.Duration
	// step is the largest increase between consecutive samples since there was no queue.
	step time.Duration
	// jitter is the typical largest increase between consecutive samples in one round, and
	// recentJitter a low estimate of the same.
	jitter, recentJitter time.Duration
}

// addSample takes the delay of a packet that was sent at sentAt.
func (f *delayFilter) addSample(sentAt monotime.Time, delay, rtt time.Duration) {
	if !f.hasSample {
		f.hasSample, f.basePeriodAt, f.previous = true, sentAt, delay
		f.bases, f.minima = [2]time.Duration{delay, delay}, [2]time.Duration{delay, delay}
	}
	if sentAt.Sub(f.basePeriodAt) > basePeriod {
		f.bases, f.basePeriodAt = [2]time.Duration{delay, f.bases[0]}, sentAt
		f.peaks = [2]time.Duration{0, f.peaks[0]}
	}
	if f.sampleCount >= intervalSampleCount && sentAt.Sub(f.intervalAt) > rtt/intervalDivisor {
		f.minima, f.intervalAt, f.sampleCount = [2]time.Duration{delay, f.minima[0]}, sentAt, 0
	}
	f.sampleCount++
	f.bases[0], f.minima[0] = min(f.bases[0], delay), min(f.minima[0], delay)
	f.peaks[0] = max(f.peaks[0], f.getQueue())
	if f.step = max(f.step, delay-f.previous); delay-f.getBase() <= f.getNoise() {
		f.step = 0
	}
	f.largestIncrease, f.previous = max(f.largestIncrease, delay-f.previous), delay
	if f.totalCount++; f.totalCount < firstSampleCount {
		f.jitter = max(f.jitter, min(f.largestIncrease, maxNoise/jitterFactor))
		f.recentJitter = f.jitter
	}
}

func (f *delayFilter) endRound() {
	// Dense packets hide jitter behind each other, so the estimate falls slowly.
	divisor := time.Duration(jitterRiseDivisor)
	if f.largestIncrease < f.jitter {
		divisor = jitterFallDivisor
	}
	f.jitter += (min(f.largestIncrease, maxNoise/jitterFactor) - f.jitter) / divisor
	// A link's jitter shows in every round, and a busy host's pauses only in some.
	if divisor = jitterFallDivisor; f.largestIncrease < f.recentJitter {
		divisor = jitterRiseDivisor
	}
	f.recentJitter += (min(f.largestIncrease, maxNoise) - f.recentJitter) / divisor
	f.largestIncrease = 0
}

func (f *delayFilter) getBase() time.Duration { return min(f.bases[0], f.bases[1]) }

// getQueue returns the delay that all recent packets have had above the base.
func (f *delayFilter) getQueue() time.Duration {
	return max(min(f.minima[0], f.minima[1])-f.getBase(), 0)
}

// adoptNewRoute takes the present delay as the base, if it came in one step and has not
// changed since it was earlierQueue. A competing flow's queue rises and falls.
func (f *delayFilter) adoptNewRoute(earlierQueue time.Duration) bool {
	queue := f.getQueue()
	if f.step < queue/2 || (queue-earlierQueue).Abs() > minNoise+min(f.recentJitter/2, minNoise) {
		return false
	}
	base := f.getBase() + min(queue, earlierQueue)
	f.bases, f.peaks = [2]time.Duration{base, base}, [2]time.Duration{}
	return true
}

// mayOverflow reports whether the queue stands out from the present jitter, so that a loss may be its doing.
func (f *delayFilter) mayOverflow() bool { return f.getQueue() > minNoise+jitterFactor*f.recentJitter }

// isFull reports whether the queue is near the longest of the last periods, as it is when it overflows.
func (f *delayFilter) isFull() bool { return f.getQueue() > max(f.peaks[0], f.peaks[1])*7/8 }

// getNoise returns how much of getQueue may be jitter.
func (f *delayFilter) getNoise() time.Duration { return min(minNoise+jitterFactor*f.jitter, maxNoise) }
