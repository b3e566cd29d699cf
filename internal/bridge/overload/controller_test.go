package overload

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const step = 100 * time.Millisecond

// simulation is a fluid model of a link with one carrier for each session. It drops what
// exceeds bufferDuration, from all sessions in proportion to what they send.
type simulation struct {
	controller            Controller
	now                   time.Time
	capacity, queuedBytes float64
	bufferDuration        time.Duration
	demands               []float64
	// isShared models other traffic that keeps the queue full and takes no capacity.
	isShared, isStarved bool
	// randomLossShare is lost at any rate.
	randomLossShare float64
}

// outcome holds means over a run.
type outcome struct {
	rates               []float64
	use, congestedShare float64
}

func (s *simulation) run(duration time.Duration) outcome {
	result, stepCount := outcome{rates: make([]float64, len(s.demands))}, int(duration/step)
	for index := range stepCount {
		offered, offeredSum := slices.Clone(s.demands), 0.0
		for session := range offered {
			if share := s.controller.GetLimit().Share; share > 0 {
				offered[session] = min(offered[session], share)
			}
			offeredSum += offered[session]
		}
		delivered := min(s.capacity, offeredSum+s.queuedBytes/step.Seconds())
		s.queuedBytes += (offeredSum - delivered) * step.Seconds()
		droppedBytes := max(s.queuedBytes-s.capacity*s.bufferDuration.Seconds(), 0)
		s.queuedBytes -= droppedBytes
		hop := Hop{QueueDelay: time.Duration(s.queuedBytes / s.capacity * float64(time.Second)), LossShare: droppedBytes / step.Seconds() / offeredSum}
		hop.LossShare += s.randomLossShare
		if s.isShared {
			hop.QueueDelay = max(hop.QueueDelay, 2*maxQueueDelay)
		}
		var hops []Hop
		var flows []Flow
		for session, rate := range offered {
			hop.OfferedRate, hop.DeliveredRate = rate, rate*delivered/offeredSum
			hops, flows = append(hops, hop), append(flows, Flow{hop.DeliveredRate, rate < s.demands[session] || delivered < offeredSum})
			result.rates[session] += hop.DeliveredRate / float64(stepCount)
		}
		result.use += delivered / s.capacity / float64(stepCount)
		if summarizeHops(hops, nil).isCongested(0) {
			result.congestedShare += 1 / float64(stepCount)
		}
		s.now = s.now.Add(step)
		if !s.isStarved {
			s.controller.AddLinkSample(s.now, hops, nil)
		}
		if index%10 == 9 {
			s.controller.AddNodeSample(s.now, s.isStarved, flows)
		}
	}
	return result
}

func drawSimulation(t *rapid.T) (_ *simulation, totalDemand float64) {
	s := &simulation{now: time.Unix(0, 0), demands: rapid.SliceOfN(rapid.Float64Range(5e4, 1e7), MinRelayCount, 60).Draw(t, "demands")}
	s.bufferDuration = time.Duration(rapid.IntRange(20, 1000).Draw(t, "bufferMilliseconds")) * time.Millisecond
	for _, demand := range s.demands {
		totalDemand += demand
	}
	return s, totalDemand
}

func TestCongestedLinkIsSharedFairlyAndReleased(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, totalDemand := drawSimulation(t)
		for _, fraction := range rapid.SliceOfN(rapid.Float64Range(0.1, 0.7), 2, 2).Draw(t, "capacities") {
			s.capacity = fraction * totalDemand
			s.run(time.Minute)
			result, fairShare := s.run(2*time.Minute), computeShare(slices.Clone(s.demands), s.capacity)
			for index, demand := range s.demands {
				if expected := min(demand, fairShare); result.rates[index] < 0.6*expected {
					t.Fatalf("session %d got %.0f B/s, and its fair share is %.0f", index, result.rates[index], expected)
				}
			}
			if result.use < 0.8 || result.congestedShare > 0.25 {
				t.Fatalf("%.0f%% of the capacity was used, and the link was congested %.0f%% of the time", 100*result.use, 100*result.congestedShare)
			}
		}
		s.capacity = 2 * totalDemand
		s.run(time.Minute)
		if s.controller.GetLimit() != (Limit{}) {
			t.Fatalf("the limit is still %+v after a minute of spare capacity", s.controller.GetLimit())
		}
	})
}

func TestNodeDoesNotYieldToOtherTrafficOrProcesses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, totalDemand := drawSimulation(t)
		s.capacity, s.isStarved = totalDemand*rapid.Float64Range(0.1, 0.7).Draw(t, "capacity"), rapid.Bool().Draw(t, "isStarved")
		s.isShared = !s.isStarved
		if result := s.run(5 * time.Minute); result.use < 0.6 || (s.isStarved && result.use < 0.8) || s.controller.GetLimit().Share == 0 {
			t.Fatalf("%.0f%% of the capacity was used, with the limit %+v", 100*result.use, s.controller.GetLimit())
		}
	})
}

func TestCutThatDoesNotReduceTheLossIsUndone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, totalDemand := drawSimulation(t)
		s.capacity, s.randomLossShare = 2*totalDemand, rapid.Float64Range(0.06, 0.2).Draw(t, "randomLossShare")
		s.run(15 * time.Second)
		if result := s.run(2 * time.Minute); result.use < 0.499 {
			t.Fatalf("%.0f%% of the demand was delivered, with the limit %+v", 200*result.use, s.controller.GetLimit())
		}
		// Congestion still counts, beside that loss and after it.
		if rapid.Bool().Draw(t, "hasLossEnded") {
			s.randomLossShare = 0
		}
		s.capacity = totalDemand / 5
		if s.run(3 * time.Second); !s.controller.GetLimit().IsLink {
			t.Fatalf("the limit is %+v on a congested link", s.controller.GetLimit())
		}
	})
}

// The percentages of the first case are from a congested link in the lab, one for each second.
func TestRetransmissionsOfABacklogAreNoRandomLoss(t *testing.T) {
	for _, lossPercents := range [][]float64{{88, 100, 55, 25, 15, 4, 7, 16, 4, 2, 0, 0}, {24, 24, 20, 15, 12, 9, 7, 5, 3, 2, 0, 0}} {
		var detector randomLossDetector
		detector.recordCut(time.Unix(0, 0), 160e3)
		for index, percent := range lossPercents {
			if detector.addSample(time.Unix(int64(index+1), 0), linkSummary{liveCount: 20, deliveredRate: 50e3, lossShare: percent / 100}) {
				t.Errorf("the cut was undone after %d s of the losses %v", index+1, lossPercents)
			}
		}
	}
}

func TestOneBadSampleIsNoOverload(t *testing.T) {
	var controller Controller
	for index := range 20 {
		now := time.Unix(int64(index), 0)
		controller.AddLinkSample(now, slices.Repeat([]Hop{{LossShare: float64(index % 2), OfferedRate: 2e6, DeliveredRate: 1e6}}, 10), nil)
		controller.AddNodeSample(now, index%2 == 0, []Flow{{1e6, true}})
		if controller.GetLimit() != (Limit{}) {
			t.Fatalf("the limit is %+v after sample %d", controller.GetLimit(), index)
		}
	}
}

func TestStallIsABriefOverload(t *testing.T) {
	s := &simulation{now: time.Unix(0, 0), capacity: 1e6, demands: []float64{5e4}}
	s.controller.AddStall(s.now)
	if result := s.run(exitDelay - time.Second); s.controller.GetLimit().Share == 0 || result.rates[0] < 4.9e4 {
		t.Errorf("after a stall the limit is %+v, and a slow session got %.0f B/s", s.controller.GetLimit(), result.rates[0])
	}
	s.run(2 * time.Second)
	if s.controller.GetLimit() != (Limit{}) {
		t.Errorf("the limit is still %+v", s.controller.GetLimit())
	}
}

func TestShareLeavesSmallDemandsWhole(t *testing.T) {
	if share := computeShare([]float64{math.Inf(1), 10, 500, 30}, 240); share != 100 {
		t.Errorf("the share is %v, expected 100", share)
	}
}

func TestRecentDelayIsRecoveredFromTheSmoothedOne(t *testing.T) {
	const before, recent = time.Second, 200 * time.Millisecond
	after := before
	for acknowledgementCount := 1; acknowledgementCount < 10; acknowledgementCount++ {
		after += (recent - after) / 8
		if estimate := EstimateRecentDelay(before, after, 2*acknowledgementCount); (estimate - recent).Abs() > time.Millisecond {
			t.Errorf("the estimate is %v after %d acknowledgements, expected %v", estimate, acknowledgementCount, recent)
		}
	}
}

func TestLinkIsBlamedOnlyForWhatMostRelaysSee(t *testing.T) {
	clean, silent := []Hop{{QueueDelay: 45 * time.Millisecond, LossShare: 0.02, DeliveredRate: 1}}, []Hop{{QueueDelay: time.Second, LossShare: 1}}
	delayed, lossy := []Hop{{QueueDelay: time.Second, DeliveredRate: 1}}, []Hop{{LossShare: 0.5, DeliveredRate: 1}}
	for name, test := range map[string]struct {
		hops        []Hop
		isCongested bool
	}{
		"random loss":         {slices.Repeat(clean, 50), false},
		"a few relays":        {slices.Repeat(delayed, MinRelayCount-1), false},
		"some slow relays":    {slices.Concat(slices.Repeat(clean, 10), slices.Repeat(delayed, 10), lossy, lossy), false},
		"vanished relays":     {slices.Concat(slices.Repeat(silent, 50), slices.Repeat(clean, 5)), false},
		"a long queue":        {slices.Concat(clean, slices.Repeat(delayed, 5)), true},
		"a short, full queue": {slices.Concat(clean, clean, slices.Repeat(lossy, 5)), true},
	} {
		if summarizeHops(test.hops, nil).isCongested(0) != test.isCongested {
			t.Errorf("%s: expected %v", name, test.isCongested)
		}
	}
}

func TestShareRecoversSoonAfterAPauseOfTheLink(t *testing.T) {
	const demand = 500e3
	s := &simulation{now: time.Unix(0, 0), capacity: 100 * demand, bufferDuration: 200 * time.Millisecond, demands: slices.Repeat([]float64{demand}, 10)}
	s.run(5 * time.Second)
	s.capacity = 10 * MinShare
	s.run(time.Second)
	if share := s.controller.GetLimit().Share; share != MinShare {
		t.Fatalf("the share is %.0f B/s in the pause, expected %d", share, MinShare)
	}
	s.capacity = 100 * demand
	seconds := 0
	for ; s.run(time.Second).rates[0] < 0.99*demand && seconds < 60; seconds++ {
	}
	if seconds > 11 {
		t.Errorf("sessions regained their rate after %d s, expected at most 11 s", seconds)
	}
}

func TestQueuesOfRelaysAreNoCongestionOfTheLink(t *testing.T) {
	const timely, delayed = 5 * time.Millisecond, 500 * time.Millisecond
	hops := slices.Repeat([]Hop{{QueueDelay: delayed, OfferedRate: 1e5, DeliveredRate: 1e5}}, 6)
	for _, test := range []struct {
		referenceDelays []time.Duration
		isCongested     bool
	}{{[]time.Duration{timely, timely}, false}, {[]time.Duration{timely, delayed, timely}, false}, {[]time.Duration{delayed, delayed}, true}, {nil, true}} {
		var controller Controller
		for index := range 50 {
			controller.AddLinkSample(time.Unix(0, 0).Add(time.Duration(index)*step), hops, test.referenceDelays)
		}
		if limit := controller.GetLimit(); limit.IsLink != test.isCongested {
			t.Errorf("with the reference delays %v the limit is %+v", test.referenceDelays, limit)
		}
	}
}

// The samples are those of a link in the lab that holds its packets for 0.5 s in every 3 s.
func TestRepeatedPausesOfTheLinkNeitherStartNorProlongAnOverload(t *testing.T) {
	const rate = 68e3
	for _, startsCongested := range []bool{false, true} {
		var controller Controller
		now := time.Unix(0, 0)
		addSamples := func(count int, hop Hop) {
			for hop.OfferedRate = rate; count > 0; count-- {
				now = now.Add(step)
				if controller.AddLinkSample(now, slices.Repeat([]Hop{hop}, 14), nil); now.Nanosecond() == 0 {
					controller.AddNodeSample(now, false, []Flow{{Rate: rate}})
				}
			}
		}
		if startsCongested {
			addSamples(10, Hop{QueueDelay: time.Second, DeliveredRate: rate / 2})
		}
		for period := range 10 {
			addSamples(27, Hop{DeliveredRate: rate})
			addSamples(1, Hop{AckSilence: 300 * time.Millisecond, LossShare: 0.35, DeliveredRate: rate / 10})
			addSamples(1, Hop{QueueDelay: 150 * time.Millisecond, DeliveredRate: 0.6 * rate})
			if limit := controller.GetLimit(); limit != (Limit{}) && (!startsCongested || period >= 4) {
				t.Fatalf("startsCongested %t: the limit is %+v after pause %d", startsCongested, limit, period)
			}
		}
	}
}

func TestPausesOfAnIdleNodeAreNoBacklog(t *testing.T) {
	if IsBacklogged(3, 7) || !IsBacklogged(6, 7) {
		t.Errorf("3 late probes of 7 give %t and 6 give %t, expected false and true", IsBacklogged(3, 7), IsBacklogged(6, 7))
	}
}
