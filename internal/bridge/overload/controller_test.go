package overload

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// bottleneck is a fluid model of a queue that its sessions share in proportion to
// their weights, which may be very unequal.
type bottleneck struct {
	capacity, queuedBytes float64
	demands, weights      []float64
	// isAlwaysCongested models another process or flow that keeps the queue full.
	isAlwaysCongested bool
}

// runSecond returns what the node observes in one second under share.
func (b *bottleneck) runSecond(share float64) (sample Sample, delivered float64) {
	offered, offeredSum := slices.Clone(b.demands), 0.0
	for index := range offered {
		if share > 0 {
			offered[index] = min(offered[index], share)
		}
		offeredSum += offered[index]
	}
	delivered = min(b.capacity, offeredSum+b.queuedBytes)
	b.queuedBytes = min(b.queuedBytes+offeredSum-delivered, b.capacity)
	// Bisect for the rate per unit of weight at which the sessions fill the link.
	low, high := 0.0, b.capacity
	getRate := func(index int, level float64) float64 { return min(offered[index], level*b.weights[index]) }
	for range 50 {
		level, sum := (low+high)/2, 0.0
		for index := range offered {
			sum += getRate(index, level)
		}
		if sum > delivered {
			high = level
		} else {
			low = level
		}
	}
	for index, demand := range b.demands {
		sample.Flows = append(sample.Flows, Flow{Rate: getRate(index, low), IsBacklogged: getRate(index, low) < demand})
	}
	sample.IsCongested = b.isAlwaysCongested || b.queuedBytes > maxQueueDelay.Seconds()*b.capacity
	return sample, delivered
}

func TestSharesAreMaxMinFairAndFillTheCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := &bottleneck{demands: rapid.SliceOfN(rapid.Float64Range(2e4, 1e7), 5, 60).Draw(t, "demands"), isAlwaysCongested: rapid.Bool().Draw(t, "isAlwaysCongested")}
		b.weights = rapid.SliceOfN(rapid.Float64Range(1, 100), len(b.demands), len(b.demands)).Draw(t, "weights")
		var totalDemand, share float64
		for _, demand := range b.demands {
			totalDemand += demand
		}
		var controller Controller
		for _, fraction := range rapid.SliceOfN(rapid.Float64Range(0.1, 0.7), 2, 2).Draw(t, "capacities") {
			b.capacity, b.queuedBytes = fraction*totalDemand, 0
			fairShare := computeShare(slices.Clone(b.demands), b.capacity)
			var deliveredSum, queuedSum float64
			rateSums := make([]float64, len(b.demands))
			for second := range 100 {
				sample, delivered := b.runSecond(share)
				if share = controller.AddSample(sample); second < 50 {
					continue
				}
				deliveredSum, queuedSum = deliveredSum+delivered, queuedSum+b.queuedBytes
				for index, flow := range sample.Flows {
					rateSums[index] += flow.Rate
				}
			}
			for index, demand := range b.demands {
				if rate, expected := rateSums[index]/50, min(demand, fairShare); rate < 0.5*expected {
					t.Fatalf("session %d got %.0f B/s, and its fair share is %.0f", index, rate, expected)
				}
			}
			if use, delay := deliveredSum/50/b.capacity, queuedSum/50/b.capacity; use < 0.85 || (delay > 0.15 && !b.isAlwaysCongested) {
				t.Fatalf("%.0f%% of the capacity was used, with a mean queue of %.2f s", 100*use, delay)
			}
		}
		b.capacity, b.isAlwaysCongested = 2*totalDemand, false
		for range 20 {
			sample, _ := b.runSecond(share)
			share = controller.AddSample(sample)
		}
		if share != 0 {
			t.Fatalf("the share is still %.0f B/s after 20 s of spare capacity", share)
		}
	})
}

func TestOneCongestedSampleIsNoOverload(t *testing.T) {
	var controller Controller
	for index := range 20 {
		if share := controller.AddSample(Sample{IsCongested: index%2 == 0, Flows: []Flow{{1e6, true}}}); share != 0 {
			t.Fatalf("the share is %v after sample %d", share, index)
		}
	}
}

func TestShareLeavesSmallDemandsWhole(t *testing.T) {
	if share := computeShare([]float64{math.Inf(1), 10, 500, 30}, 240); share != 100 {
		t.Errorf("the share is %v, expected 100", share)
	}
}

func TestLinkIsBlamedOnlyForWhatMostRelaysSee(t *testing.T) {
	clean, delayed, lossy := []Hop{{QueueDelay: 45 * time.Millisecond, LossShare: 0.02}}, []Hop{{QueueDelay: time.Second}}, []Hop{{LossShare: 0.5}}
	for name, test := range map[string]struct {
		hops        []Hop
		isCongested bool
	}{
		"random loss":         {slices.Repeat(clean, 50), false},
		"a few relays":        {slices.Repeat(delayed, minRelayCount-1), false},
		"some slow relays":    {slices.Concat(slices.Repeat(clean, 10), slices.Repeat(delayed, 10), lossy, lossy), false},
		"vanished relays":     {slices.Concat(slices.Repeat([]Hop{{QueueDelay: time.Second, LossShare: 1, IsSilent: true}}, 50), slices.Repeat(clean, 5)), false},
		"a long queue":        {slices.Concat(clean, slices.Repeat(delayed, 5)), true},
		"a short, full queue": {slices.Concat(clean, clean, slices.Repeat(lossy, 5)), true},
	} {
		if IsLinkCongested(test.hops) != test.isCongested {
			t.Errorf("%s: expected %v", name, test.isCongested)
		}
	}
}
