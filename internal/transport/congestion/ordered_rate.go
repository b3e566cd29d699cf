package congestion

import (
	"slices"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// journal/tcp-carrier.md has the measurements.
const (
	// A rate sample spans sampleRoundCount round trips, so that the burst after a retransmission hardly raises it.
	sampleRoundCount = 3
	// The estimate is the highest of the last rateSampleCount samples with a backlog.
	rateSampleCount = 10
	// The estimate is at least peakRateShare of the path's peak rate.
	peakRateShare = 0.8
	// The pacing gain is probingGain plus growthGain times the estimate's growth, up to maxOrderedGain.
	// Behind a standing queue it is drainingGain plus that growth.
	probingGain, growthGain, maxOrderedGain, drainingGain = 1.1, 2, 2.5, 0.95
	// A retransmission can hide the growth of one sample, so growth falls by at most growthDecay in a round trip.
	growthDecay = 0.8
)

// retransmissionTolerance says how much delay an ordered path attributes to retransmissions, in units of its jitter.
type retransmissionTolerance struct {
	// The queue is the least delay in two intervals, less allowance.
	interval, allowance float64
}

// getTolerance trades a tenth of a lossy download for 0.1 s less delay of a conversation beside it.
func getTolerance(needsLowLatency bool) retransmissionTolerance {
	if needsLowLatency {
		return retransmissionTolerance{interval: 1, allowance: 0.5}
	}
	return retransmissionTolerance{interval: 3, allowance: 0.75}
}

// orderedRate paces a path through a relay over TCP, near the rate that it has delivered.
//
// Such a path has no loss, and a retransmission delays all that follows as a queue would. Nor does
// the kernel keep it from overflowing the access link: BBR stays in its startup for as long as
// the sender leaves pauses. An overflow then holds up every stream for several round trips.
type orderedRate struct {
	// roundEnds and samples have the newest first.
	roundEnds [sampleRoundCount]roundEnd
	samples   [rateSampleCount]float32
	// growth is the share by which the last sample exceeded the estimate, from 0 to 1.
	growth float64
}

type roundEnd struct {
	at             monotime.Time
	deliveredBytes uint32
}

func (o *orderedRate) getEstimate() float64 { return float64(slices.Max(o.samples[:])) }

// endRoundTrip takes the path's total of delivered bytes, which wraps around.
func (o *orderedRate) endRoundTrip(now monotime.Time, deliveredBytes uint32, isBacklogged bool) {
	oldest := o.roundEnds[sampleRoundCount-1]
	copy(o.roundEnds[1:], o.roundEnds[:])
	o.roundEnds[0] = roundEnd{now, deliveredBytes}
	if !isBacklogged || now <= oldest.at {
		return
	}
	sample := float64(deliveredBytes-oldest.deliveredBytes) / now.Sub(oldest.at).Seconds()
	o.growth = min(max(sample/max(o.getEstimate(), 1)-1, growthDecay*o.growth), 1)
	copy(o.samples[1:], o.samples[:])
	o.samples[0] = float32(sample)
}

// getPacingRate returns bytes per second. peakRate follows a rise sooner than the estimate, but bursts inflate it.
func (o *orderedRate) getPacingRate(peakRate float64, hasQueue bool) float64 {
	gain := min(probingGain+growthGain*o.growth, maxOrderedGain)
	if hasQueue {
		gain = drainingGain + o.growth
	}
	return gain * max(o.getEstimate(), peakRateShare*peakRate)
}
