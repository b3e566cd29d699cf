package budget

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// busySession sends requests and takes responses at every tick, whatever its flow allows.
type busySession struct {
	*Flow
	inputTime, outputTime time.Time
}

// runSessions fails if a flow that is not starved passes nothing in one direction for maxWait. It closes
// the starved ones, and returns the others.
func (s *simulation) runSessions(sessions []*busySession, duration, maxWait time.Duration) []*busySession {
	s.t.Helper()
	for range duration / TickInterval {
		for _, current := range sessions {
			current.TryChargeOverhead(550)
			if current.TryChargeInput(datagramSize) {
				current.inputTime = s.now
			}
			if size := current.GetAllowance(); size >= datagramSize && current.TryCharge(size) {
				current.outputTime = s.now
			}
			if inputWait, outputWait := s.now.Sub(current.inputTime), s.now.Sub(current.outputTime); max(inputWait, outputWait) > maxWait {
				s.t.Fatalf("%+v: a flow has passed no request for %v and no response for %v", s.limits, inputWait, outputWait)
			}
		}
		if s.now = s.now.Add(TickInterval); s.Advance(s.now) {
			sessions = s.closeStarved(sessions)
		}
	}
	return sessions
}

// closeStarved returns the other sessions.
func (s *simulation) closeStarved(sessions []*busySession) []*busySession {
	return slices.DeleteFunc(sessions, func(current *busySession) bool {
		isStarved := current.IsStarved(s.now)
		if isStarved {
			current.Close()
		}
		return isStarved
	})
}

func (s *simulation) addSessions(count int, key PrefixKey, isEstablished bool) (added []*busySession) {
	for _, current := range s.addSenders(count, key, 0, isEstablished) {
		added = append(added, &busySession{current.Flow, s.now, s.now})
	}
	return added
}

func TestEveryFlowMovesInBothDirectionsUnlessItIsStarved(t *testing.T) {
	fulltier.Require(t)
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		limits := Limits{Rate: 1e4 * float64(int(1)<<random.IntN(13)), FlowRate: 250e3, MonthlyBytes: 1e10, MaxFlows: 4000}
		s := newSimulation(t, limits, random.Int64N(9e9))
		var sessions []*busySession
		for key := range PrefixKey(1 + random.IntN(8)) {
			sessions = append(sessions, s.addSessions(1<<random.IntN(8), 1+key, random.IntN(3) > 0)...)
		}
		count := len(sessions)
		if sessions = s.runSessions(sessions, time.Minute, 10*time.Second); len(sessions) < min(count, int(s.front.rate/floorRate)) {
			t.Errorf("seed %d: %d of %d flows are left at %.0f B/s", seed, len(sessions), count, s.front.rate)
		}
	}
}

func TestUploadLeavesTheReserveHalfOfItsRateForResponses(t *testing.T) {
	s := newSimulation(t, newLimits(), newLimits().MonthlyBytes/100*85)
	download := s.addSenders(1, 1, 1e6, true)
	for range time.Minute / TickInterval {
		download[0].TryChargeInput(datagramSize)
		s.run(TickInterval)
	}
	s.requireRate("responses beside an upload", download, time.Minute, reserveFlowRate/2)
}

func TestPrefixWithoutOverdraftKeepsWhatItsRefillCarries(t *testing.T) {
	fulltier.Require(t)
	const userCount, key = 400, PrefixKey(1)
	s := newSimulation(t, Limits{Rate: 5e7, FlowRate: 250e3, MonthlyBytes: 1e11, MaxFlows: 50_000}, 0)
	sessions := s.addSessions(userCount, key, true)
	if sessions = s.runSessions(sessions, time.Minute, 10*time.Second); len(sessions) != userCount || s.prefixes[key].volume.tokens > maxQuantum {
		t.Fatalf("%d flows and %.0f bytes of the day's part are left, expected all and none", len(sessions), s.prefixes[key].volume.tokens)
	}
	s.requireRefusal(key, true, RefusalPrefix)
	s.addSessions(1, key, true)[0].Close()

	s.prefixes[key].volume.overdraft.tokens = 1e6
	sessions = s.runSessions(sessions, 20*time.Second, 10*time.Second)
	if refillRate := s.prefixes[key].volume.rate * 4 / 3; float64(len(sessions))*floorRate > refillRate {
		t.Errorf("%d flows stay on a refill of %.0f B/s", len(sessions), refillRate)
	}
	s.requireRefusal(key, false, RefusalPrefix)
	if s.run(2 * time.Minute); s.flowCount != len(sessions) {
		t.Errorf("%d slots are in use by %d open flows", s.flowCount, len(sessions))
	}
	s.requireRefusal(2, true, RefusalNone)
}

func TestShortageOfFloorsStarvesOnlyBusyFlowsOfTheLargestPrefix(t *testing.T) {
	const duration, floorCount, crowdKey = 2 * time.Minute, 20, PrefixKey(1)
	limits := newLimits()
	limits.Rate = floorCount * minFloorRate
	s := newSimulation(t, limits, 0)
	crowd := s.addSessions(2*floorCount, crowdKey, true)
	s.senders = nil
	s.addSenders(1, crowdKey, 200, true)
	s.addSenders(1, 2, 200, true)
	single := s.addSenders(1, 3, 1e6, true)
	for tickIndex := range duration / TickInterval {
		if tickIndex == duration/TickInterval/2 {
			s.requireRefusal(crowdKey, false, RefusalRate)
			s.addSenders(1, 4, 200, true)
		}
		for _, current := range crowd {
			current.TryCharge(current.GetAllowance())
		}
		s.run(TickInterval)
		crowd = s.closeStarved(crowd)
		if slices.ContainsFunc(s.senders, func(current *sender) bool {
			return current.IsStarved(s.now) || current.rate < floorRate && current.blockedTickCount > 0
		}) {
			t.Fatalf("at tick %d a sparse flow has waited, or a flow outside the crowd is starved", tickIndex)
		}
	}
	s.requireRate("the busy flow of another prefix", single, duration, minFloorRate)
	if expected := floorCount - len(s.senders); len(crowd) < expected || len(crowd) >= floorCount {
		t.Errorf("%d flows of the crowd are left, expected %d to %d", len(crowd), expected, floorCount-1)
	}
}

func TestShortageOfFloorsAmongSingleFlowsRefusesEveryPrefix(t *testing.T) {
	const floorCount = 20
	limits := newLimits()
	limits.Rate = floorCount * minFloorRate
	s := newSimulation(t, limits, 0)
	var sessions []*busySession
	for key := range PrefixKey(2 * floorCount) {
		sessions = append(sessions, s.addSessions(1, 1+key, true)...)
	}
	if sessions = s.runSessions(sessions, time.Minute, 10*time.Second); len(sessions) != floorCount {
		t.Errorf("%d flows are left, expected %d", len(sessions), floorCount)
	}
	s.requireRefusal(100, false, RefusalRate)
}

// The workload is that of TestPrefixesGetEqualSharesAndSparseFlowsNeverWait, with a crowd whose floors exceed its share.
func TestFloorsOfACrowdedPrefixPrecedeTheSharesOfOthers(t *testing.T) {
	const duration = 5 * time.Minute
	limits := newLimits()
	limits.Rate = 100e3
	s := newSimulation(t, limits, 0)
	busy, sparse := slices.Concat(s.addSenders(100, 1, 1e6, true), s.addSenders(1, 2, 1e6, true)), s.addSenders(5, 1, 100, true)
	s.run(duration)
	s.requireRate("all flows", s.senders, duration, limits.Rate)
	for _, current := range busy {
		if rate := current.sentBytes / duration.Seconds(); rate < minFloorRate {
			t.Errorf("a busy flow has %.0f B/s, expected at least %d", rate, minFloorRate)
		}
	}
	if slices.ContainsFunc(sparse, func(current *sender) bool { return current.blockedTickCount > 0 }) {
		t.Error("a sparse flow has waited")
	}
}

// A front learns only after the admission that a session is a newcomer.
func TestNewcomersGainNoVolumeByReopening(t *testing.T) {
	const duration, userCount, reopenInterval = 10 * time.Minute, 50, 4 * time.Second
	s := newSimulation(t, newLimits(), 0)
	s.newcomers = newVolume(newBucket(1000, minVolumeBurst, s.now))
	s.newcomers.tokens, s.newcomers.overdraft.tokens = 0, 0
	sessions := make([][]*busySession, userCount)
	for range duration / reopenInterval {
		for index := range sessions {
			if len(sessions[index]) == 0 {
				sessions[index] = s.addSessions(1, PrefixKey(1+index), false)
			}
		}
		s.runSessions(slices.Concat(sessions...), reopenInterval, 3*reopenInterval)
		for index := range sessions {
			sessions[index] = slices.DeleteFunc(sessions[index], func(current *busySession) bool { return current.isClosed })
		}
	}
	// Each flow may owe three quanta in each of its three accounts.
	maxBytes := (s.newcomers.rate+s.newcomers.overdraft.rate)*duration.Seconds() + userCount*9*minQuantum
	if usedBytes := float64(s.usage.ByteCount); usedBytes > maxBytes {
		t.Errorf("the newcomers have used %.0f bytes, expected at most %.0f", usedBytes, maxBytes)
	}
	s.senders = nil
	established := s.addSenders(1, 1, 1e6, true)
	s.run(10 * time.Second)
	s.requireRate("an established flow", established, 10*time.Second, s.limits.FlowRate)
}
