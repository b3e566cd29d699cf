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
