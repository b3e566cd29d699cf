package congestion

import (
	"math"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

func TestOrderedRateFollowsTheMeanAndNotTheBursts(t *testing.T) {
	const roundTrip, meanRate = 100 * time.Millisecond, 1e6
	var rate orderedRate
	var now monotime.Time
	deliveredBytes := uint32(math.MaxUint32 - 1e6) // It wraps around in the test.
	rate.roundEnds = [sampleRoundCount]roundEnd{{now, deliveredBytes}, {now, deliveredBytes}, {now, deliveredBytes}}
	runRounds := func(count int, isBacklogged bool, byteCounts ...uint32) {
		for index := range count {
			now, deliveredBytes = now.Add(roundTrip), deliveredBytes+byteCounts[index%len(byteCounts)]
			rate.endRoundTrip(now, deliveredBytes, isBacklogged)
		}
	}
	expectGain := func(hasQueue bool, least, most float64) {
		t.Helper()
		if gain := rate.getPacingRate(0, hasQueue) / meanRate; gain < least || gain > most {
			t.Errorf("with hasQueue %t the pacing rate is %.2f times the mean, expected %.2f to %.2f", hasQueue, gain, least, most)
		}
	}
	runRounds(30, true, 0, 50e3, 250e3)
	expectGain(false, 1.05, 1.15)
	expectGain(true, 0.9, 0.99)
	runRounds(30, false, 1e3)
	expectGain(false, 1.05, 1.15)
	runRounds(3, true, 200e3)
	expectGain(false, 3, 5)
	runRounds(rateSampleCount+sampleRoundCount, true, 50e3)
	expectGain(false, 0.5, 0.6)
}

// The volunteer's upload overflows the relay's uplink, and the carrier's retransmissions then raise the jitter.
func TestOrderedPathTellsTheRelaysQueueFromRetransmissions(t *testing.T) {
	const baseDelay, retransmissionDelay, relayQueue = 85 * time.Millisecond, 130 * time.Millisecond, 80 * time.Millisecond
	for _, queue := range []time.Duration{0, relayQueue} {
		path := NewPathLimit(CarrierReliable, 12*PacketSize, 2*baseDelay)
		delay, now := &path.delay, monotime.Time(0)
		addSamples := func(duration time.Duration, getExtraDelay func(elapsed time.Duration) time.Duration) {
			for elapsed := time.Duration(0); elapsed < duration; elapsed += 5 * time.Millisecond {
				now = now.Add(5 * time.Millisecond)
				delay.addForwardSample(now, baseDelay+getExtraDelay(elapsed))
				delay.addReverseSample(now, baseDelay+getExtraDelay(elapsed))
			}
		}
		addSamples(time.Second, func(time.Duration) time.Duration { return 0 })
		delay.jitter = retransmissionDelay
		addSamples(3*time.Second, func(elapsed time.Duration) time.Duration {
			return queue + max(retransmissionDelay-elapsed%(2*retransmissionDelay), 0)
		})
		if shown := delay.getRelayQueue(NewBaseline(), false); (shown > maxRelayQueue) != (queue > 0) {
			t.Errorf("a queue of %s at the relay shows as %s", queue, shown)
		}
	}
}

// The path's own overflow stops the relay's TCP hop, and the queue is then empty for a moment.
func TestOrderedPathSeesARelayQueueThatOftenEmpties(t *testing.T) {
	const baseDelay, relayQueue, ackInterval = 85 * time.Millisecond, 70 * time.Millisecond, 30 * time.Millisecond
	for queuedCount, isExpected := range map[int]bool{3: false, 7: true} {
		path := NewPathLimit(CarrierReliable, 12*PacketSize, 2*baseDelay)
		delay, now := &path.delay, monotime.Time(0)
		delay.jitter = 130 * time.Millisecond
		for index := range 160 {
			sample := baseDelay
			if index%8 >= 8-queuedCount {
				sample += relayQueue
			}
			now = now.Add(ackInterval)
			delay.addForwardSample(now, sample)
			delay.addReverseSample(now, sample)
		}
		if shown := delay.getRelayQueue(NewBaseline(), false); (shown > maxRelayQueue) != isExpected {
			t.Errorf("with %d of 8 samples queued, the relay's queue shows as %s", queuedCount, shown)
		}
	}
}

// On a lossy access link most packets wait for a retransmission in both directions, but for unrelated times.
func TestUnequalDelaysAreNoSharedQueue(t *testing.T) {
	var delay pathDelay
	for index := range 200 {
		const step = 30 * time.Millisecond
		delay.updateSharedQueue(time.Duration(index%7)*step, time.Duration(index%11)*step)
		if delay.sharedQueue > minOrderedNoise {
			t.Fatalf("sharedQueue is %s after sample %d", delay.sharedQueue, index)
		}
	}
}

func TestOrderedRateKeepsGrowingThroughOneRetransmission(t *testing.T) {
	var rate orderedRate
	var now monotime.Time
	deliveredBytes := uint32(0)
	for _, byteCount := range []uint32{10e3, 20e3, 40e3, 80e3, 0} {
		now, deliveredBytes = now.Add(100*time.Millisecond), deliveredBytes+byteCount
		rate.endRoundTrip(now, deliveredBytes, true)
	}
	if gain := rate.getPacingRate(0, false) / rate.getEstimate(); gain < 2 {
		t.Errorf("the gain after one round trip without delivery is %.2f, expected at least 2", gain)
	}
}
