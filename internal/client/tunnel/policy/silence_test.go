package policy

import (
	"slices"
	"testing"
	"time"
)

func (s *simulation) setBridges(model bridgeModel) {
	for _, node := range s.bridges {
		*node = model
	}
}

func TestLastLiveRelayIsKept(t *testing.T) {
	for _, duration := range []time.Duration{2 * time.Second, 15 * time.Second, 55 * time.Second} {
		s := startConnected(t, 1)
		s.slotCount = -1 // A waiting user would take a released slot.
		s.setBridges(bridgeModel{isSilent: true})
		s.runFor(3 * roundTrip)
		s.openStream()
		s.runFor(duration)
		s.setBridges(bridgeModel{})
		s.runUntil("the stream opens", time.Second, s.hasOpenedStreams)
		s.expectCount("created sessions", s.createdCount, 1, 1)
	}
}

func TestMatchWithAVoidTokenIsReleasedOnlyAfterABrokerRefusal(t *testing.T) {
	for _, reachesBrokers := range []bool{true, false} {
		s, ingress := startConnected(t, 1), &bridgeModel{isSilent: true}
		m := s.getFirstMatch()
		s.slotCount, s.bridges["ingress"], s.isFrontBlocked, m.ingress, m.hasVoidToken = 0, ingress, !reachesBrokers, "ingress", true
		s.runFor(8 * time.Second)
		if !reachesBrokers {
			s.runFor(30 * time.Second)
			ingress.isSilent = false
		}
		s.runUntil("it reconnects", 2*time.Second, s.isConnected)
		s.expectCount("created sessions", s.createdCount, 1, 1)
	}
}

func TestClientWithVoidTicketsKeepsItsSlotUntilLateInTheResumeWindow(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.slotCount, s.hasVoidTickets, s.prepareRelay = 1, true, func(m *matchModel) { m.hasVoidToken = true }
	s.openStream()
	s.waitForMatches(1, 5*time.Second)
	s.bridges["ingress"], s.getFirstMatch().ingress = &bridgeModel{isSilent: true}, "ingress"
	s.runFor(resumeWindow - lastReleaseTimeLeft - time.Second)
	s.expectCount("granted matches", s.grantCount, 1, 1)
	s.runUntil("it reconnects", 6*time.Second, s.isConnected)
	s.expectCount("created sessions", s.createdCount, 1, 1)
}

func TestLostIngressNeedsNoMatch(t *testing.T) {
	s := startConnected(t, 1)
	ingress := &bridgeModel{}
	s.bridges["ingress"], s.getFirstMatch().ingress = ingress, "ingress"
	s.runFor(time.Minute)
	ingress.isSilent = true
	s.runFor(pongTimeout)
	s.runUntil("it reconnects", redialDelay+2*roundTrip, s.isConnected)
	s.runFor(time.Minute)
	s.expectCount("requests", len(s.requests), 1, 1)
	s.expectCount("redials", s.redialCount, 0, 1)
}

func TestIsolatedOwnerIsDialedDirectly(t *testing.T) {
	for _, maxMatches := range []int{1, 4} {
		s := startConnected(t, maxMatches)
		s.getOwner().isIsolated, s.bridges["other"] = true, &bridgeModel{}
		s.prepareRelay = func(m *matchModel) { m.ingress = "other" } // The brokers ignore a hint to that node.
		for range 12 {
			s.getFirstMatch().isClosed = true
			for range 10 {
				s.runFor(time.Second)
				s.openStream()
			}
		}
		s.runFor(2 * resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
		s.expectCount("granted matches", s.grantCount, 13, 14)
	}
}

func TestOneWayRelayIsReplacedBeforeItIsReleased(t *testing.T) {
	for _, maxMatches := range []int{1, 4} {
		s := startConnected(t, maxMatches)
		oneWay := s.getFirstMatch()
		s.slotCount, oneWay.isOneWay = 0, true
		s.runFor(20 * time.Second)
		if oneWay.isClosed {
			t.Fatal("the relay was released before its replacement")
		}
		s.slotCount = 1
		s.runUntil("it is released", 3*time.Second+liveRelaySilence, func() bool { return oneWay.isClosed })
		s.waitForMatches(min(2, maxMatches), roundTrip)
	}
}

func TestRunOfOneWayRelaysBreaksNoStream(t *testing.T) {
	for oneWayCount, timeout := range map[int]time.Duration{3: 14 * time.Second, 22: 55 * time.Second} {
		s := startConnected(t, 1)
		s.prepareRelay = func(m *matchModel) { m.isOneWay = s.grantCount <= oneWayCount }
		s.getFirstMatch().isClosed = true
		s.runFor(roundTrip)
		s.runUntil("it reconnects", timeout, s.isConnected)
		s.waitForMatches(1, 3*time.Second)
		s.expectCount("relays reported as failed", s.failureReportCount, oneWayCount, oneWayCount)
	}
}

func TestRelaysThatBlameTheBridgeBreakNoStream(t *testing.T) {
	s := startConnected(t, 1)
	s.prepareRelay = func(m *matchModel) { m.isOneWay, m.reportsBridgeFailure = s.grantCount <= 12, s.grantCount <= 12 }
	s.getFirstMatch().isClosed = true
	s.runFor(roundTrip)
	s.runUntil("it reconnects", 55*time.Second, s.isConnected)
}

func TestRelayThatVanishesDuringItsSetupIsOverlappedEarly(t *testing.T) {
	s := startConnected(t, 1)
	s.prepareRelay = func(m *matchModel) { m.isSilent = s.grantCount == 1 }
	s.getFirstMatch().isClosed = true
	s.runUntil("a second replacement is requested", answerDelay+4*roundTrip, func() bool { return len(s.requests) == 3 })
}

func TestBridgesThatAnswerOnlyPingsCauseFewMatches(t *testing.T) {
	for _, maxMatches := range []int{1, 4} {
		s := startConnected(t, maxMatches)
		s.setBridges(bridgeModel{isDroppingPackets: true})
		s.runFor(55 * time.Second)
		s.expectCount("granted matches", s.grantCount, 2, 5)
		s.setBridges(bridgeModel{})
		s.runUntil("it reconnects", time.Second, s.isConnected)
	}
}

func TestSteadyFlowAsksAtTheFirstSuspicionAndCancels(t *testing.T) {
	s := startConnected(t, 1)
	relay := s.getFirstMatch()
	runFade := func() {
		relay.isSilent = true
		s.runFor(roundTrip + 3*tickDuration)
		relay.isSilent = false
		s.runFor(2 * time.Second)
	}
	runFade()
	s.expectCount("requests of a sparse flow", len(s.requests), 1, 1)
	s.getCurrent().rate = 16_000
	for range 10 {
		runFade()
	}
	s.expectCount("requests", len(s.requests), 2, 2)
	s.expectCount("granted matches", s.grantCount, 1, 1)
}

func TestLostOwnerCostsOneSessionWhereverTheRelaysLand(t *testing.T) {
	for seed := range uint64(8) {
		s := newSimulation(t, 4, seed)
		s.openStream()
		s.waitForMatches(2, 5*time.Second)
		owner, matchIDs := s.getCurrent().owner, s.listMatchIDs()
		s.getOwner().isSilent = true
		s.runFor(2 * roundTrip)
		s.openStream()
		s.runUntil("the stream opens", pongTimeout+redialDelay+roundTrip, s.hasOpenedStreams)
		s.expectCount("redials", s.redialCount, 0, 0)
		s.runFor(50 * time.Second)
		s.expectCount("created sessions", s.createdCount, 2, 2)
		// Another relay may reach the owner, so one is tried after each minBridgeSilence.
		s.expectCount("requests for the lost owner", s.countResumeRequests(owner), 4, 4)
		s.expectCount("other requests", len(s.requests)-s.countResumeRequests(owner), 2, 2)
		s.runFor(15 * time.Second)
		if !slices.Equal(s.listMatchIDs(), matchIDs) {
			t.Fatalf("matches are %v after the older session has ended, expected %v", s.listMatchIDs(), matchIDs)
		}
	}
}

func TestWaitingOpenLeavesALostOwnerBeforeTheRelayNotices(t *testing.T) {
	s := startConnected(t, 1)
	s.getOwner().isSilent = true
	s.runFor(roundTrip + 2*tickDuration)
	s.openStream()
	s.runUntil("the stream opens", redialDelay+2*roundTrip+10*tickDuration, s.hasOpenedStreams)
	s.expectCount("redials", s.redialCount, 1, 1)
}

func TestOpenLeavesAnOwnerThatOnlyTheRelaysFindLive(t *testing.T) {
	for _, maxMatches := range []int{1, 4} {
		s := startConnected(t, maxMatches)
		owner := s.getOwner()
		owner.isDroppingPackets, owner.isIsolated = true, true
		s.runFor(3 * roundTrip)
		s.openStream()
		s.runFor(longResumeDelay - time.Second)
		s.expectCount("redials within the relay's pong timeout", s.redialCount, 0, 0)
		s.runUntil("the stream opens", 3*time.Second, s.hasOpenedStreams)
		s.runFor(30 * time.Second)
		*owner = bridgeModel{}
		s.runFor(resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
		s.expectCount("created sessions", s.createdCount, 2, 2)
	}
}

func TestRepeatedPausesOfAnOwnerCostOneSession(t *testing.T) {
	s := startConnected(t, 4)
	owner := s.getOwner()
	for range 10 {
		owner.isSilent = true
		s.runFor(2 * roundTrip)
		s.openStream()
		s.runFor(3 * time.Second)
		owner.isSilent = false
		s.runFor(time.Second)
		for _, model := range s.sessions {
			if model != s.getCurrent() {
				model.streamCount, s.hasChanged = 0, true
			}
		}
		s.runFor(time.Second)
	}
	s.expectCount("created sessions", s.createdCount, 2, 2)
	s.expectCount("requests", len(s.requests), 2, 2)
}

func TestRealTimeFlowAsksAfterOneRoundTripWithoutAPacket(t *testing.T) {
	for maxMatches, expectedCount := range map[int]int{1: 1, 4: 0} {
		s := startConnected(t, maxMatches)
		s.getCurrent().rate = 16_000
		s.runFor(minRealTimeDuration + time.Second)
		requestCount := len(s.requests)
		// The paths stay healthy, as in a pause of the flow.
		for range 5 {
			s.now = s.now.Add(minFlowGap)
			s.decide()
			s.runFor(minRealTimeDuration + time.Second)
		}
		s.expectCount("further requests", len(s.requests)-requestCount, expectedCount, expectedCount)
	}
}

func TestFlowWithRegularPausesAsksForNothing(t *testing.T) {
	s := startConnected(t, 1)
	s.getCurrent().rate = 16_000
	for range 30 {
		s.now = s.now.Add(3 * minFlowGap)
		s.decide()
		s.runFor(tickDuration)
	}
	s.expectCount("requests", len(s.requests), 1, 1)
}

func TestOneWayRelaysOnAShortLinkCostHalfASecondEach(t *testing.T) {
	s := startConnected(t, 1)
	s.roundTrip = tickDuration
	s.runFor(2 * time.Second)
	s.prepareRelay = func(m *matchModel) { m.isOneWay = s.grantCount <= 30 }
	s.getFirstMatch().isClosed = true
	s.runFor(roundTrip)
	s.runUntil("it reconnects", liveRelaySilence+15*time.Second, s.isConnected)
}

func TestOverloadedBridgeCostsNoSpare(t *testing.T) {
	s := startConnected(t, 4)
	starved := s.getFirstMatch()
	s.getOwner().isOverloaded, starved.isOneWay = true, true
	s.runFor(80 * time.Second)
	starved.isOneWay = false
	s.waitForMatches(2, time.Second)
	s.expectCount("requests", len(s.requests), 2, 2)
}

func TestStaleOverloadNoticeBreaksNoStream(t *testing.T) {
	s := startConnected(t, 1)
	s.getOwner().isOverloaded = true
	s.prepareRelay = func(m *matchModel) { m.isOneWay = s.grantCount <= 8 }
	s.getFirstMatch().isClosed = true
	s.runFor(roundTrip)
	s.runUntil("it reconnects", 16*time.Second, s.isConnected)
}

func TestRelayThatTheOwnerHasLostGetsNoFurtherPath(t *testing.T) {
	s := startConnected(t, 4)
	lost, id := s.getFirstMatch(), s.listPathIDs()[0]
	lost.isSilent = true
	delete(s.paths, id)
	s.handle(PathEnded{PathID: id})
	s.runUntil("it is closed or has a path", time.Second, func() bool { return lost.isClosed || s.paths[id] != nil })
	s.expectCount("paths", len(s.paths), 1, 1)
}

func TestPathOpenedInAShortOutageDoesNotKeepALostRelay(t *testing.T) {
	s := startConnected(t, 4)
	lost, other, id := s.getFirstMatch(), s.matches[s.listMatchIDs()[1]], s.listPathIDs()[0]
	lost.isSilent, other.isSilent = true, true
	delete(s.paths, id)
	s.handle(PathEnded{PathID: id})
	s.runUntil("the lost relay has a path", 2*time.Second, func() bool { return s.paths[id] != nil })
	other.isSilent = false
	s.runUntil("the lost relay is closed", time.Second, func() bool { return lost.isClosed })
}

// The client's link fails after its only relay has left the paused owner, and the new ingress has refused the path.
func TestOutageDuringOwnerPauseKeepsLastSlot(t *testing.T) {
	s := startConnected(t, 1)
	relay := s.getFirstMatch()
	s.slotCount = -1 // A waiting user would take a released slot.
	s.getOwner().isSilent = true
	s.runUntil("the path is refused", 10*time.Second, func() bool { return s.policy.primary.refusal != nil })
	relay.isSilent, s.isFrontBlocked = true, true
	s.runFor(15 * time.Second)
	s.setBridges(bridgeModel{})
	relay.isSilent, s.isFrontBlocked = false, false
	s.runFor(resumeWindow)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
}

func TestSilentSpareIsKeptWhileNoBrokerAnswers(t *testing.T) {
	s := startConnected(t, 4)
	flaky, leaving := s.getFirstMatch(), s.matches[s.listMatchIDs()[1]]
	s.isFrontBlocked, flaky.isSilent = true, true
	s.runFor(40 * time.Second)
	flaky.isSilent = false
	s.runFor(5 * time.Second)
	leaving.isClosed = true
	s.runFor(2 * resumeWindow)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
}

func TestMatchesOutlastAnOutageWhileTheFrontsAreBlocked(t *testing.T) {
	for _, duration := range []time.Duration{35 * time.Second, 58 * time.Second} {
		s := startConnected(t, 4)
		s.isFrontBlocked, s.link.fadeEndTime = true, s.now.Add(duration)
		s.runFor(2 * resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
		s.waitForMatches(2, 0)
	}
}
