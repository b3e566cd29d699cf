package budget

import (
	"math"
	"testing"
	"time"
)

// userKind has what one user of lab/scale/operator-load.yaml costs a direct front, in bytes a second.
type userKind struct{ share, rate, lossCost, lossCostWithSpare float64 }

// runMonth has peakCount users in the evening and half as many at night. It returns the share of them that held a
// spare at the last peak, and the used share of the default volume.
func runMonth(t *testing.T, peakCount float64) (spareShare, usedShare float64) {
	const monthlyBytes, probeCost, pingSize, step = 1e12, 345.0 / 30, 120, time.Minute
	kinds := []userKind{{0.6, 30, 15, 1}, {0.25, 8000, 130, 6}, {0.14, 30_000, 400, 16}, {0.01, 320_000, 0, 160}}
	limits := Limits{Rate: 1e9, FlowRate: 1e9, MonthlyBytes: monthlyBytes, MaxFlows: 50_000}
	s := newSimulation(t, limits, 0)
	flow := s.addSenders(1, SharedPrefix, 0, true)[0]
	if advice := s.GetAdvice(s.now); advice != (Advice{}) {
		t.Errorf("with the whole volume the advice is %+v, expected none", advice)
	}
	for endTime := s.now.AddDate(0, 1, 0).Add(-step); s.now.Before(endTime); s.now = s.now.Add(step) {
		s.Advance(s.now)
		advice, precautionCost, lossCost := s.GetAdvice(s.now), probeCost, 0.0
		spareShare = 0
		for _, kind := range kinds {
			if kind.lossCost == 0 || advice.NeedsSpare && kind.rate >= advice.SpareRate {
				spareShare, lossCost = spareShare+kind.share, lossCost+kind.share*kind.lossCostWithSpare
			} else {
				precautionCost += kind.share * pingSize / max(advice.CheckInterval, time.Second).Seconds()
				lossCost += kind.share * kind.lossCost
			}
		}
		userSeconds := peakCount * (3 + math.Cos(2*math.Pi*float64(s.now.Hour())/24)) / 4 * step.Seconds()
		if !s.KeepPrecaution(int(userSeconds*precautionCost), s.now) || !s.HasRoomForPrecaution(s.now) {
			t.Fatalf("precautions are refused on %v, with advice %+v", s.now, advice)
		}
		flow.output.debt = 0 // One flow stands for all, so its share of the rate does not apply.
		flow.TryCharge(int(userSeconds * (precautionCost + lossCost)))
	}
	return spareShare, float64(s.GetUsage().ByteCount) / monthlyBytes
}

func TestDefaultVolumeHoldsEveryPrecautionAllMonth(t *testing.T) {
	for _, expected := range []struct{ peakCount, maxSpareShare float64 }{{2000, 0.01}, {4000, 0.15}, {8000, 0.4}, {16_000, 1}} {
		spareShare, usedShare := runMonth(t, expected.peakCount)
		if spareShare > expected.maxSpareShare+1e-9 || usedShare > 1-ReservePercent/100.0 {
			t.Errorf("of %g users %.2f hold a spare and they use %.2f of the volume, expected at most %g and none of the reserve", expected.peakCount, spareShare, usedShare, expected.maxSpareShare)
		}
	}
}

func TestSessionsWithoutARelayDisplacePrecautions(t *testing.T) {
	s := newSimulation(t, Limits{Rate: 1e7, FlowRate: 1e5, MonthlyBytes: 3e10, MaxFlows: 4000}, 0)
	s.addSenders(100, SharedPrefix, 1e5, true)
	s.run(40 * time.Second)
	if advice := s.GetAdvice(s.now); !advice.NeedsSpare || advice.SpareRate != 0 || !s.HasRoomForPrecaution(s.now) {
		t.Errorf("after half of a day's volume the advice is %+v, expected a spare at any rate and room for a precaution", advice)
	}
	if s.run(40 * time.Second); s.HasRoomForPrecaution(s.now) {
		t.Error("a precaution is admitted after a whole day's volume")
	}
}

func TestLastingDemandGetsAQuarterOfTheRate(t *testing.T) {
	const rate = 5e7
	s := newSimulation(t, Limits{Rate: rate, FlowRate: 1e6, MonthlyBytes: 3e10, MaxFlows: 4000}, 0)
	senders := s.addSenders(100, SharedPrefix, 1e6, true)
	s.run(10 * time.Second)
	s.requireRate("a burst", senders, 10*time.Second, rate)
	s.run(10 * time.Second)
	for _, current := range senders {
		current.sentBytes = 0
	}
	s.run(10 * time.Second)
	s.requireRate("a lasting demand", senders, 10*time.Second, rate/lastingRateDivisor)
}

func TestPrecautionsLeaveAPrefixsFlowsAndVolumeToOtherSessions(t *testing.T) {
	s := newSimulation(t, Limits{Rate: 1e8, FlowRate: 1e7, MonthlyBytes: 3e10, MaxFlows: 800}, 0)
	var precautions []*sender
	for s.HasPrefixRoomForPrecaution(1, s.now) {
		precautions = append(precautions, s.addSenders(1, 1, 0, true)...)
	}
	if len(precautions) != 51 || precautions[0].IsPrefixShort(s.now) {
		t.Errorf("%d precautions were admitted, expected 51 that stay", len(precautions))
	}
	if s.addSenders(30, 1, 0, true); !precautions[0].IsPrefixShort(s.now) {
		t.Error("a precaution stays while its prefix has 81 of 101 flows")
	}
	precaution := s.addSenders(1, 2, 0, true)[0]
	s.addSenders(10, 2, 1e7, true)
	if s.run(10 * time.Second); s.HasPrefixRoomForPrecaution(2, s.now) || !precaution.IsPrefixShort(s.now) {
		t.Error("a precaution is admitted or stays after its prefix has used a day's volume")
	}
}
