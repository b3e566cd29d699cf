package guess_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/guess"
)

// router models the port allocation of a symmetric NAT.
type router struct {
	random *rand.Rand
	now    time.Time
	// blockSize is 0 for a sequential router, whose counter is port.
	port, blockSize, step int
	flowRate              float64
}

func (r *router) advanceTime(duration time.Duration) {
	r.now = r.now.Add(duration)
	if r.blockSize == 0 && r.flowRate > 0 {
		for remaining := duration.Seconds() - r.random.ExpFloat64()/r.flowRate; remaining > 0; remaining -= r.random.ExpFloat64() / r.flowRate {
			r.allocatePort()
		}
	}
}

func (r *router) allocatePort() uint16 {
	if r.blockSize > 0 {
		return uint16(r.port + r.random.IntN(r.blockSize))
	}
	r.port = nat.MinGuessPort + (r.port+r.step-nat.MinGuessPort)%nat.GuessPortCount
	return uint16(r.port)
}

func (r *router) takeSample() guess.Sample {
	return guess.Sample{Address: netip.AddrPortFrom(netip.MustParseAddr("198.18.0.1"), r.allocatePort()), Time: r.now}
}

func (r *router) takeSamples() (samples []guess.Sample) {
	for range guess.SampleCount {
		r.advanceTime(10 * time.Millisecond)
		samples = append(samples, r.takeSample())
	}
	return samples
}

// runAttempt opens the mappings of plan after the signaling delay, and reports a hit.
func (r *router) runAttempt(plan guess.Plan, signalingDelay time.Duration) bool {
	r.advanceTime(signalingDelay)
	mappings := map[uint16]bool{}
	for range plan.MappingCount {
		r.advanceTime(time.Millisecond)
		mappings[r.allocatePort()] = true
	}
	for index := range plan.Guesses.CountPorts() {
		if mappings[plan.Guesses.GetPort(index)] {
			return true
		}
	}
	return false
}

func TestFirstAttemptConnectsWithFewMappings(t *testing.T) {
	const trialCount = 2000
	for name, each := range map[string]struct {
		router                    router
		minShare, maxMeanMappings float64
	}{
		"sequential":             {router{step: 1}, 1, 18},
		"sequential in steps":    {router{step: 2, flowRate: 10}, 0.99, 19},
		"sequential, 100 flows":  {router{step: 1, flowRate: 100}, 0.99, 32},
		"sequential, 300 flows":  {router{step: 1, flowRate: 300}, 0.99, 80},
		"sequential, 1000 flows": {router{step: 1, flowRate: 1000}, 0.97, 256},
		"block of 64":            {router{blockSize: 64}, 0.95, 24},
		"block of 512":           {router{blockSize: 512}, 0.99, 70},
		"block of 2048":          {router{blockSize: 2048}, 0.99, 256},
		"block of 8192":          {router{blockSize: 8192}, 0.84, 256},
		"random":                 {router{blockSize: nat.GuessPortCount}, 0.90, 1024},
	} {
		random, successCount, mappingCount := rand.New(rand.NewPCG(1, 2)), 0.0, 0.0
		for range trialCount {
			r, planner := each.router, guess.Planner{}
			r.random, r.port = random, nat.MinGuessPort+random.IntN(nat.GuessPortCount-r.blockSize+1)
			planner.SetSamples(r.takeSamples())
			plan, isPossible := planner.MakePlan(r.now, guess.Request{Methods: nat.GuessPolicy{EnablesBirthday: true}}, random.Float64())
			descriptor := nat.Descriptor{Ufrag: "ufrag", Password: "passwordpasswordpassword", Guesses: plan.Guesses}
			if err := descriptor.Validate(); !isPossible || err != nil {
				t.Fatalf("%s: plan %+v is possible: %v, with error %v", name, plan, isPossible, err)
			}
			mappingCount += float64(plan.MappingCount)
			if r.runAttempt(plan, time.Duration(300+random.IntN(1700))*time.Millisecond) {
				successCount++
			}
		}
		t.Logf("%s: %.1f%% connect with %.0f mappings", name, 100*successCount/trialCount, mappingCount/trialCount)
		if successCount/trialCount < each.minShare || mappingCount/trialCount > each.maxMeanMappings {
			t.Errorf("%s: expected at least %.0f%% with at most %.0f mappings", name, 100*each.minShare, each.maxMeanMappings)
		}
	}
}

func TestOutcomesCorrectThePlan(t *testing.T) {
	r, planner := router{random: rand.New(rand.NewPCG(1, 2)), port: 20000, step: 1}, guess.Planner{}
	planner.SetSamples(r.takeSamples())
	runAttempt := func() (mappingCount int, isConnected bool) {
		planner.AddSample(r.takeSample())
		plan, isPossible := planner.MakePlan(r.now, guess.Request{}, 0)
		isConnected = isPossible && r.runAttempt(plan, time.Second)
		planner.RecordOutcome(r.now, isConnected)
		return plan.MappingCount, isConnected
	}
	r.flowRate = 550 // The measurement saw a quiet moment.
	if _, isConnected := runAttempt(); isConnected {
		t.Fatal("the first attempt connected beyond the range of its guesses")
	}
	if mappingCount, isConnected := runAttempt(); !isConnected || mappingCount != 36 {
		t.Errorf("second attempt: connected %v with %d mappings, expected a connection with 36", isConnected, mappingCount)
	}
	r.flowRate = 0
	for range 4 {
		runAttempt()
	}
	if mappingCount, _ := runAttempt(); mappingCount != 18 {
		t.Errorf("%d mappings after five successes, expected 18 again", mappingCount)
	}
	r.flowRate = 20000
	for range 4 {
		runAttempt()
	}
	_, isPossibleNow := planner.MakePlan(r.now, guess.Request{}, 0)
	if _, isPossibleLater := planner.MakePlan(r.now.Add(time.Minute), guess.Request{}, 0); isPossibleNow || !isPossibleLater {
		t.Errorf("after four failures a plan is possible now: %v, in a minute: %v; expected false and true", isPossibleNow, isPossibleLater)
	}
}

func TestLiveMappingsAreBounded(t *testing.T) {
	for _, each := range []struct {
		blockSize, maxMappingCount int
		policy                     nat.GuessPolicy
	}{
		{0, 200, nat.GuessPolicy{}},
		{512, 200, nat.GuessPolicy{}},
		{4096, 200, nat.GuessPolicy{}},
		{4096, 200, nat.GuessPolicy{DisablesPaced: true, EnablesBirthday: true}},
		{nat.GuessPortCount, 200, nat.GuessPolicy{}},
		{nat.GuessPortCount, 2048, nat.GuessPolicy{EnablesBirthday: true}},
	} {
		r, planner := router{random: rand.New(rand.NewPCG(1, 2)), port: nat.MinGuessPort, step: 1, blockSize: each.blockSize}, guess.Planner{}
		planner.SetSamples(r.takeSamples())
		planner.RecordOutcome(r.now, false)
		openMappings := func() (mappingCount int) {
			plan, isPossible := planner.MakePlan(r.now, guess.Request{Methods: each.policy}, 0)
			for isPossible && mappingCount < plan.MappingCount && planner.ReserveMapping(r.now, plan) == 0 {
				mappingCount++
			}
			return mappingCount
		}
		mappingCount := 0
		for range 29 {
			r.advanceTime(time.Second)
			mappingCount += openMappings()
		}
		furtherCount := openMappings()
		r.advanceTime(30 * time.Second)
		if mappingCount == 0 || mappingCount > each.maxMappingCount || furtherCount > 0 || openMappings() == 0 {
			t.Errorf("%+v: %d mappings in 30 s and then %d more; expected no more until they expire", each, mappingCount, furtherCount)
		}
	}
}

func TestOtherAddressOrBlockEndsPrediction(t *testing.T) {
	r, planner := router{random: rand.New(rand.NewPCG(1, 2)), port: 20000, blockSize: 512}, guess.Planner{}
	for _, text := range []string{"198.18.0.2:20100", "198.18.0.1:40000"} {
		planner.SetSamples(r.takeSamples())
		isSameConsistent := planner.AddSample(r.takeSample())
		if planner.AddSample(guess.Sample{Address: netip.MustParseAddrPort(text)}) || !isSameConsistent || planner.GetAllocation() != guess.Unpredictable {
			t.Errorf("after a mapping at %s the allocation is %v", text, planner.GetAllocation())
		}
	}
	pooled := r.takeSamples()
	pooled[3].Address = netip.MustParseAddrPort("198.18.0.2:20100")
	planner.SetSamples(pooled)
	if planner.GetAllocation() != guess.Unpredictable {
		t.Errorf("samples on two addresses give allocation %v", planner.GetAllocation())
	}
}

func TestFurtherMatchesLeaveMappingsForAnOutage(t *testing.T) {
	for _, r := range []router{{step: 1}, {blockSize: 512}} {
		r.random, r.port = rand.New(rand.NewPCG(1, 2)), 20000
		var planner guess.Planner
		planner.SetSamples(r.takeSamples())
		matchCount := 0
		for range 20 {
			if plan, isPossible := planner.MakePlan(r.now, guess.Request{IsExtraSpare: true}, 0); isPossible {
				planner.AddMappings(r.now, plan.MappingCount)
				matchCount++
			}
		}
		plan, isPossible := planner.MakePlan(r.now, guess.Request{IsOutage: true}, 0)
		if matchCount < 2 || !isPossible || plan.Guesses.IsPaced || !r.runAttempt(plan, time.Second) {
			t.Errorf("block of %d: after %d matches the plan is %+v, expected at least 2 matches and a prediction that connects", r.blockSize, matchCount, plan)
		}
	}
}

func TestResentMappingsCountForLonger(t *testing.T) {
	r, planner := router{random: rand.New(rand.NewPCG(1, 2)), port: 20000, blockSize: 2048}, guess.Planner{}
	planner.SetSamples(r.takeSamples())
	plan, _ := planner.MakePlan(r.now, guess.Request{}, 0)
	var delay time.Duration
	for delay == 0 {
		delay = planner.ReserveMapping(r.now, plan)
	}
	if expected := plan.ExpectedDuration + 30*time.Second; delay != expected {
		t.Errorf("the budget has room after %v, expected %v", delay, expected)
	}
}

func TestOutageAllowsForABusierNAT(t *testing.T) {
	for _, isOutage := range []bool{false, true} {
		r, planner := router{random: rand.New(rand.NewPCG(1, 2)), port: 20000, step: 1}, guess.Planner{}
		planner.SetSamples(r.takeSamples())
		plan, _ := planner.MakePlan(r.now, guess.Request{IsOutage: isOutage}, 0)
		r.flowRate = 800
		if isConnected := r.runAttempt(plan, time.Second); isConnected != isOutage {
			t.Errorf("with IsOutage %v, plan %+v connected: %v", isOutage, plan, isConnected)
		}
	}
}

func TestDelayedRequestLeavesABusyCounterSequential(t *testing.T) {
	for offsets, expected := range map[[guess.SampleCount]uint16]guess.Allocation{
		{0, 4, 30, 29, 35, 41, 60, 64}:        guess.Sequential,
		{0, 40, 9, 14, 35, 41, 60, 64}:        guess.Sequential,
		{41, 4, 60, 29, 0, 64, 35, 30}:        guess.Block,
		{0, 40, 300, 290, 350, 410, 460, 500}: guess.Block,
	} {
		var samples []guess.Sample
		for _, offset := range offsets {
			samples = append(samples, guess.Sample{Address: netip.AddrPortFrom(netip.MustParseAddr("198.18.0.1"), 20000+offset)})
		}
		var planner guess.Planner
		planner.SetSamples(samples)
		if actual := planner.GetAllocation(); actual != expected {
			t.Errorf("port offsets %v give allocation %v, expected %v", offsets, actual, expected)
		}
	}
}

// runDistantAttempt is runAttempt for a NAT beyond the burst's low TTL, whose mappings open at the resends. If the
// first right guess follows its mapping's check, the relay's router changes the source port of that guess and all later ones.
func (r *router) runDistantAttempt(plan guess.Plan, signalingDelay time.Duration) bool {
	answerTime, resendDelays := r.now.Add(signalingDelay), map[uint16]time.Duration{}
	resendChecks := func(delay time.Duration, mappingCount int) {
		r.advanceTime(answerTime.Add(delay).Sub(r.now))
		for range mappingCount {
			r.advanceTime(time.Millisecond / 2)
			resendDelays[r.allocatePort()] = delay
		}
	}
	resendChecks(plan.ExpectedDuration, plan.MappingCount-plan.LateResendCount)
	resendChecks(plan.GetMaxDuration(), plan.LateResendCount)
	for index := range plan.Guesses.CountPorts() {
		if delay, isMapped := resendDelays[plan.Guesses.GetPort(index)]; isMapped {
			return nat.GetGuessDuration(index) <= delay
		}
	}
	return false
}

// reservePlan measures the router as an offer after a failure does, and reserves the mappings of the next plan.
func (r *router) reservePlan(planner *guess.Planner) (_ guess.Plan, isPossible bool) {
	planner.SetSamples(r.takeSamples())
	planner.AddMappings(r.now, guess.SampleCount)
	plan, isPossible := planner.MakePlan(r.now, guess.Request{}, 0)
	for index := 0; isPossible && index < plan.MappingCount; index++ {
		planner.ReserveMapping(r.now, plan)
	}
	return plan, isPossible
}

func TestRetryConnectsThroughADistantBusyNAT(t *testing.T) {
	const clientCount, minConnectedCount = 1000, 850
	connectedCount := 0
	for seed := range uint64(clientCount) {
		r, planner := router{random: rand.New(rand.NewPCG(seed, 2)), port: 20000, step: 1, flowRate: 300}, guess.Planner{}
		for range 2 {
			if plan, isPossible := r.reservePlan(&planner); isPossible && r.runDistantAttempt(plan, 300*time.Millisecond) {
				connectedCount++
				break
			}
			planner.RecordOutcome(r.now, false)
		}
	}
	if connectedCount < minConnectedCount {
		t.Errorf("%d of %d clients connected in two attempts, expected at least %d", connectedCount, clientCount, minConnectedCount)
	}
}

func TestLastAttemptBeforeASuspensionWaitsForMappings(t *testing.T) {
	for flowRate, expectsWait := range map[float64]bool{0: false, 300: true} {
		r, planner := router{random: rand.New(rand.NewPCG(1, 2)), port: 20000, step: 1, flowRate: flowRate}, guess.Planner{}
		planner.AddMappings(r.now, 150)
		for range 3 {
			planner.RecordOutcome(r.now, false)
		}
		if _, isPossible := r.reservePlan(&planner); isPossible == expectsWait {
			t.Errorf("flowRate %v: isPossible is %t with 150 live mappings, expected %t", flowRate, isPossible, !expectsWait)
		}
		r.advanceTime(guess.MappingLifetime)
		if _, isPossible := r.reservePlan(&planner); !isPossible {
			t.Errorf("flowRate %v: isPossible is false after the mappings have expired, expected true", flowRate)
		}
	}
}

func TestFailuresDoNotSuspendGuessingInAnOutage(t *testing.T) {
	for _, r := range []router{{step: 1}, {step: 1, flowRate: 300}, {blockSize: 512}, {blockSize: nat.GuessPortCount}} {
		r.random, r.port = rand.New(rand.NewPCG(1, 2)), nat.MinGuessPort
		var planner guess.Planner
		planner.SetSamples(r.takeSamples())
		planner.AddMappings(r.now, 150)
		for range 4 {
			planner.RecordOutcome(r.now, false)
		}
		for _, isOutage := range []bool{false, true} {
			if _, isPossible := planner.MakePlan(r.now, guess.Request{IsOutage: isOutage}, 0); isPossible != isOutage {
				t.Errorf("blockSize %d, flowRate %v, IsOutage %t: isPossible is %t after four failures, expected %t", r.blockSize, r.flowRate, isOutage, isPossible, isOutage)
			}
		}
	}
}
