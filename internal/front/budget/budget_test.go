package budget

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const datagramSize = 1138

func newLimits() Limits {
	return Limits{Rate: 1e6, FlowRate: 250e3, MonthlyBytes: 1e12, MaxFlows: 4000}
}

// sender offers rate bytes a second, and sends what its flow allows.
type sender struct {
	*Flow
	rate, backlog, sentBytes float64
	blockedTickCount         int
}

type simulation struct {
	*Budget
	t       *testing.T
	now     time.Time
	senders []*sender
}

func newSimulation(t *testing.T, limits Limits, usedBytes int64) *simulation {
	now := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	return &simulation{Budget: New(limits, []Usage{{GetMonth(now), usedBytes}}, now), t: t, now: now}
}

func (s *simulation) addSenders(count int, key PrefixKey, rate float64, isEstablished bool) (added []*sender) {
	s.t.Helper()
	for range count {
		flow, refusal := s.Admit(key, false, s.now)
		if flow == nil {
			s.t.Fatalf("a flow was refused for %v", refusal)
		}
		if flow.MarkProven(); isEstablished {
			flow.MarkEstablished()
		}
		added = append(added, &sender{Flow: flow, rate: rate})
	}
	s.senders = append(s.senders, added...)
	return added
}

func (s *simulation) run(duration time.Duration) {
	for range duration / TickInterval {
		for _, current := range s.senders {
			current.backlog += current.rate * TickInterval.Seconds()
			size := min(int(current.backlog), current.GetAllowance()) / datagramSize * datagramSize
			if size > 0 && !current.TryCharge(size) {
				s.t.Fatalf("%d bytes within the allowance were not charged", size)
			} else if size == 0 && current.backlog >= datagramSize {
				current.blockedTickCount++
			}
			current.backlog, current.sentBytes = current.backlog-float64(size), current.sentBytes+float64(size)
		}
		s.now = s.now.Add(TickInterval)
		s.Advance(s.now)
	}
}

// requireRate checks the sum of the senders' rates over duration, to 10%.
func (s *simulation) requireRate(name string, senders []*sender, duration time.Duration, expected float64) {
	s.t.Helper()
	total := 0.0
	for _, current := range senders {
		total += current.sentBytes
	}
	if actual := total / duration.Seconds(); math.Abs(actual-expected) > expected/10 {
		s.t.Errorf("%s: rate is %.0f B/s, expected %.0f", name, actual, expected)
	}
}

func (s *simulation) requireRefusal(key PrefixKey, isNewSession bool, expected Refusal) {
	s.t.Helper()
	if _, actual := s.Admit(key, isNewSession, s.now); actual != expected {
		s.t.Fatalf("refusal with isNewSession %v is %v, expected %v", isNewSession, actual, expected)
	}
}

func TestPrefixesGetEqualSharesAndSparseFlowsNeverWait(t *testing.T) {
	const duration = 5 * time.Minute
	limits := newLimits()
	limits.Rate = 100e3
	s := newSimulation(t, limits, 0)
	crowd, single, sparse := s.addSenders(25, 1, 1e6, true), s.addSenders(1, 2, 1e6, true), s.addSenders(5, 1, 100, true)
	s.run(duration)
	s.requireRate("the crowded prefix", slices.Concat(crowd, sparse), duration, 50e3)
	s.requireRate("the other prefix", single, duration, 50e3)
	for _, current := range crowd {
		s.requireRate("a flow of the crowded prefix", []*sender{current}, duration, 1980)
	}
	for _, current := range sparse {
		if current.blockedTickCount > 0 {
			t.Errorf("a sparse flow has waited for %d ticks", current.blockedTickCount)
		}
	}
}

func TestEstablishedFlowsGoBeforeNewcomers(t *testing.T) {
	const duration = time.Minute
	s := newSimulation(t, newLimits(), 0)
	established, newcomers := s.addSenders(10, 1, 1e6, true), s.addSenders(10, 2, 1e6, false)
	s.run(duration)
	s.requireRate("established", established, duration, 1e6*7/8)
	s.requireRate("newcomers", newcomers, duration, 1e6/8)
	s.requireRefusal(3, true, RefusalRate)
	s.requireRefusal(3, false, RefusalNone)
	s.senders = nil
	s.run(5 * time.Second)
	s.requireRefusal(3, true, RefusalNone)
}

func TestReserveSlowsSessionsAndRefusesNewOnesUntilItIsSpent(t *testing.T) {
	limits := newLimits()
	limits.MonthlyBytes = 10e6
	s := newSimulation(t, limits, 0)
	bulk := s.addSenders(1, 1, 1e6, true)
	s.run(20 * time.Second)
	s.requireRate("one flow", bulk, 20*time.Second, limits.FlowRate)
	s.requireRefusal(2, true, RefusalNone)
	s.run(20 * time.Second)
	s.requireRefusal(2, true, RefusalVolume)
	s.requireRefusal(2, false, RefusalNone)

	bulk[0].sentBytes = 0
	s.run(time.Minute)
	s.requireRate("a flow in the reserve", bulk, time.Minute, reserveFlowRate)
	s.run(2 * time.Minute)
	if used := s.GetUsage().ByteCount; s.GetStage() != StageSpent || used > limits.MonthlyBytes+maxQuantum {
		t.Fatalf("stage is %d after %d bytes", s.GetStage(), used)
	}
	s.requireRefusal(2, false, RefusalVolume)

	s.Advance(s.now.AddDate(0, 1, 0))
	s.now = s.now.AddDate(0, 1, 0)
	s.requireRefusal(2, true, RefusalNone)
}

func TestUsageIsKeptOnlyForItsMonthOrAfterAClockStep(t *testing.T) {
	now := time.Date(2027, 1, 31, 23, 59, 0, 0, time.UTC)
	for monthOffset, expected := range map[int]int64{-1: 0, 0: 77, 1: 77, 120: 0} {
		if actual := New(newLimits(), []Usage{{GetMonth(now) + monthOffset, 77}}, now).GetUsage().ByteCount; actual != expected {
			t.Errorf("usage of %d months later counts %d bytes, expected %d", monthOffset, actual, expected)
		}
	}
}

func TestNeitherOnePrefixNorNewcomersCanSpendTheMonth(t *testing.T) {
	const duration = 15 * time.Minute
	for name, isEstablished := range map[string]bool{"one prefix": true, "newcomers": false} {
		limits := newLimits()
		limits.MonthlyBytes = 30e9
		s, divisor := newSimulation(t, limits, 0), float64(newcomerVolumeDivisor)
		for index := range 8 {
			if isEstablished {
				index, divisor = 0, prefixVolumeDivisor
			}
			s.addSenders(1, PrefixKey(1+index), 1e6, isEstablished)
		}
		s.run(duration)
		dailyBytes := 1e9 / divisor
		s.requireRate(name, s.senders, duration, dailyBytes/duration.Seconds()+8*maxFloorRate)
		if _, refusal := s.Admit(1, true, s.now); refusal == RefusalNone {
			t.Errorf("%s: a new session was admitted without volume", name)
		}
		other := s.addSenders(1, 100, 1e6, true)
		s.run(10 * time.Second)
		s.requireRate(name+": another prefix", other, 10*time.Second, limits.FlowRate)
	}
}

func TestUnprovenFlowsSpendNothingAndLockNoOtherPrefixOut(t *testing.T) {
	s := newSimulation(t, newLimits(), 0)
	for key := range PrefixKey(100) {
		for flow, _ := s.Admit(1+key, false, s.now); flow != nil; flow, _ = s.Admit(1+key, false, s.now) {
			byteCount := 0
			for ; flow.TryCharge(datagramSize); byteCount += datagramSize {
			}
			if byteCount > MaxUnprovenBytes+datagramSize {
				t.Fatalf("an unproven flow has passed %d bytes", byteCount)
			}
		}
	}
	if used := s.GetUsage().ByteCount; used != 0 {
		t.Errorf("unproven flows have spent %d bytes", used)
	}
	s.requireRefusal(1000, false, RefusalNone)
}

// Random operations, with reopening and uploads that ignore the allowance, must keep every bound.
func TestRandomOperationsStayWithinTheLimits(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		limits := Limits{Rate: 1e4 + 1e6*random.Float64(), FlowRate: 2e4 + 3e5*random.Float64(), MonthlyBytes: 1e5 + random.Int64N(3e7), MaxFlows: 1 + random.IntN(200)}
		s := newSimulation(t, limits, 0)
		startTime := s.now
		var flows []*Flow
		for range 30_000 {
			switch operation, index := random.IntN(20), random.IntN(max(len(flows), 1)); {
			case operation == 0:
				s.now = s.now.Add(time.Duration(random.Int64N(int64(2 * TickInterval))))
				s.Advance(s.now)
			case operation < 3, len(flows) == 0:
				if flow, _ := s.Admit(PrefixKey(random.ExpFloat64()*3), random.IntN(2) == 0, s.now); flow != nil {
					flows = append(flows, flow)
				}
			case operation == 3:
				flows[index].Close()
				flows = slices.Delete(flows, index, index+1)
			case operation == 4:
				flows[index].MarkProven()
			case operation == 5:
				flows[index].MarkEstablished()
			case operation < 12:
				flows[index].TryChargeInput(random.IntN(8 << 10))
			default:
				flows[index].TryCharge(flows[index].GetAllowance())
			}
			s.requireInvariants(seed, len(flows), s.now.Sub(startTime))
		}
		for _, flow := range flows {
			flow.Close()
		}
		for range 10_000 {
			s.now = s.now.Add(time.Hour)
			s.Advance(s.now)
		}
		s.Advance(s.now.AddDate(50, 0, 0))
		if s.flowCount != 0 || s.unprovenCount != 0 || len(s.prefixes) != 0 {
			t.Fatalf("seed %d: %d flows, %d unproven ones and %d prefixes are left", seed, s.flowCount, s.unprovenCount, len(s.prefixes))
		}
	}
}

func (s *simulation) requireInvariants(seed uint64, openCount int, elapsed time.Duration) {
	used, debt := float64(s.usage.ByteCount), 0.0
	for _, flow := range s.debtors {
		if debt += flow.getDebt(); max(flow.input.debt, flow.output.debt) > 3*maxQuantum {
			s.t.Fatalf("seed %d: a flow owes %.0f bytes", seed, flow.getDebt())
		}
	}
	// Each flow that has ever been open may have been forgiven less than a byte.
	if maxBytes := s.limits.Rate*(elapsed+burstDuration).Seconds() + debt + 30_000; used > maxBytes {
		s.t.Fatalf("seed %d: %.0f bytes have passed, expected at most %.0f", seed, used, maxBytes)
	}
	if used > float64(s.limits.MonthlyBytes+maxQuantum) || s.flowCount > s.limits.MaxFlows || s.flowCount < openCount {
		s.t.Fatalf("seed %d: %.0f bytes and %d flows, of which %d are open, exceed %+v", seed, used, s.flowCount, openCount, s.limits)
	}
}

func TestDivisionIsMaxMinFair(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		claims, demand := make([]claim[int], random.IntN(20)), 0.0
		for index := range claims {
			claims[index] = claim[int]{index, 100 * random.ExpFloat64()}
			demand += claims[index].demand
		}
		tokens, shares := 2000*random.Float64(), make([]float64, len(claims))
		total := divideFairly(tokens, claims, func(index int, share float64) { shares[index] = share })
		if math.Abs(total-min(tokens, demand)) > 1e-6 {
			t.Fatalf("%g of %g tokens were given for a demand of %g", total, tokens, demand)
		}
		for _, current := range claims {
			if share := shares[current.claimant]; share > current.demand || share < current.demand && share < slices.Max(shares)-1e-6 {
				t.Fatalf("a demand of %g got %g, and another got %g", current.demand, share, slices.Max(shares))
			}
		}
	}
}

func TestPrecautionsLeaveVolumeAndFlowsToOtherSessions(t *testing.T) {
	const pollSize, pollInterval, dayCount = 1000, 10 * time.Second, 10
	limits := newLimits()
	limits.MonthlyBytes = 30e9
	s := newSimulation(t, limits, 0)
	flowCount, byteCount := 0, 0.0
	for range dayCount * 24 * time.Hour / pollInterval {
		if s.now = s.now.Add(pollInterval); s.HasRoomForPrecaution(s.now) {
			flowCount++
		}
		for range flowCount {
			if s.KeepPrecaution(pollSize, s.now) {
				byteCount += pollSize
			} else {
				flowCount--
			}
		}
	}
	if dailyBytes := 1e9 * precautionPercent / 100; byteCount > (dayCount+1)*dailyBytes || byteCount < (dayCount-1)*dailyBytes {
		t.Errorf("precautions have used %.0f bytes in %d days, expected %.0f a day", byteCount, dayCount, dailyBytes)
	}

	s = newSimulation(t, limits, 0)
	s.addSenders(limits.MaxFlows*2/3, SharedPrefix, 0, true)
	if s.HasRoomForPrecaution(s.now) || !s.KeepPrecaution(pollSize, s.now) {
		t.Error("with two thirds of the flows a precaution is admitted, or one is ended")
	}
	s.addSenders(limits.MaxFlows/6, SharedPrefix, 0, true)
	if s.KeepPrecaution(pollSize, s.now) {
		t.Error("a precaution is kept while flows are short")
	}
}

func TestEachEstablishedFlowOfALostBridgeAdmitsOneReplacement(t *testing.T) {
	const flowCount, key = 3000, PrefixKey(1)
	limits := newLimits()
	limits.MaxFlows = 100_000
	s := newSimulation(t, limits, 0)
	countAdmissions := func(key PrefixKey) (count int) {
		for flow, _ := s.Admit(key, true, s.now); flow != nil; flow, _ = s.Admit(key, true, s.now) {
			flow.Close()
			count++
		}
		return count
	}
	for index := range flowCount {
		s.addSenders(1, PrefixKey(index+1), 0, true)
	}
	s.addSenders(10, key, 0, false)
	for newcomerKey := PrefixKey(flowCount + 1); countAdmissions(newcomerKey) > 0; newcomerKey++ {
	}
	for _, lost := range s.senders {
		lost.GrantReplacement(s.now)
		lost.GrantReplacement(s.now)
		lost.Close()
	}
	if count := countAdmissions(flowCount + 100); count != 0 {
		t.Errorf("a prefix that lost no flow has opened %d sessions beyond the rate", count)
	}
	for index := range flowCount - 1 {
		if count := countAdmissions(PrefixKey(index + 1)); count != 1 {
			t.Fatalf("prefix %d has opened %d sessions beyond the rate, expected 1", index+1, count)
		}
	}
	for _, expected := range []bool{true, false} {
		if s.run(replacementLifetime * 2 / 3); s.HasReplacement(flowCount, s.now) != expected {
			t.Errorf("HasReplacement is %v at %v, expected %v", !expected, s.now, expected)
		}
	}
}

func TestClaimedReplacementsAreLimitedByPrefixAndInTotal(t *testing.T) {
	s := newSimulation(t, newLimits(), 0)
	countReplacements := func(key PrefixKey) (count int) {
		for s.ClaimReplacement(key, s.now); s.HasReplacement(key, s.now); s.ClaimReplacement(key, s.now) {
			flow, refusal := s.Admit(key, true, s.now)
			if flow == nil {
				t.Fatalf("a replacement was refused for %v", refusal)
			}
			flow.Close()
			count++
		}
		return count
	}
	totalCount := countReplacements(1)
	if totalCount != prefixNewSessionBurst {
		t.Errorf("one prefix got %d replacements, expected %d", totalCount, prefixNewSessionBurst)
	}
	for key := PrefixKey(2); key < 100; key++ {
		totalCount += countReplacements(key)
	}
	if totalCount != claimBurst {
		t.Errorf("all prefixes got %d replacements, expected %d", totalCount, claimBurst)
	}
}

func TestFlowSavesItsUnusedRateAndStartsWithoutABurst(t *testing.T) {
	limits := newLimits()
	limits.Rate = 100 * limits.FlowRate
	s := newSimulation(t, limits, 0)
	held := s.addSenders(1, 1, 0, true)
	s.run(time.Minute)
	fresh := s.addSenders(1, 2, 10*limits.FlowRate, true)
	held[0].rate = 10 * limits.FlowRate
	s.run(flowBurstDuration)
	s.requireRate("the held flow", held, flowBurstDuration, 2*limits.FlowRate)
	s.requireRate("the fresh flow", fresh, flowBurstDuration, limits.FlowRate)
	held[0].sentBytes = 0
	s.run(flowBurstDuration)
	s.requireRate("the held flow after its burst", held, flowBurstDuration, limits.FlowRate)
}

func TestFlowHasNoBurstWhileTheRateIsShort(t *testing.T) {
	s := newSimulation(t, newLimits(), 0)
	held, newcomer := s.addSenders(1, 1, 0, true)[0], s.addSenders(1, 1, 0, false)[0]
	s.run(time.Minute)
	if held.GetBurstSize(s.now) != 1e6 || newcomer.GetBurstSize(s.now) != 0 {
		t.Errorf("burst sizes are %d and a newcomer's %d, expected 1 MB and 0", held.GetBurstSize(s.now), newcomer.GetBurstSize(s.now))
	}
	s.addSenders(10, 2, 1e6, true)
	if s.run(time.Second); held.GetBurstSize(s.now) != 0 {
		t.Errorf("burst size beside busy flows is %d, expected 0", held.GetBurstSize(s.now))
	}
}
