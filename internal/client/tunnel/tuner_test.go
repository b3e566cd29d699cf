package tunnel

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const simulatedRoundTrip = 170 * time.Millisecond

// linkModel gives a bulk transfer the rate, in bytes per second, that three limits allow.
type linkModel struct {
	clientRate float64
	// carrierRate is the limit that loss puts on each carrier.
	carrierRate float64
	// relayRates are handed out in order, and the last one repeats.
	relayRates []float64
	maxMatches int
}

type simulation struct {
	linkModel
	tuner       tuner
	observation observation
	// matchRates is ordered from the fastest to the slowest.
	matchRates []float64
	carriers   int
	takenCount int
}

func newSimulation(model linkModel) *simulation {
	s := &simulation{linkModel: model, observation: observation{
		now: time.Unix(0, 0), minMatches: min(2, model.maxMatches), maxMatches: model.maxMatches, canOverlap: true, roundTrip: simulatedRoundTrip,
	}}
	s.applyAllocation(allocation{s.observation.minMatches, 1})
	return s
}

func (s *simulation) applyAllocation(target allocation) {
	s.tuner.releaseCount, s.matchRates = 0, s.matchRates[:len(s.matchRates)-s.tuner.releaseCount]
	if target != (allocation{len(s.matchRates), s.carriers}) {
		s.observation.pathGeneration++
	}
	for ; len(s.matchRates) < target.matches; s.takenCount++ {
		s.matchRates = append(s.matchRates, s.relayRates[min(s.takenCount, len(s.relayRates)-1)])
	}
	slices.Sort(s.matchRates)
	slices.Reverse(s.matchRates)
	s.matchRates, s.carriers = s.matchRates[:target.matches], target.carriers
}

// run returns the mean rate and the mean allocation over duration.
func (s *simulation) run(duration time.Duration, isBulk bool) (rate, matches, carriers float64) {
	o, stepCount := &s.observation, float64(duration/busyInterval)
	for range duration / busyInterval {
		var total float64
		getRate := func(relayRate float64) float64 { return min(relayRate, s.carrierRate*float64(s.carriers)) }
		for _, relayRate := range s.matchRates {
			total += getRate(relayRate)
		}
		total = min(total, s.clientRate)
		o.now, o.isBulk, o.bulkDuration = o.now.Add(busyInterval), isBulk, o.bulkDuration+busyInterval
		o.frameBytes += uint64(total * busyInterval.Seconds())
		o.matchCount, o.pathCount = len(s.matchRates), len(s.matchRates)*s.carriers
		o.recentRate, o.slowMatchCount = total, 0
		for _, relayRate := range s.matchRates {
			if getRate(relayRate) < slowMatchShare*getRate(s.matchRates[0]) {
				o.slowMatchCount++
			}
		}
		s.applyAllocation(s.tuner.update(*o))
		rate, matches, carriers = rate+total, matches+float64(len(s.matchRates)), carriers+float64(s.carriers)
	}
	return rate / stepCount, matches / stepCount, carriers / stepCount
}

func TestTunerFindsTheLimit(t *testing.T) {
	const unlimited = 1e9
	for name, test := range map[string]struct {
		linkModel
		rate, matches, carriers float64
	}{
		"relays":         {linkModel{unlimited, unlimited, []float64{500e3}, 4}, 2e6, 4, 1},
		"slow relays":    {linkModel{unlimited, unlimited, []float64{110e3}, 4}, 440e3, 4, 1},
		"client link":    {linkModel{25e3, unlimited, []float64{500e3}, 4}, 25e3, 2, 1},
		"loss":           {linkModel{unlimited, 90e3, []float64{500e3}, 4}, 1440e3, 4, 4},
		"one slow relay": {linkModel{unlimited, unlimited, []float64{5e3, 500e3}, 4}, 2e6, 4, 1},
		"slow draws":     {linkModel{unlimited, unlimited, []float64{500e3, 5e3, 5e3, 5e3, 5e3, 5e3, 5e3, 500e3}, 4}, 2e6, 4, 1},
		"single match":   {linkModel{unlimited, unlimited, []float64{5e3, 500e3}, 1}, 500e3, 1, 1},
	} {
		s := newSimulation(test.linkModel)
		s.run(time.Minute, true)
		rate, matches, carriers := s.run(10*time.Minute, true)
		if rate < 0.98*test.rate || matches > test.matches+0.1 || carriers > test.carriers+0.1 || s.takenCount > max(12, 10+len(test.relayRates)) {
			t.Errorf("%s: rate %.0f with %.2f matches of %.2f carriers after taking %d relays, expected %.0f, %.0f and %.0f",
				name, rate, matches, carriers, s.takenCount, test.rate, test.matches, test.carriers)
		}
	}
}

func TestTunerStaysWithinLimitsAndReleases(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rates := rapid.Float64Range(1e3, 1e7)
		s := newSimulation(linkModel{
			rates.Draw(t, "client"), rates.Draw(t, "carrier"), rapid.SliceOfN(rates, 1, 8).Draw(t, "relays"), rapid.IntRange(1, 4).Draw(t, "max"),
		})
		for range rapid.IntRange(1, 2000).Draw(t, "steps") {
			if _, matches, carriers := s.run(busyInterval, true); matches > float64(max(s.maxMatches, 2)) || matches < 1 || carriers > 4 {
				t.Fatalf("%v matches of %v carriers with a limit of %d", matches, carriers, s.maxMatches)
			}
		}
		s.run(bulkReleaseDelay+time.Second, false)
		if len(s.matchRates) != s.observation.minMatches || s.carriers != 1 {
			t.Fatalf("%d matches of %d carriers remain after the transfer", len(s.matchRates), s.carriers)
		}
	})
}

func TestTunerStopsExpandingForShortTransfers(t *testing.T) {
	s := newSimulation(linkModel{1e9, 1e9, []float64{500e3}, 4})
	for range 10 {
		s.observation.bulkDuration = 0
		s.run(2*time.Second, true)
		s.run(10*time.Second, false)
	}
	if s.takenCount > 6 {
		t.Fatalf("ten transfers of 2 s took %d relays, expected at most 6", s.takenCount)
	}
}

func TestTunerDoesNotReplaceRelaysThatShareTheClientLink(t *testing.T) {
	// Four matches are no faster than two were, although only one of them is slow.
	subject := tuner{isActive: true, trial: trialStart, baseline: 250e3, target: allocation{4, 1}}
	subject.finishTrial(observation{
		now: time.Unix(0, 0), minMatches: 2, maxMatches: 4, matchCount: 4, pathCount: 4, roundTrip: simulatedRoundTrip, isEven: true, slowMatchCount: 1,
	}, 250e3)
	if subject.trial != trialFewerMatches {
		t.Fatalf("trial is %d, expected trialFewerMatches", subject.trial)
	}
}

func TestTunerAddsCarriersToAnEvenDownloadOnlyIfItsLinksAreUnderused(t *testing.T) {
	for name, test := range map[string]struct {
		capacity   float64
		queueDelay time.Duration
		carriers   int
	}{
		"loss":        {2e6, time.Millisecond, 4},
		"slow relays": {400e3, time.Millisecond, 1},
		"shared link": {2e6, 60 * time.Millisecond, 1},
	} {
		s := newSimulation(linkModel{1e9, 90e3, []float64{500e3}, 4})
		o := &s.observation
		o.isEven, o.receiveRate, o.capacity, o.queueDelay = true, 360e3, test.capacity, test.queueDelay
		for _, duration := range []time.Duration{3 * time.Second, 17 * time.Second} {
			if s.run(duration, true); s.carriers != test.carriers {
				t.Errorf("%s: %d carriers after another %v, expected %d", name, s.carriers, duration, test.carriers)
			}
		}
	}
}
