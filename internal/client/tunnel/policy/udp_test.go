package policy

import (
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/signaling"
)

// policedRate is 256 kbit/s.
const policedRate = 32_000

func (s *simulation) countTCPMatches() int {
	return len(filterItems(filterItems(s.policy.matches, (*match).isTCP), (*match).isHealthy))
}

func (s *simulation) isOnTCPAlone() bool {
	return s.countTCPMatches() > 0 && s.countTCPMatches() == s.getStatus().MatchCount
}

func (s *simulation) isOnUDPAlone() bool {
	return s.getStatus().IsOnRelay() && s.countMatches((*matchModel).isTCP) == 0
}

func (s *simulation) blockUDP() {
	s.isUDPBlocked, s.stunTimeout = true, 2*time.Second
	for _, m := range s.matches {
		m.isSilent = !m.isTCP()
	}
}

// runWithAndWithoutStandby passes test a connected client and its number of matches.
func runWithAndWithoutStandby(t *testing.T, test func(s *simulation, matchCount int)) {
	t.Run("standby", func(t *testing.T) { test(startWithStandby(t, 4), 1) })
	t.Run("no standby", func(t *testing.T) { test(startConnected(t, 4), 2) })
}

func TestLaunchWithoutUDPTakesATCPRelay(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.tcpSlotCount = 10
	s.blockUDP()
	s.openStream()
	s.runUntil("the stream opens", s.stunTimeout+2*answerDelay+connectDelay+3*roundTrip, s.hasOpenedStreams)
	if request := s.tcpRequests[0]; request.Kind != signaling.KindNew {
		t.Fatalf("the first request for TCP is %+v, expected that of a new session", request)
	}
	s.runFor(time.Hour)
	s.expectCount("requests for TCP", len(s.tcpRequests), 2, 2)
	s.expectCount("matches over UDP", s.grantCount-2, 2, 12)
}

func TestClientMovesToTCPWhileUDPIsBlocked(t *testing.T) {
	runWithAndWithoutStandby(t, func(s *simulation, matchCount int) {
		s.tcpSlotCount = 10
		for range 2 {
			s.blockUDP()
			s.runUntil("it is on TCP", 5*time.Second, s.isOnTCPAlone)
			s.runFor(3 * time.Minute)
			s.expectCount("matches over TCP", s.countTCPMatches(), matchCount, matchCount)
			s.isUDPBlocked = false
			s.runUntil("it has returned to UDP", stunRetryDelay+5*time.Second, s.isOnUDPAlone)
			s.runFor(time.Minute)
		}
		s.waitForMatches(matchCount, 0)
		s.expectCount("requests for TCP", len(s.tcpRequests), 2*matchCount, 2*matchCount)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	})
}

func TestClientReturnsSoonAfterALongBlock(t *testing.T) {
	s := startWithStandby(t, 4)
	s.tcpSlotCount = 1
	s.blockUDP()
	s.runFor(time.Minute)
	s.policy.retries[rendezvous.CarrierWebRTC].first.matchFailureCount = 20 // As after several hours.
	grantCount := s.grantCount
	s.runUntil("it tries a match", maxBlockedUDPDelay, func() bool { return s.grantCount > grantCount })
	s.runFor(10 * time.Second)
	s.isUDPBlocked = false
	s.runUntil("it has returned to UDP", maxMatchDelay+5*time.Second, s.isOnUDPAlone)
}

func TestLostTCPRelayIsReplacedWithoutWaitingForUDP(t *testing.T) {
	s := startConnected(t, 1)
	s.tcpSlotCount = 10
	s.blockUDP()
	s.runFor(time.Minute)
	for range 5 {
		for _, m := range s.matches {
			m.isSilent = true
		}
		s.runFor(3 * roundTrip)
		s.runUntil("it reconnects", 2*time.Second-3*roundTrip, s.isConnected)
		s.runFor(47 * time.Second)
	}
}

func TestClientWaitsOnTheStandbyForAFreeTCPSlot(t *testing.T) {
	s := startWithStandby(t, 4)
	s.blockUDP()
	s.runFor(5 * time.Minute)
	s.expectOnStandby(true)
	s.expectCount("requests for TCP", len(s.tcpRequests), 35, 80)
	s.tcpSlotCount = 1
	s.runUntil("it is on TCP", maxTCPRetryDelay+3*time.Second, s.isOnTCPAlone)
}

func TestClientMovesToTCPIfOnlySTUNPasses(t *testing.T) {
	runWithAndWithoutStandby(t, func(s *simulation, _ int) {
		s.tcpSlotCount, s.prepareRelay = 10, func(m *matchModel) { m.isSilent = !m.isTCP() }
		for _, m := range s.matches {
			m.isSilent = true
		}
		s.runUntil("it is on TCP", 5*time.Second, s.isOnTCPAlone)
		s.runFor(time.Hour)
		s.expectCount("matches in an hour", s.grantCount, 4, 25)
		s.prepareRelay = func(*matchModel) {}
		s.runUntil("it has returned to UDP", maxBlockedUDPDelay+10*time.Second, s.isOnUDPAlone)
	})
}

func TestFaultsThatSpareUDPTakeNoTCPSlot(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation){
		"lost relays":   func(s *simulation) { s.loseRelays() },
		"silent bridge": func(s *simulation) { s.setBridges(bridgeModel{isSilent: true}) },
		"outage":        func(s *simulation) { s.link.fadeEndTime = s.now.Add(40 * time.Second) },
		"one failed replacement": func(s *simulation) {
			failingIndex := s.grantCount
			s.getFirstMatch().isSilent, s.prepareRelay = true, func(m *matchModel) { m.isSilent = s.grantCount == failingIndex }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutStandby(t, func(s *simulation, _ int) {
				injectFault(s)
				s.runFor(50 * time.Second)
				s.expectCount("requests for TCP", len(s.tcpRequests), 0, 0)
			})
		})
	}
}

// getShareOfFastTime runs s for duration, and returns the share of it in which the rate was at least bulkRate.
func (s *simulation) getShareOfFastTime(duration time.Duration) float64 {
	var fastDuration time.Duration
	for range duration / tickDuration {
		if s.advance(); s.getCurrent().rate >= bulkRate {
			fastDuration += tickDuration
		}
	}
	return fastDuration.Seconds() / duration.Seconds()
}

func TestTransferLeavesThrottledUDPAndReturns(t *testing.T) {
	for name, tcpSlotCount := range map[string]int{"TCP relay": 10, "standby": 0} {
		t.Run(name, func(t *testing.T) {
			s := startWithStandby(t, 4)
			s.tcpSlotCount, s.udpRate = tcpSlotCount, policedRate
			s.startTransfer()
			s.runUntil("the rate has risen", slowUDPDuration+3*time.Second, func() bool { return s.getCurrent().rate > 4*policedRate })
			s.expectOnStandby(tcpSlotCount == 0)
			s.expectCount("percent of the time at a high rate", int(100*s.getShareOfFastTime(20*time.Minute)), 95, 100)
			s.udpRate = 1e9
			s.runUntil("it has returned to UDP", maxAvoidDuration+5*time.Second, s.isOnUDPAlone)
			s.expectCount("broken streams", s.brokenCount, 0, 0)
		})
	}
}

func TestStandbyReplacesThrottledUDPOnlyDuringATransfer(t *testing.T) {
	s := startWithStandby(t, 4)
	s.udpRate = policedRate
	s.startTransfer()
	s.runFor(10 * time.Second)
	s.expectOnStandby(true)
	s.backlogTime, s.getCurrent().rate = time.Time{}, 0
	s.runUntil("it has a relay", standbyLinger+2*time.Second, func() bool { return s.getStatus().IsOnRelay() })
}

func TestThrottledUDPIsKeptWithoutAnAlternative(t *testing.T) {
	s := startConnected(t, 4)
	s.udpRate = policedRate
	s.startTransfer()
	s.runFor(10 * time.Minute)
	s.expectCount("granted matches", s.grantCount, 2, 2)
}

func TestRelaysThatLimitATransferStartNoTrialWithoutUDP(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.tcpSlotCount, s.prepareRelay = 10, func(m *matchModel) { m.rate = bulkRate / 8 }
	s.openStream()
	s.startTransfer()
	for range time.Minute / tickDuration {
		s.advance()
		s.expectCount("TCP matches", s.countTCPMatches(), 0, 0)
	}
}

func TestNarrowLinkMakesFewTrialsWithoutUDP(t *testing.T) {
	for _, tcpSlotCount := range []int{0, 10} {
		s := startWithStandby(t, 4)
		s.tcpSlotCount, s.linkRate, s.front.useDuration = tcpSlotCount, policedRate, 0
		s.startTransfer()
		s.runFor(time.Hour)
		s.expectCount("granted matches", s.grantCount, 2, 2+2*min(tcpSlotCount, 8))
		s.expectCount("seconds on the standby", int(s.front.useDuration/time.Second), 0, 70)
		s.runUntil("it is on UDP", udpTrialDuration+5*time.Second, s.isOnUDPAlone)
	}
}

func TestPacedClientReturnsFromTCP(t *testing.T) {
	s := startWithPacedMatches(t)
	s.tcpSlotCount = 10
	s.blockUDP()
	s.runUntil("it is on TCP", 10*time.Second, s.isOnTCPAlone)
	s.runFor(5 * time.Minute)
	s.isUDPBlocked = false
	s.runUntil("it has returned to UDP", pacedTimeout+3*pacedDelay, s.isOnUDPAlone)
}

func TestRandomFaultsKeepTheInvariantsWithTCP(t *testing.T) {
	for seed := range uint64(12) {
		s := newSimulation(t, 4, seed)
		s.front.hasStandby, s.tcpSlotCount = seed%2 == 0, 3
		for range 40 {
			s.injectFault()
			if s.isUDPBlocked = false; s.random.IntN(3) > 0 {
				s.blockUDP()
			}
			s.runFor(time.Duration(s.random.ExpFloat64() * float64(3*time.Second)))
			s.expectCount("pending matches", len(s.policy.listPending()), 0, maxPendingMatches)
		}
		s.slotCount, s.notice, s.isUDPBlocked = 100, OwnerNotified{}, false
		s.setBridges(bridgeModel{})
		s.openStream()
		s.runFor(2 * time.Minute)
		if !s.isOnUDPAlone() || slices.ContainsFunc(s.policy.matches, (*match).isPending) {
			t.Fatalf("seed %d: the status is %+v with %d TCP matches, expected only working matches over UDP", seed, s.getStatus(), s.countTCPMatches())
		}
	}
}

func TestRecoveredRelayClearsTheEvidenceAgainstUDP(t *testing.T) {
	s := startWithStandby(t, 1)
	recovered := s.getFirstMatch()
	s.blockUDP()
	s.runFor(30 * time.Second)
	s.isUDPBlocked, recovered.isSilent, s.slotCount = false, false, 0
	s.runFor(20 * time.Second)
	s.expectOnStandby(false)
	s.tcpRequests, s.slotCount, recovered.isClosed = nil, 10, true
	s.runFor(10 * time.Second)
	s.expectCount("requests for TCP", len(s.tcpRequests), 0, 0)
}

func TestNarrowLinkHasOneShortTrialWithoutUDPInTwoMinutes(t *testing.T) {
	s := startWithStandby(t, 4)
	s.linkRate, s.front.useDuration = policedRate, 0
	s.startTransfer()
	s.runFor(2 * time.Minute)
	s.expectCount("seconds on the standby", int(s.front.useDuration/time.Second), 1, 5)
	s.expectCount("requests for TCP", len(s.tcpRequests), 1, 1)
}

func TestFastTransferLeavesUDPThatIsThrottledToAMegabit(t *testing.T) {
	s := startWithStandby(t, 4)
	s.tcpSlotCount, s.linkRate = 10, 1e6
	s.startTransfer()
	s.runFor(30 * time.Second)
	s.udpRate = 125_000
	s.runUntil("it is on TCP", 20*time.Second, s.isOnTCPAlone)
	s.runFor(20 * time.Second)
	s.expectCount("kB a second", int(s.getCurrent().rate/1000), 500, 1000)
}

func TestPacedFlowStaysOffUDPOnlyAfterItsSecondTrial(t *testing.T) {
	s := startWithStandby(t, 4)
	for _, expectsStandby := range []bool{false, true} {
		s.udpRate = policedRate / 2
		s.startTransfer()
		s.runUntil("it has caught up", 15*time.Second, func() bool { return s.policy.udpState == udpLeft })
		s.backlogTime, s.getCurrent().rate = time.Time{}, policedRate
		s.runFor(standbyLinger + 3*time.Second)
		s.expectOnStandby(expectsStandby)
	}
}

func TestThrottledUDPServesAgainWhileTheTCPRelayIsLost(t *testing.T) {
	for _, lossState := range []udpState{udpCompared, udpLeft} {
		s := startConnected(t, 1)
		s.tcpSlotCount, s.udpRate = 1, policedRate
		s.startTransfer()
		s.runUntil("it has left UDP", 15*time.Second, func() bool { return s.policy.udpState == lossState })
		s.runFor(tickDuration)
		s.tcpSlotCount = -1
		for _, m := range s.matches {
			m.isClosed = m.isClosed || m.isTCP()
		}
		s.runFor(2 * tickDuration)
		s.runUntil("it is on UDP", 2*time.Second, s.isOnUDPAlone)
	}
}

func TestTrialWhoseTransferEndsIsRepeatedWithTheNext(t *testing.T) {
	s := startWithStandby(t, 4)
	s.tcpSlotCount, s.udpRate = 10, policedRate
	s.startTransfer()
	s.runUntil("it has a TCP relay", 15*time.Second, func() bool { return s.policy.udpState == udpCompared })
	s.backlogTime, s.getCurrent().rate = time.Time{}, 0
	s.runFor(5 * time.Second)
	s.startTransfer()
	s.runUntil("the rate has risen", slowUDPDuration+3*time.Second, func() bool { return s.getCurrent().rate > 4*policedRate })
}

func TestTransferLeavesUDPThatIsThrottledToAMegabitFromTheStart(t *testing.T) {
	s := startWithStandby(t, 4)
	s.tcpSlotCount, s.linkRate, s.udpRate = 10, 1e6, 125_000
	s.startTransfer()
	s.runUntil("it is on TCP", 10*time.Second, s.isOnTCPAlone)
}

func TestMegabitLinkWithAQueueHasNoTrialWithoutUDP(t *testing.T) {
	s := startWithStandby(t, 4)
	s.tcpSlotCount, s.linkRate, s.isShaped = 10, 125_000, true
	s.startTransfer()
	s.runFor(10 * time.Minute)
	s.expectCount("requests for TCP", len(s.tcpRequests), 0, 0)
}

func TestNarrowLinkWithAQueueKeepsItsUDPPathsInATrialOfTCP(t *testing.T) {
	s := startWithStandby(t, 4)
	s.tcpSlotCount, s.linkRate, s.isShaped, s.front.useDuration = 10, policedRate, true, 0
	s.startTransfer()
	s.runUntil("it has a trial", 2*slowUDPDuration, func() bool { return s.policy.udpState == udpOnTrial })
	udpMatches := filterItems(s.policy.matches, (*match).isHealthy)
	for range 2 * time.Minute / tickDuration {
		s.advance()
		s.expectCount("healthy matches over UDP", len(filterItems(udpMatches, (*match).isHealthy)), len(udpMatches), len(udpMatches))
	}
	s.expectCount("milliseconds on the standby", int(s.front.useDuration.Milliseconds()), 0, 0)
	s.expectCount("matches over TCP", s.countTCPMatches(), 0, 0)
	s.expectCount("requests for TCP", len(s.tcpRequests), 1, 1)
}

func TestTransferLeavesUDPThatIsShaped(t *testing.T) {
	for tcpSlotCount, timeout := range map[int]time.Duration{10: slowUDPDuration + 3*time.Second, 0: slowUDPDuration + 2*udpTrialDuration} {
		s := startWithStandby(t, 4)
		s.tcpSlotCount, s.udpRate, s.isShaped = tcpSlotCount, policedRate, true
		s.startTransfer()
		s.runUntil("it has left UDP", timeout, func() bool { return s.policy.udpState == udpLeft })
		s.expectCount("percent of the time at a high rate", int(100*s.getShareOfFastTime(20*time.Minute)), 95, 100)
	}
}

func TestRiseOfTheRateOverUDPDecidesNoTrial(t *testing.T) {
	for name, test := range map[string]struct {
		riseState  udpState
		udpRate    float64
		expectsTCP bool
	}{
		"slow start behind a policer": {udpOnTrial, 150_000, true},
		"end of a fade":               {udpCompared, 1e9, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithStandby(t, 4)
			s.tcpSlotCount, s.linkRate, s.udpRate = 10, 1e6, policedRate
			s.startTransfer()
			s.runUntil("it has a trial", 10*time.Second, func() bool { return s.policy.udpState == test.riseState })
			s.udpRate = test.udpRate
			s.runFor(15 * time.Second)
			if s.isOnTCPAlone() != test.expectsTCP {
				t.Errorf("the client has %d TCP matches, expected it to be on TCP: %t", s.countTCPMatches(), test.expectsTCP)
			}
		})
	}
}
