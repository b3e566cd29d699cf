package policy

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

func (s *simulation) hasStandby() bool { return s.getCurrent().isOnHealthyStandby() }

func (s *simulation) expectOnStandby(expected bool) {
	s.t.Helper()
	if status := s.getStatus(); status.State != StateConnected || status.IsOnStandby != expected {
		s.t.Fatalf("status is %+v, expected connected with IsOnStandby %t", status, expected)
	}
}

// loseRelays ends every match, and leaves no free slot.
func (s *simulation) loseRelays() {
	s.slotCount = -len(s.matches)
	for _, m := range s.matches {
		m.isClosed = true
	}
}

func TestStandbyCreatesTheSessionAndTheRelayDialsItsOwner(t *testing.T) {
	for seed := range uint64(6) {
		s := newSimulation(t, 4, seed)
		s.front.hasStandby = true
		s.openStream()
		s.runUntil("the stream opens", 2*roundTrip+3*tickDuration, s.hasOpenedStreams)
		s.runFor(tickDuration)
		s.expectOnStandby(true)
		s.runFor(time.Minute)
		s.expectOnStandby(false)
		s.expectCount("requests", len(s.requests), 1, 1)
		s.expectCount("created sessions", s.createdCount, 1, 1)
		s.expectCount("standbys", s.front.openCount, 1, 1)
		if ingress := s.getFirstMatch().ingress; ingress != s.getCurrent().owner {
			t.Fatalf("the ingress is %s, expected the owner %s", ingress, s.getCurrent().owner)
		}
	}
}

func TestSessionOnTheStandbySeeksARelayAsAResume(t *testing.T) {
	s := startWithStandby(t, 4)
	s.loseRelays()
	s.requests = nil
	s.runFor(10 * time.Minute)
	s.expectOnStandby(true)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
	s.expectCount("resume requests", s.countResumeRequests(s.getCurrent().owner), len(s.requests), len(s.requests))
	s.expectCount("requests", len(s.requests), 300, 600)
	s.slotCount = 1
	s.waitForMatches(1, retryHint+2*time.Second)
	s.expectOnStandby(false)
}

func TestNewcomerOnTheStandbyKeepsItsRankUntilStreamsWouldBreak(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.front.hasStandby, s.slotCount = true, 0
	s.openStream()
	s.runFor(time.Minute)
	s.expectOnStandby(true)
	s.expectCount("resume requests", s.countResumeRequests(s.getCurrent().owner), 0, 0)
	s.front.refusalHint = time.Minute
	s.endStandby(s.getCurrent(), StandbyEnded{Session: s.getStatus().Current})
	s.runFor(3 * retryHint)
	if request := s.requests[len(s.requests)-1]; request.Kind != signaling.KindResume {
		t.Fatalf("the request without any path is %+v, expected a resume", request)
	}
}

func TestLightUserHoldsASpareOnlyWithoutAStandby(t *testing.T) {
	s := startWithStandby(t, 4)
	s.getCurrent().rate = bulkRate / 2
	s.runFor(5 * time.Minute)
	s.expectCount("requests", len(s.requests), 1, 1)
	s.front.refusalHint = 20 * time.Second
	s.endStandby(s.getCurrent(), StandbyEnded{Session: s.getStatus().Current})
	s.runUntil("it requests a spare", 2*tickDuration, func() bool { return len(s.requests) == 2 })
	s.runFor(2 * time.Minute)
	s.waitForMatches(2, 0)
	s.expectCount("standbys", s.front.openCount, 4, 8)
	s.front.refusalHint = 0
	s.waitForMatches(1, maxMatchDelay+time.Second)
	s.expectCount("requests", len(s.requests), 2, 2)
}

func TestBulkTransferKeepsASpareBesideTheStandby(t *testing.T) {
	for name, startTransfer := range map[string]func(*simulation){
		"backlog":     func(s *simulation) { s.linkRate, s.backlogTime = bulkRate/2, s.now },
		"steady rate": func(s *simulation) { s.getCurrent().rate = 2 * bulkRate },
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithStandby(t, 4)
			startTransfer(s)
			s.waitForMatches(2, bulkDuration+3*time.Second)
			s.runFor(time.Minute)
			s.expectCount("granted matches", s.grantCount, 2, 2)
			s.backlogTime, s.getCurrent().rate = time.Time{}, 0
			s.runFor(bulkSpareTimeout - 2*time.Second)
			s.waitForMatches(2, 0)
			s.waitForMatches(1, 4*time.Second)
		})
	}
}

func TestFrontThatIsShortOfVolumeGetsASpareBesideItsStandby(t *testing.T) {
	s := startWithStandby(t, 4)
	s.getCurrent().rate = bulkRate / 2
	s.getCurrent().standby.NeedsSpare = true
	s.waitForMatches(2, bulkDuration+3*time.Second)
	checkCount := s.front.checkCount
	s.runFor(time.Minute)
	s.waitForMatches(2, 0)
	s.expectCount("standbys", s.front.openCount, 1, 1)
	s.expectCount("checks", s.front.checkCount, checkCount, checkCount)
	s.getCurrent().standby.NeedsSpare = false
	s.waitForMatches(1, bulkSpareTimeout+4*time.Second)
}

func TestIdleSessionHoldsNoStandbyAndWakesWithoutARequest(t *testing.T) {
	s := startWithStandby(t, 4)
	s.closeStreams()
	s.runFor(standbyIdleTimeout + time.Second)
	if s.getCurrent().standby != nil {
		t.Fatal("a session without streams holds a standby")
	}
	s.openStream()
	s.runUntil("it has a standby", 2*roundTrip, s.hasStandby)
	s.runFor(10 * time.Second)
	s.expectCount("requests", len(s.requests), 1, 1)

	s.closeStreams()
	s.runUntil("it is idle", 4*time.Minute, func() bool { return s.getStatus().State == StateIdle })
	s.openStream()
	s.runUntil("the stream opens", 2*roundTrip+3*tickDuration, s.hasOpenedStreams)
}

func TestSilentStreamsKeepASpareInPlaceOfTheStandby(t *testing.T) {
	s := startWithStandby(t, 4)
	s.idleDuration = time.Hour
	s.waitForMatches(2, standbyIdleTimeout+3*time.Second)
	if s.getCurrent().standby != nil {
		t.Fatal("a session without traffic holds a standby")
	}
	s.loseRelays()
	s.runFor(2 * resumeWindow)
	s.expectOnStandby(true)
}

func TestMeteredClientOpensTheStandbyOnlyForAFault(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.front.hasStandby, s.policy.config.IsMetered = true, true
	s.openStream()
	s.runUntil("the first standby is closed", 3*time.Second+standbyLinger, func() bool { return s.getCurrent().standby == nil })
	s.runFor(time.Minute)
	s.loseRelays()
	s.runUntil("it has a standby", 2*roundTrip, s.hasStandby)
	s.expectCount("standbys", s.front.openCount, 2, 2)
}

func TestThrottledClientHoldsASpareInPlaceOfTheStandby(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.front.hasStandby, s.front.isUplinkThrottled = true, true
	s.openStream()
	s.runUntil("the first standby is closed", 3*time.Second+standbyLinger, func() bool { return s.getCurrent().standby == nil })
	s.waitForMatches(2, 5*time.Second)
	s.loseRelays()
	s.runUntil("it has a standby", 2*roundTrip, s.hasStandby)
}

func TestRefusalBeforeALossDoesNotDelayTheStandby(t *testing.T) {
	s := startWithStandby(t, 1)
	s.endStandby(s.getCurrent(), StandbyEnded{Session: s.getStatus().Current, RetryAfter: time.Hour})
	s.runFor(time.Minute)
	s.expectCount("standbys", s.front.openCount, 1, 1)
	s.loseRelays()
	s.runUntil("it has a standby", 2*roundTrip, s.hasStandby)
}

func TestRefusedStandbyIsRetriedAFewTimesInTheResumeWindow(t *testing.T) {
	s := startWithStandby(t, 1)
	s.front.refusalHint = time.Hour
	s.endStandby(s.getCurrent(), StandbyEnded{Session: s.getStatus().Current})
	s.loseRelays()
	s.runFor(resumeWindow + time.Second)
	s.expectCount("broken streams", s.brokenCount, 1, 1)
	s.expectCount("standbys", s.front.openCount, 10, 40) // As many as offers.
}

func TestSilenceReportMovesOnlyNewStreams(t *testing.T) {
	s := startWithStandby(t, 4)
	first, owner := s.getCurrent(), s.getOwner()
	owner.isSilent = true
	s.runFor(silenceReportDelay + 2*tickDuration)
	s.expectCount("sessions", len(s.sessions), 1, 1)
	s.openStream()
	s.expectCount("opens that were sent to the silent owner", first.pendingOpenCount, 0, 0)
	s.runUntil("the stream opens", 2*roundTrip+3*tickDuration, s.hasOpenedStreams)
	s.runFor(50 * time.Second)
	owner.isSilent = false
	s.runFor(2 * resumeWindow)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
	s.expectCount("created sessions", s.createdCount, 2, 2)
	s.waitForMatches(1, 0)
	s.expectOnStandby(false)
}

func TestRelayThatDeliversOverridesTheSilenceReport(t *testing.T) {
	s := startWithStandby(t, 4)
	s.front.unreachableBridge = s.getCurrent().owner
	for range 60 {
		s.runFor(time.Second)
		s.openStream()
	}
	s.expectCount("created sessions", s.createdCount, 1, 1)
	s.waitForMatches(2, 0)
}

func TestNewStreamsLeaveAnOwnerThatOnlyTheStandbyReaches(t *testing.T) {
	s := startWithStandby(t, 4)
	owner := s.getCurrent().owner
	s.bridges[owner].isIsolated, s.getFirstMatch().unreachableBridge = true, owner
	s.prepareRelay = func(m *matchModel) { m.unreachableBridge = owner }
	s.runFor(2 * minBridgeSilence)
	s.openStream()
	s.runFor(5 * time.Second)
	s.expectOnStandby(false)
	s.runFor(5 * time.Minute)
	grantCount := s.grantCount
	s.runFor(10 * time.Minute)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
	s.expectCount("matches granted after five minutes", s.grantCount-grantCount, 0, 0)
}

func TestDrainCreatesItsSuccessorOverTheRelay(t *testing.T) {
	s := startWithStandby(t, 4)
	s.getOwner().isDraining = true
	s.decide()
	s.expectCount("standbys", s.front.openCount, 1, 1)
	s.runFor(time.Minute)
	s.expectCount("created sessions", s.createdCount, 2, 2)
	s.expectCount("requests", len(s.requests), 1, 1)
}

func TestPacedClientUsesTheStandbyAndKeepsOneSpare(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.front.hasStandby, s.needsPacing = true, true
	s.openStream()
	s.runUntil("the stream opens", time.Second, s.hasOpenedStreams)
	s.runFor(pacedDelay + 3*time.Second)
	s.expectOnStandby(false)
	s.idleDuration = 0
	s.runFor(5 * time.Minute)
	s.waitForMatches(pacedMatchCount-1, 0)
}

func TestBlockedUDPOnTheStandbyTakesFewSlotsAndRecovers(t *testing.T) {
	s := startWithStandby(t, 4)
	s.isUDPBlocked, s.getFirstMatch().isSilent = true, true
	s.runFor(time.Hour)
	s.expectOnStandby(true)
	s.expectCount("granted matches", s.grantCount, 3, 12)
	if failure := s.getStatus().Failure; failure == nil || !failure.IndicatesBlockedUDP() {
		t.Fatalf("the failure is %+v, expected blocked UDP", failure)
	}
	s.isUDPBlocked = false
	s.waitForMatches(1, stunRetryDelay+2*time.Second)
}

func TestClientWithoutStreamsLeavesTheStandby(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.front.hasStandby, s.slotCount = true, 0
	s.runUntil("it is idle", 4*time.Minute, func() bool { return s.getStatus().State == StateIdle && len(s.sessions) == 0 })
}

func TestOneWayRelaysDoNotKeepTrafficOnTheStandby(t *testing.T) {
	s := startWithStandby(t, 4)
	s.getFirstMatch().isOneWay = true
	s.prepareRelay = func(m *matchModel) { m.isOneWay = s.grantCount <= 3 }
	s.front.useDuration = 0
	s.runFor(time.Minute)
	s.expectOnStandby(false)
	s.expectCount("seconds on the standby", int(s.front.useDuration/time.Second), 1, 20)
}

func TestPacketLossWithAStandbyCostsFewMatches(t *testing.T) {
	s := startWithStandby(t, 4)
	s.link, s.getCurrent().rate = newMobileLink(), 16_000
	for range 120 {
		s.openStream()
		s.runFor(5 * time.Second)
	}
	s.expectCount("granted matches", s.grantCount, 1, 5)
	s.expectCount("created sessions", s.createdCount, 1, 1)
}

func TestPacedClientResumesAfterALongOutageWithoutAnOpenRelay(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.needsPacing, s.front.hasStandby = true, true
	s.openStream()
	s.runUntil("it has a relay", pacedDelay+5*time.Second, func() bool { return s.getStatus().MatchCount > 0 })
	freeSlotCount := s.slotCount
	s.loseRelays()
	s.link.fadeEndTime = s.now.Add(45 * time.Second)
	s.runFor(45 * time.Second)
	s.slotCount = freeSlotCount
	s.runUntil("it has a relay again", pacedTimeout, func() bool { return s.getStatus().MatchCount > 0 })
	s.expectCount("broken streams", s.brokenCount, 0, 0)
}

func TestMatchThatCannotRedialOutlastsAPauseInAFullPool(t *testing.T) {
	s, ingress := startWithStandby(t, 1), &bridgeModel{isSilent: true}
	m, grantCount := s.getFirstMatch(), s.grantCount
	s.slotCount, s.bridges["ingress"], m.ingress, m.hasVoidToken = 0, ingress, "ingress", true
	s.runFor(8 * time.Second)
	ingress.isSilent = false
	s.waitForMatches(1, 2*time.Second)
	s.expectCount("granted matches", s.grantCount, grantCount, grantCount)
}

func TestSessionsThatShareOneSlotDoNotStall(t *testing.T) {
	s := startWithIsolatedOwners(t, 2)
	s.front.hasStandby = true
	s.runFor(25 * time.Second)
	for _, model := range s.sessions {
		if stall := s.now.Sub(model.healthyTime); stall > 20*time.Second {
			t.Fatalf("a session has had no path for %v", stall)
		}
	}
}

func TestBlockedFrontIsNoticedWhileTheRelayStillWorks(t *testing.T) {
	s := startWithStandby(t, 4)
	s.front.checkCount = 0
	s.runFor(time.Minute)
	s.expectCount("checks in a minute of traffic", s.front.checkCount, 45, 60)
	s.isFrontBlocked = true
	s.runUntil("it requests a spare", minCheckInterval*5/4+lateCheckDelay+3*tickDuration, func() bool { return len(s.requests) == 2 })
}

func TestFrontIsNotCheckedWithoutTrafficOrBesideASpare(t *testing.T) {
	for name, prepare := range map[string]func(*simulation){
		"no traffic": func(s *simulation) { s.idleDuration = time.Hour },
		"spare":      func(s *simulation) { s.getCurrent().rate = 2 * bulkRate },
	} {
		s := startWithStandby(t, 4)
		prepare(s)
		s.runFor(10 * time.Second)
		s.front.checkCount = 0
		s.runFor(time.Minute)
		s.expectCount("checks with "+name, s.front.checkCount, 0, 0)
	}
}

func TestNewStreamLeavesAnOwnerThatTheRelayHasLeft(t *testing.T) {
	s := startWithStandby(t, 4)
	older := s.getCurrent()
	s.getOwner().isIsolated, s.getFirstMatch().unreachableBridge = true, older.owner
	s.runFor(3 * time.Second)
	s.openStream()
	s.expectCount("opens in the older session", older.pendingOpenCount, 0, 0)
	s.runUntil("the stream opens", time.Second, s.hasOpenedStreams)
}

func TestSpareIsNotReleasedForAStandbyThatHasNotOpened(t *testing.T) {
	s := startConnected(t, 4)
	s.runFor(10 * time.Second)
	s.handle(NetworkChanged{}) // The client tries the standby again, and the fronts offer none.
	s.runFor(10 * time.Second)
	s.getOwner().isDraining = true
	s.runFor(10 * time.Second)
	s.expectCount("granted matches", s.grantCount, 2, 2)
}

func TestSessionWithoutARelayLeavesAFrontThatIsCutOff(t *testing.T) {
	s := startWithStandby(t, 4)
	s.loseRelays()
	s.runFor(time.Minute)
	model := s.getCurrent()
	model.standby.isCutOff = true
	s.runFor(silenceReportDelay + roundTrip + 3*tickDuration)
	if !model.isOnHealthyStandby() || model.standby.isCutOff {
		t.Fatalf("the standby is %+v, expected a responsive one at another front", model.standby)
	}
}

func TestSilentOwnerCausesFewChangesOfFront(t *testing.T) {
	for hasRelay, maxOpenCount := range map[bool]int{true: 2, false: 8} {
		s := startWithStandby(t, 4)
		if !hasRelay {
			s.loseRelays()
		}
		owner := s.getOwner()
		owner.isSilent = true
		s.runFor(20 * time.Second)
		s.expectCount("standbys", s.front.openCount, 1, maxOpenCount)
		owner.isSilent = false
		s.runUntil("it is connected", 2*roundTrip, s.isConnected)
	}
}

func TestSparseTrafficBesideAStandbyPreparesNoOffer(t *testing.T) {
	s := startWithStandby(t, 4)
	s.runFor(time.Minute)
	s.expectCount("prepared offers", s.preparedCount, 0, 0)
	s.getCurrent().rate = minSteadyRate
	s.runFor(time.Minute)
	s.expectCount("prepared offers", s.preparedCount, 4, 5)
}

func TestRefusedSpareBacksOffBesideAStandbyAndUnderOverload(t *testing.T) {
	withStandby, overloaded := startWithStandby(t, 4), startConnected(t, 4)
	withStandby.getCurrent().rate, withStandby.slotCount = 2*bulkRate, 0
	overloaded.getOwner().isOverloaded, overloaded.slotCount, overloaded.getFirstMatch().isClosed = true, -1, true
	for _, s := range []*simulation{withStandby, overloaded} {
		s.requests = nil
		s.runFor(5 * time.Minute)
		s.expectCount("requests", len(s.requests), 6, 13)
		s.slotCount = 1
		s.waitForMatches(2, maxRefusedSpareDelay+2*time.Second)
	}
}

func TestSilenceReportOpensNoSecondStandbyWhileARelayCanConfirmIt(t *testing.T) {
	s := startWithStandby(t, 4)
	lost := s.getCurrent()
	s.handle(SessionObserved{Session: s.getStatus().Current, StreamCount: 1, ResumeTimeLeft: resumeWindow, Standby: StandbyObservation{State: PathResponsive, IsBridgeSilent: true}})
	lost.standby.IsBridgeSilent, lost.relayByteCount = true, 0
	s.openStream()
	s.expectCount("sessions", len(s.sessions), 2, 2)
	s.expectCount("standbys, of which one is the new session's", s.front.openCount, 2, 2)
}
