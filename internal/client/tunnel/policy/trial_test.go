package policy

import (
	"slices"
	"testing"
	"time"
)

func TestTransferGetsASpareThatCanCarryIt(t *testing.T) {
	s := newSimulation(t, 4, 1)
	// The first relay fills the client's link alone, and the next two are narrow.
	s.prepareRelay = func(m *matchModel) {
		if s.grantCount == 2 || s.grantCount == 3 {
			m.rate /= 5
		}
	}
	s.linkRate = 500_000
	s.openStream()
	s.startTransfer()
	s.runUntil("two wide relays carry it", 30*time.Second, func() bool { return s.getRelayRate() == 2*600_000 && len(s.matches) == 2 })
	grantCount := s.grantCount
	s.runFor(2 * time.Minute)
	s.expectCount("granted matches", s.grantCount, grantCount, grantCount)
}

func (s *simulation) startTransfer() { s.backlogTime, s.hasChanged = s.now, true }

func TestFurtherMatchesStayOnlyWhileTheyRaiseTheRate(t *testing.T) {
	s := startConnected(t, 4)
	s.startTransfer()
	s.waitForMatches(4, 3*time.Second)
	s.runFor(5 * time.Minute)
	s.expectCount("granted matches", s.grantCount, 4, 4)
	if !s.requests[2].IsExtraSpare {
		t.Fatalf("the third request is %+v", s.requests[2])
	}
	s.linkRate = 1e6
	s.waitForMatches(2, maxTrialDelay)
	grantCount := s.grantCount
	s.runFor(2 * time.Minute)
	s.expectCount("granted matches", s.grantCount, grantCount, grantCount)
	s.linkRate = 1e7
	s.waitForMatches(4, 3*time.Second)
	s.backlogTime = time.Time{}
	s.waitForMatches(2, transferEndDelay+roundTrip)
}

func TestBacklogAfterAnOverloadTakesNoMatchAtOnce(t *testing.T) {
	s := startConnected(t, 4)
	s.getOwner().isOverloaded = true
	s.startTransfer()
	s.runFor(time.Minute)
	s.getOwner().isOverloaded = false
	s.runFor(slowBridgeTTL / 2)
	s.expectCount("granted matches", s.grantCount, 2, 2)
	s.waitForMatches(4, slowBridgeTTL)
}

// A bridge that is short of CPU reports it only after seconds, but answers every new relay late at once.
func TestTrialThatTheBridgeAnswersLateIsNotRepeated(t *testing.T) {
	s := startConnected(t, 4)
	s.startTransfer()
	s.runFor(minTrialDelay / 2)
	s.attachDelay, s.throttleBytes, s.throttledRate = 2*time.Second, 0, 20_000
	s.runFor(slowBridgeTTL)
	s.expectCount("granted matches", s.grantCount, 4, 4)
	s.attachDelay = 0
	s.runUntil("trials resume", slowBridgeTTL, func() bool { return s.grantCount > 4 })
}

func TestShortTransfersStopTakingMatches(t *testing.T) {
	s := startConnected(t, 4)
	for range 50 {
		s.startTransfer()
		s.runFor(2 * time.Second)
		s.backlogTime = time.Time{}
		s.runFor(5 * time.Second)
	}
	s.expectCount("granted matches", s.grantCount, 2, 6)
}

func TestNarrowLinkMakesNoTrial(t *testing.T) {
	s := startConnected(t, 4)
	s.linkRate = 25_000
	s.startTransfer()
	s.runFor(10 * time.Minute)
	s.expectCount("granted matches", s.grantCount, 2, 2)
}

func TestSlowRelaysAreReplaced(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.prepareRelay = func(m *matchModel) { m.rate /= float64(1 + 24*(s.grantCount%2)) }
	s.openStream()
	s.startTransfer()
	s.runUntil("four fast relays carry it", 30*time.Second, func() bool { return s.getRelayRate() == 4*600_000 && len(s.matches) == 4 })
}

func TestThrottledFlowsAreReplaced(t *testing.T) {
	for _, maxMatches := range []int{1, 4} {
		s := startConnected(t, maxMatches)
		s.throttleBytes, s.throttledRate = 5e6, 40_000
		s.startTransfer()
		for range 5 {
			// All at once, because the policy replaces flows that are throttled one by one.
			s.runFor(5 * time.Second)
			for _, m := range s.matches {
				m.byteCount = max(m.byteCount, s.throttleBytes)
			}
			s.runUntil("every flow is throttled", time.Minute, func() bool { return s.getRelayRate() < 200_000 })
			s.runUntil("a fresh flow carries it", 6*time.Second, func() bool { return s.getRelayRate() > 500_000 })
		}
		s.expectCount("matches", len(s.matches), 1, maxMatches+2)
	}
}

// The loss on throttled flows bounds the sender's rate, so a fresh flow starts far below them.
func TestThrottledFlowsAreReplacedByMatchesThatRampUpSlowly(t *testing.T) {
	const fullRate, throttledRate, doublingInterval = 600_000, 16_000, 500 * time.Millisecond
	s := startConnected(t, 2)
	s.throttleBytes, s.throttledRate = 5e6, throttledRate
	s.startTransfer()
	s.prepareRelay = func(m *matchModel) { m.rate = 2000 }
	s.runUntil("every flow is throttled", time.Minute, func() bool { return s.getRelayRate() < 3*throttledRate })
	s.waitForMatches(4, 5*time.Second)
	for range 10 {
		s.runFor(doublingInterval)
		for _, m := range s.matches {
			m.rate = min(2*m.rate, fullRate)
		}
	}
	s.expectCount("granted matches", s.grantCount, 4, 4)
	if rate := s.getRelayRate(); rate != 2*fullRate {
		t.Fatalf("the relays can carry %.0f bytes/s, expected %d from the two fresh flows alone", rate, 2*fullRate)
	}
}

func TestFadesOfTheOwnLinkCauseFewTrials(t *testing.T) {
	s := startConnected(t, 4)
	s.startTransfer()
	for range 12 {
		s.linkRate = 800_000
		s.runFor(7 * time.Second)
		s.linkRate = 20_000
		s.runFor(3500 * time.Millisecond)
	}
	s.expectCount("granted matches", s.grantCount, 2, 5)
}

func TestFastTransferReplacesItsOnlyRelayByTheBetterOfTwo(t *testing.T) {
	for rate, expectedGrantCount := range map[float64]int{2 * minFastRate: 3, minFastRate / 2: 2} {
		s := startWithStandby(t, 1)
		s.linkRate = rate
		s.startTransfer()
		s.runFor(10 * time.Second)
		s.getFirstMatch().isSilent = true
		s.prepareRelay = func(m *matchModel) {
			if s.grantCount == 1 {
				m.rate = minFastRate / 2
			}
		}
		s.runFor(3 * roundTrip)
		s.runUntil("the relays can carry it", 2500*time.Millisecond, func() bool { return s.getRelayRate() >= rate })
		s.runFor(time.Minute)
		s.waitForMatches(1, 0)
		s.expectCount("granted matches", s.grantCount, expectedGrantCount, expectedGrantCount)
	}
}

func TestFadeCostsAFastTransferNoMatch(t *testing.T) {
	s := startConnected(t, 4)
	s.startTransfer()
	s.waitForMatches(4, 3*time.Second)
	s.runFor(time.Minute)
	matchIDs := s.listMatchIDs()
	s.link.fadeEndTime = s.now.Add(600 * time.Millisecond)
	s.runFor(10 * time.Second)
	if !slices.Equal(s.listMatchIDs(), matchIDs) {
		t.Fatalf("the matches are %v, expected %v", s.listMatchIDs(), matchIDs)
	}
}

func TestTwoReplacementsThatFillTheLinkOnlyTogetherAreNotEnough(t *testing.T) {
	s := startWithStandby(t, 1)
	s.linkRate = 2 * minFastRate
	s.startTransfer()
	s.runFor(10 * time.Second)
	s.prepareRelay = func(m *matchModel) {
		if s.grantCount < 3 {
			m.rate = 0.45 * s.linkRate
		}
	}
	s.getFirstMatch().isClosed = true
	s.runFor(time.Minute)
	if rate := s.getRelayRate(); len(s.matches) != 1 || rate < s.linkRate {
		t.Errorf("%d relays can carry %.0f bytes/s, expected one with at least %.0f", len(s.matches), rate, s.linkRate)
	}
}

func TestTwoReplacementsThatLeaveTheLinkIdleAreNotEnough(t *testing.T) {
	s := startWithStandby(t, 1)
	s.linkRate, s.hidesRelayLimits = 2*minFastRate, true
	s.startTransfer()
	s.runFor(10 * time.Second)
	s.prepareRelay = func(m *matchModel) {
		if s.grantCount < 3 {
			m.rate = 0.32 * s.linkRate
		}
	}
	s.getFirstMatch().isClosed = true
	s.runFor(time.Minute)
	if rate := s.getRelayRate(); len(s.matches) != 1 || rate < s.linkRate {
		t.Errorf("%d matches carry %.0f bytes per second, expected one with %.0f", len(s.matches), rate, s.linkRate)
	}
}

func TestFastTransferAddsReplacementsUntilOneIsWide(t *testing.T) {
	s := startWithStandby(t, 1)
	s.linkRate = 2 * minFastRate
	s.startTransfer()
	s.runFor(10 * time.Second)
	s.prepareRelay = func(m *matchModel) {
		if s.grantCount < 3 {
			m.rate = minFastRate / 5
		}
	}
	s.getFirstMatch().isClosed = true
	s.runFor(3 * tickDuration)
	s.expectCount("requests at the loss", len(s.requests)-1, 2, 2)
	s.runUntil("the relays can carry it", 5*time.Second, func() bool { return s.getRelayRate() >= s.linkRate })
	s.runFor(time.Minute)
	s.waitForMatches(1, 0)
	s.expectCount("granted matches", s.grantCount, 4, 4)
}

func TestTransferBesideAStandbyGetsAllItsRelaysAsSoonAsWithout(t *testing.T) {
	const matchCount, tolerance = 4, 500 * time.Millisecond
	measureDelay := func(s *simulation) time.Duration {
		startTime := s.now
		s.startTransfer()
		s.waitForMatches(matchCount, time.Minute)
		return s.now.Sub(startTime)
	}
	expectedDelay, delay := measureDelay(startConnected(t, matchCount)), measureDelay(startWithStandby(t, matchCount))
	if delay > expectedDelay+tolerance {
		t.Errorf("the transfer had %d matches after %v, and after %v without a standby", matchCount, delay, expectedDelay)
	}
}

func TestSlowTransferGetsItsSpareBeforeAnyTrial(t *testing.T) {
	s := startWithStandby(t, 4)
	s.getFirstMatch().rate = minFastRate / 2
	s.startTransfer()
	s.waitForMatches(2, 3*time.Second)
	s.expectCount("requests", len(s.requests), 2, 2)
}

func TestStandbyBesideThrottledUDPDoesNotPreventTheTrial(t *testing.T) {
	s := startWithStandby(t, 4)
	s.tcpSlotCount, s.linkRate = 10, 1e6
	s.startTransfer()
	s.runFor(30 * time.Second)
	s.udpRate, s.shortfallRate = 125_000, 2*minFastRate
	s.runUntil("it is on TCP", 20*time.Second, s.isOnTCPAlone)
}
