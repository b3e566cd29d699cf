package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

const (
	// maxPause is the longest pause of a link that a window covers.
	maxPause = 250 * time.Millisecond
	// Dense packets hide jitter behind each other, so the estimate falls slowly.
	jitterRiseDivisor, jitterFallDivisor = 4, 16
	// The first acknowledgements set it at once, before it can be taken for a relay's queue.
	firstAckCount = 16
	// Half of the jitter, up to maxJitterAllowance, does not count as a standing queue.
	maxJitterAllowance = 25 * time.Millisecond
	// Jitter that keeps packets in order looks like a queue. A delay is noise up to noiseFactor
	// times the jitter beyond hostJitter, which a busy host causes, and at least up to minNoise.
	minNoise    = 6 * time.Millisecond
	hostJitter  = 7 * time.Millisecond
	noiseFactor = 3
	// On a lossy path the noise of the reverse queue is at most medianNoiseFactor times medianStep.
	medianNoiseFactor = 2
	// The same holds on an ordered path, where that noise is at least minOrderedNoise. Its reverse
	// queue spans orderedReverseFactor times the jitter, which outlasts a retransmission.
	minOrderedNoise      = 15 * time.Millisecond
	orderedReverseFactor = 2
	// sharedQueue moves by these steps, and so settles where three samples in five exceed it.
	// It falls by unequalQueueFall if the directions differ by minOrderedNoise, as retransmissions make them do.
	sharedQueueRise, sharedQueueFall, unequalQueueFall = 2 * time.Millisecond, 3 * time.Millisecond, time.Millisecond
	// A delay that rises at once and then stays within routeTolerance for routeRoundCount
	// round trips is a longer route. Another flow's queue rises and falls.
	routeTolerance  = 2 * time.Millisecond
	routeRoundCount = 3
)

// pathDelay holds a path's one-way delays: forward for packets, and reverse for their acknowledgements.
type pathDelay struct {
	forward, reverse delayFilter
	baseRTT          time.Duration
	// isOrdered is set for a relay over TCP, whose jitter includes the delay of each retransmission.
	isOrdered bool
	tolerance retransmissionTolerance
	// jitter is the typical largest step of either delay in a round trip, and previousStep that of the last one.
	jitter, previousStep time.Duration
	// medianStep is the median change between two reverse delays. Unlike jitter, it does not rise when
	// a full uplink makes the relay's TCP hop retransmit.
	medianStep time.Duration
	// sharedQueue is the delay that most packets of an ordered path have in both directions. An overflow at the relay
	// stops its TCP hop for a moment in each round trip, and the least delay then shows no queue.
	sharedQueue time.Duration
	ackCount    int
	// The forward queue has been constantQueue since constantAt, and was last short at shortAt.
	constantQueue       time.Duration
	constantAt, shortAt monotime.Time
}

// getQueue returns the standing queue in the forward direction, less what may be jitter.
func (d *pathDelay) getQueue() time.Duration {
	if d.isOrdered {
		return d.forward.getQueue() - time.Duration(d.tolerance.allowance*float64(d.jitter))
	}
	return d.forward.getQueue() - min(d.jitter/2, maxJitterAllowance)
}

// getRelayQueue returns the queue that is shown to be at the relay, or a negative value while
// the delay is within the noise.
//
// Packets and their acknowledgements both leave the relay by its uplink, while they cross the
// access link in opposite directions. A queue is therefore the relay's if both directions show
// it, or if another path does not.
func (d *pathDelay) getRelayQueue(others Baseline, isLossy bool) time.Duration {
	queue, noise := d.forward.getQueue(), max(noiseFactor*(d.jitter-hostJitter), minNoise)
	reverseNoise := noise
	if d.isOrdered {
		// Its loss does not show, and an overflow at the relay raises the jitter above that queue.
		reverseNoise = min(noise, max(medianNoiseFactor*d.medianStep, minOrderedNoise))
		return max(min(queue, d.reverse.getQueue())-reverseNoise, d.sharedQueue-minOrderedNoise)
	}
	if isLossy {
		reverseNoise = min(noise, max(medianNoiseFactor*d.medianStep, minNoise))
	}
	return max(min(queue, d.reverse.getQueue())-reverseNoise, queue-others.peakQueue-noise)
}

// getEmptyRTT returns the round trip of delivery without queue, and without the part of a pause beyond maxPause.
func (d *pathDelay) getEmptyRTT(delivery *Delivery, queue time.Duration) time.Duration {
	rtt, longest := delivery.MeanRTT, d.baseRTT+d.forward.getQueue()+d.reverse.getQueue()+delivery.AckInterval+maxPause
	return max(min(rtt, longest)-max(queue, 0), min(d.baseRTT, rtt))
}

func (d *pathDelay) addForwardSample(now monotime.Time, delay time.Duration) {
	interval := d.jitter
	if d.isOrdered {
		interval = time.Duration(d.tolerance.interval * float64(interval))
	}
	d.forward.addSample(now, delay, max(d.baseRTT/4, interval))
}

func (d *pathDelay) addReverseSample(now monotime.Time, delay time.Duration) {
	change := d.medianStep/16 + 100*time.Microsecond
	if (delay - d.reverse.previous).Abs() < d.medianStep {
		change = -change
	}
	d.medianStep += change
	interval := d.jitter
	if d.isOrdered {
		interval *= orderedReverseFactor
	}
	d.reverse.addSample(now, delay, max(d.baseRTT/2, interval))
	d.updateSharedQueue(d.forward.previous-d.forward.getBase(), delay-d.reverse.getBase())
	if d.ackCount < firstAckCount {
		d.ackCount, d.jitter = d.ackCount+1, max(d.jitter, min(d.reverse.step, maxJitterAllowance))
	}
	// The offset between the clocks cancels in the sum.
	d.baseRTT = max(d.forward.getBase()+d.reverse.getBase(), time.Millisecond)
}

func (d *pathDelay) updateSharedQueue(forwardQueue, reverseQueue time.Duration) {
	change := sharedQueueRise
	if min(forwardQueue, reverseQueue) <= d.sharedQueue {
		change = -sharedQueueFall
	} else if (forwardQueue - reverseQueue).Abs() >= minOrderedNoise {
		change = -unequalQueueFall
	}
	d.sharedQueue = max(d.sharedQueue+change, 0)
}

func (d *pathDelay) endRoundTrip() {
	// A link's jitter shows in consecutive round trips, and a retransmission on the relay's TCP hop in one.
	step := min(max(d.forward.step, d.reverse.step), maxPause)
	if change := min(step, d.previousStep) - d.jitter; change > 0 {
		d.jitter += change / jitterRiseDivisor
	} else {
		d.jitter += change / jitterFallDivisor
	}
	d.previousStep, d.forward.step, d.reverse.step = step, 0, 0
}

// adoptLongerRoute takes the present delays as the base if they show a longer route, and
// reports whether they do.
func (d *pathDelay) adoptLongerRoute(now monotime.Time, isLong bool, rtt time.Duration) bool {
	if !isLong {
		d.shortAt = now
	}
	if queue := d.forward.getQueue(); !isLong || (queue-d.constantQueue).Abs() > routeTolerance {
		d.constantQueue, d.constantAt = queue, now
	}
	if now.Sub(d.constantAt) <= routeRoundCount*rtt || d.constantAt.Sub(d.shortAt) >= 2*rtt {
		return false
	}
	d.forward.bases, d.reverse.bases = d.forward.minima, d.reverse.minima
	return true
}
