package policy

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func (s *simulation) expectCount(name string, count, minCount, maxCount int) {
	s.t.Helper()
	if count < minCount || count > maxCount {
		s.t.Fatalf("%d %s, expected %d to %d", count, name, minCount, maxCount)
	}
}

func (s *simulation) waitForMatches(count int, timeout time.Duration) {
	s.t.Helper()
	s.runUntil(fmt.Sprint("it holds ", count, " matches"), timeout, func() bool { return s.getStatus().MatchCount == count && len(s.matches) == count })
}

func TestSpareAndSessionFollowTheStreams(t *testing.T) {
	s := startConnected(t, 4)
	if spare := s.requests[1]; s.requests[0].Kind != signaling.KindNew || spare.Kind != signaling.KindSpare || spare.IsExtraSpare ||
		spare.OwnerHint != s.getCurrent().owner || len(spare.AvoidDomains) != 1 {
		t.Fatalf("requests are %+v", s.requests)
	}
	s.runFor(10 * time.Minute)
	s.expectCount("requests", len(s.requests), 2, 2)
	s.closeStreams()
	s.runFor(spareIdleTimeout - time.Second)
	s.waitForMatches(2, 0)
	s.waitForMatches(1, 2*time.Second)
	s.waitForMatches(0, 3*time.Minute)
	s.advance()
	if s.getStatus().State != StateIdle || !s.deadline.IsZero() {
		t.Fatalf("status %+v with deadline %v, expected idle without one", s.getStatus(), s.deadline)
	}
	s.openStream()
	s.runUntil("the stream opens", 2*time.Second, s.hasOpenedStreams)
}

func TestLostSpareIsReplacedAtOnceAndAfterEachHint(t *testing.T) {
	s := startConnected(t, 4)
	s.slotCount, s.getFirstMatch().isSilent = -1, true
	s.runUntil("a replacement is requested", 5*roundTrip, func() bool { return len(s.requests) == 3 })
	s.runFor(5 * time.Minute)
	s.slotCount = 1
	s.waitForMatches(2, retryHint+2*answerDelay+connectDelay+2*roundTrip)
	s.expectCount("cut reports", s.failureReportCount, 1, 1)
}

func TestOnlyMatchIsReplacedWithinTwoSeconds(t *testing.T) {
	s := startConnected(t, 1)
	s.getFirstMatch().isSilent = true
	s.runFor(3 * roundTrip)
	s.runUntil("it reconnects", 2*time.Second-3*roundTrip, s.isConnected)
	if request := s.requests[1]; request.Kind != signaling.KindResume || request.OwnerHint != s.getCurrent().owner || s.preparedCount == 0 {
		t.Fatalf("request %+v after %d prepared offers", request, s.preparedCount)
	}
	s.waitForMatches(1, 6*time.Second)
}

func TestExitingRelayCarriesUntilItIsReplaced(t *testing.T) {
	s := startConnected(t, 1)
	exiting := s.getFirstMatch()
	s.slotCount = 0
	exiting.isExiting, s.hasChanged = true, true
	s.runFor(5 * time.Second)
	if exiting.isClosed {
		t.Fatal("the only relay was closed")
	}
	s.slotCount = 1
	s.runUntil("it is closed", 3*time.Second, func() bool { return exiting.isClosed && s.isConnected() })
}

func TestOwnerTakesBackASpare(t *testing.T) {
	s := startConnected(t, 4)
	s.paths[s.listPathIDs()[1]].isRetiring = true
	s.waitForMatches(1, 5*tickDuration)
	s.runFor(returnedSlotDelay - 6*tickDuration)
	s.expectCount("requests", len(s.requests), 2, 2)
	s.waitForMatches(2, 3*time.Second)
}

func TestSessionWithoutStreamsReleasesAScarceSlot(t *testing.T) {
	s := startConnected(t, 1)
	s.notice.IsScarce = true
	s.runFor(time.Minute)
	s.waitForMatches(1, 0)
	s.closeStreams()
	s.waitForMatches(0, scarceIdleTimeout+roundTrip)

	// A user whose dial ended during the wait gets time to dial again.
	s.slotCount = 0
	s.openStream()
	s.runFor(30 * time.Second)
	s.closeStreams()
	s.runFor(20 * time.Second)
	s.slotCount = 1
	s.runUntil("it connects", 3*time.Second, s.isConnected)
	s.runFor(firstUseTimeout - time.Second)
	s.waitForMatches(1, 0)
	s.waitForMatches(0, 2*time.Second)
}

func TestStatusNamesAFullPoolUntilASlotIsGranted(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.slotCount = 0
	s.runFor(10 * time.Minute)
	if failure := s.getStatus().Failure; failure == nil || failure.GetRetryAfter() != retryHint {
		t.Fatalf("the failure is %+v, expected a shortage", failure)
	}
	s.slotCount = 1
	s.runUntil("a slot is granted", retryHint+2*answerDelay, func() bool { return s.grantCount == 1 })
	if status := s.getStatus(); status.Failure != nil || status.State != StateConnecting {
		t.Fatalf("status is %+v after the grant", status)
	}
}

func TestOpenRelayIsLeftWithoutAnInterruption(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.prepareRelay = func(m *matchModel) { m.isOpenRelay = !m.AvoidsOpenRelay }
	s.openStream()
	s.runUntil("it connects", 2*time.Second, s.isConnected)
	s.notice.MustReleaseOpenRelays = true
	s.runUntil("it has moved", 3*time.Second, func() bool { return !s.isConnected() || !s.getFirstMatch().isOpenRelay })
	s.waitForMatches(1, 0)
}

func TestDrainNeedsNoFreeSlot(t *testing.T) {
	s := startConnected(t, 1)
	old := s.getCurrent()
	s.slotCount, s.getOwner().isDraining = 0, true
	s.openStream()
	s.runUntil("the stream opens", 3*roundTrip, s.hasOpenedStreams)
	if s.getCurrent().owner == old.owner || old.streamCount != 1 {
		t.Fatalf("the old session has %d streams, and the new one is on %s", old.streamCount, s.getCurrent().owner)
	}
	s.runUntil("its carrier leaves the draining node", 4*time.Second, func() bool { return s.getFirstMatch().ingress == s.getCurrent().owner })
}

func TestOnlyBridgeTakesStreamsWhileItDrains(t *testing.T) {
	s := startConnected(t, 4)
	for _, node := range s.bridges {
		node.isDraining = true
	}
	for range 20 {
		s.closeStreams()
		s.runFor(5 * time.Second)
		s.openStream()
		s.runUntil("the stream opens", successorTimeout+roundTrip, s.hasOpenedStreams)
	}
	s.expectCount("granted matches", s.grantCount, 2, 4)
}

func TestNewStreamsLeaveASilentOwner(t *testing.T) {
	for name, test := range map[string]struct {
		maxMatches, slotCount, resumeGrantCount int
		timeout                                 time.Duration
	}{"spare": {4, 10, 4, 2 * time.Second}, "no spare": {1, 10, 4, 2 * time.Second}, "full pool": {1, 0, 0, 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s := startConnected(t, test.maxMatches)
			owner := s.getOwner()
			var resumeGrantCount int
			s.prepareRelay = func(m *matchModel) {
				if m.Kind == signaling.KindResume && s.bridges[m.OwnerHint] == owner {
					resumeGrantCount++
				}
			}
			s.slotCount, owner.isSilent = test.slotCount, true
			s.runFor(3 * roundTrip)
			s.openStream()
			s.runUntil("the stream opens", test.timeout, s.hasOpenedStreams)
			s.runFor(52 * time.Second)
			owner.isSilent = false
			s.runFor(20 * time.Second)
			s.expectCount("broken streams", s.brokenCount, 0, 0)
			s.expectCount("relays reported as failed", s.failureReportCount, 0, 0)
			s.expectCount("matches granted for the silent owner", resumeGrantCount, test.resumeGrantCount, test.resumeGrantCount)
			s.expectCount("other granted matches", s.grantCount-resumeGrantCount, min(2, 1+test.slotCount), min(2, 1+test.slotCount))
		})
	}
}

func TestSlowBridgesCauseFewMatches(t *testing.T) {
	for _, isAnnounced := range []bool{true, false} {
		s := startConnected(t, 4)
		s.getOwner().isOverloaded = isAnnounced
		for range 20 {
			for _, isSilent := range []bool{true, false} {
				for _, node := range s.bridges {
					node.isSilent = isSilent
				}
				s.runFor(map[bool]time.Duration{true: 3 * time.Second, false: time.Second}[isSilent])
				if status := s.getStatus(); isSilent && (status.Bridge == BridgeNormal || status.Failure != nil) {
					t.Fatalf("status %+v does not name the bridge", status)
				}
			}
		}
		s.expectCount("granted matches", s.grantCount, 2, 2)
	}
}

func TestPausedBridgeCostsNoSlotOfAFullPool(t *testing.T) {
	s := startConnected(t, 4)
	owner := s.getOwner()
	s.slotCount, owner.isSilent = 0, true
	s.runFor(8 * time.Second)
	owner.isSilent = false
	s.runUntil("it reconnects", 2*roundTrip, s.isConnected)
	s.expectCount("granted matches", s.grantCount, 2, 2)
}

func TestSparesThatReachNoBridgeAreRareUnderOverload(t *testing.T) {
	s := startConnected(t, 4)
	s.getOwner().isOverloaded = true
	s.bridges["unreachable"] = &bridgeModel{isSilent: true}
	s.prepareRelay = func(m *matchModel) { m.ingress = "unreachable" }
	s.getFirstMatch().isClosed = true
	s.runFor(100 * time.Second)
	s.expectCount("granted matches", s.grantCount, 3, 7)
	s.expectCount("relays reported as failed", s.failureReportCount, 0, 0)
}

func TestOpenStreamsKeepTheRequestsOfASilentOwner(t *testing.T) {
	s := startConnected(t, 4)
	owner := s.getOwner()
	owner.isSilent = true
	s.runFor(55 * time.Second)
	s.expectCount("sessions", len(s.sessions), 1, 1)
	s.expectCount("relays reported as failed", s.failureReportCount, 0, 0)
	owner.isSilent = false
	s.runUntil("it reconnects", time.Second, s.isConnected)
}

func TestCensoredRelaysAreOverlapped(t *testing.T) {
	s := startConnected(t, 1)
	s.prepareRelay = func(m *matchModel) { m.isSilent = s.grantCount < 13 }
	s.getFirstMatch().isSilent = true
	s.runFor(time.Second)
	s.runUntil("it reconnects", 35*time.Second, s.isConnected)
}

func TestLongHolePunchingIsNotOverlapped(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.decide()
	s.matches[s.requests[0].Match].requestTime = s.now.Add(time.Hour)
	s.handle(MatchGranted{Match: s.requests[0].Match, Grant: rendezvous.Grant{HasMapping: true, ExtraSetupTime: 10 * time.Second}})
	s.runFor(11 * time.Second)
	s.expectCount("requests", len(s.requests), 1, 1)
	s.runUntil("it is overdue", 2*time.Second, func() bool { return len(s.requests) == 2 })
}

func TestBlockedUDPTakesFewSlotsAndRecovers(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.isUDPBlocked = true
	s.runFor(time.Hour)
	s.expectCount("granted matches", s.grantCount, 3, 12)
	s.isUDPBlocked = false
	s.runUntil("it connects", stunRetryDelay+2*time.Second, s.isConnected)
}

func TestRetryHintNeverOutlastsResumeWindow(t *testing.T) {
	start, refusal := time.Unix(0, 0), newRefusal(time.Minute)
	p, request := &Policy{now: start}, rendezvous.Request{Kind: signaling.KindResume}
	r := p.getRetry(request)
	p.delayRetry(&match{request: request}, refusal)
	if r.getTime(0).Sub(start) != time.Minute {
		t.Fatalf("a new session waits %v, expected the whole hint", r.getTime(0).Sub(start))
	}
	deadline, attemptCount := start.Add(resumeWindow), 0
	for now := start; now.Before(deadline); attemptCount++ {
		p.now = now
		p.delayRetry(&match{request: request}, refusal)
		next := r.getTime(deadline.Sub(now))
		if deadline.Sub(now) < 5*time.Second && next.Sub(now) > time.Second {
			t.Fatalf("waits %v with %v left", next.Sub(now), deadline.Sub(now))
		}
		now = next
	}
	if attemptCount < 10 || attemptCount > 40 {
		t.Fatalf("%d attempts in the window, expected 10 to 40", attemptCount)
	}
}

func (s *simulation) injectFault() {
	node := s.bridges[s.drawBridge()]
	var m *matchModel
	if ids := s.listMatchIDs(); len(ids) > 0 {
		m = s.matches[ids[s.random.IntN(len(ids))]]
	}
	switch kind := s.random.IntN(14); {
	case kind < 4 && (m == nil || !m.isOpen):
	case kind < 2:
		m.isSilent = !m.isSilent
	case kind == 2:
		m.isClosed = true
	case kind == 3:
		m.isExiting = true
	case kind < 6:
		*node = bridgeModel{isSilent: s.random.IntN(2) == 0, isDraining: s.random.IntN(4) == 0, isOverloaded: s.random.IntN(4) == 0}
	case kind == 6:
		s.slotCount = s.random.IntN(4)
	case kind == 7:
		s.notice = OwnerNotified{IsScarce: s.random.IntN(2) == 0, MustReleaseOpenRelays: s.random.IntN(2) == 0}
	case kind == 8:
		s.closeStreams()
	case kind == 9:
		s.handle(NetworkChanged{})
	default:
		s.openStream()
	}
	s.decide()
}

// The simulation checks every action. After the faults the client must settle at its target of
// matches, and closing it must release everything.
func TestRandomFaultsKeepTheInvariants(t *testing.T) {
	fulltier.Require(t)
	runRandomFaults(t, 2, func(*simulation) {})
}

func TestRandomFaultsKeepTheInvariantsWithAStandby(t *testing.T) {
	fulltier.Require(t)
	runRandomFaults(t, 1, func(s *simulation) { s.front.hasStandby, s.link = true, newMobileLink() })
}

func runRandomFaults(t *testing.T, finalMatchCount int, prepare func(*simulation)) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 4, seed)
			prepare(s)
			s.prepareRelay = func(m *matchModel) {
				m.isSilent, m.isOpenRelay = s.random.IntN(4) == 0, !m.AvoidsOpenRelay && s.random.IntN(4) == 0
			}
			for range 60 {
				s.injectFault()
				s.runFor(time.Duration(s.random.ExpFloat64() * float64(2*time.Second)))
				s.expectCount("sessions", len(s.sessions), 0, maxMatchSessions)
				s.expectCount("pending matches", len(filterItems(s.policy.matches, (*match).isPending)), 0, maxPendingMatches)
				s.expectCount("matches", len(s.matches), 0, 10)
			}
			s.slotCount, s.notice, s.link, s.prepareRelay = 100, OwnerNotified{}, linkModel{}, func(*matchModel) {}
			for _, node := range s.bridges {
				*node = bridgeModel{}
			}
			s.openStream()
			s.runUntil("the stream opens", 30*time.Second, s.hasOpenedStreams)
			s.runFor(90 * time.Second)
			s.waitForMatches(finalMatchCount, 0)
			requestCount := len(s.requests)
			s.runFor(30 * time.Second)
			s.expectCount("requests", len(s.requests), requestCount, requestCount)
			s.handle(ClientClosed{})
			s.runUntil("nothing is left", 5*tickDuration, func() bool { return len(s.matches)+len(s.sessions)+len(s.paths)+len(s.policy.matches) == 0 })
		})
	}
}

func TestUpgradesKeepTheNodeAndItsCarriers(t *testing.T) {
	s := startConnected(t, 4)
	owner := s.getCurrent().owner
	for range maxMatchSessions - 1 {
		s.getOwner().upgradeCount++
		createdCount := s.createdCount
		s.runFor(time.Minute)
		s.expectCount("sessions created before a new stream", s.createdCount-createdCount, 0, 0)
		s.openStream()
		s.runUntil("the stream opens", 3*roundTrip, func() bool { return !s.isConnected() || s.hasOpenedStreams() })
		s.expectCount("sessions created while it stays connected", s.createdCount-createdCount, 1, 1)
		s.runFor(10 * time.Second)
	}
	s.getFirstMatch().isClosed = true
	s.runFor(10 * time.Second)
	if s.getCurrent().owner != owner {
		t.Fatalf("the newest session is on %s, expected %s", s.getCurrent().owner, owner)
	}
	s.expectCount("paths", len(s.paths), 2*maxMatchSessions, 2*maxMatchSessions)
	s.expectCount("granted matches", s.grantCount, 3, 3)
	s.expectCount("redials", s.redialCount, 0, 0)
}

func TestOutageOutlastsTheIdleTimeout(t *testing.T) {
	s := startConnected(t, 4)
	s.closeStreams()
	s.setBridges(bridgeModel{isSilent: true})
	s.runFor(10 * time.Minute)
	if status := s.getStatus(); status.State != StateConnecting || status.Bridge != BridgeSilent {
		t.Fatalf("status is %+v, expected a silent bridge", status)
	}
	s.expectCount("granted matches", s.grantCount, 3, 10)
	s.setBridges(bridgeModel{})
	s.runUntil("it connects", time.Second, s.isConnected)
}

func TestRoundTripOfFourSecondsTakesNoFurtherMatch(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.roundTrip = 4 * time.Second
	s.openStream()
	s.runUntil("the stream opens", 9*s.roundTrip, s.hasOpenedStreams)
	s.waitForMatches(2, 8*s.roundTrip)
	s.getFirstMatch().isSilent = true
	s.runFor(2 * time.Minute)
	s.waitForMatches(2, 0)
	s.expectCount("granted matches", s.grantCount, 3, 3)
}

func TestLateAnswerIsTakenOrWithdrawn(t *testing.T) {
	for _, isAnswered := range []bool{true, false} {
		s := newSimulation(t, 1, 1)
		s.decide()
		deferred := s.getFirstMatch()
		deferred.requestTime = s.now.Add(5 * time.Second)
		s.handle(MatchEnded{Match: deferred.Match, Failure: newRefusal(retryHint), IsDeferred: true})
		s.runUntil("the hint is followed", retryHint+tickDuration, func() bool { return len(s.requests) == 2 })
		if isAnswered {
			s.matches[s.requests[1].Match].requestTime = s.now.Add(time.Hour)
		}
		s.waitForMatches(1, 6*time.Second)
		if deferred.isClosed == isAnswered || s.grantCount != 1 {
			t.Fatalf("isAnswered is %t, the deferred request's isClosed is %t, and %d matches were granted", isAnswered, deferred.isClosed, s.grantCount)
		}
	}
}

func TestIdleClientKeepsItsRelayUntilABrokerAnswers(t *testing.T) {
	s := startConnected(t, 4)
	s.areBrokersDown = true
	s.closeStreams()
	s.runFor(10 * time.Minute)
	s.waitForMatches(1, 0)
	s.areBrokersDown = false
	s.waitForMatches(0, roundTrip)
}

func TestShortSilenceMovesNoOpenToADrainingSession(t *testing.T) {
	s := startConnected(t, 1)
	draining := s.getCurrent()
	s.getOwner().isDraining, s.hasChanged = true, true
	s.runFor(3 * roundTrip)
	successor := s.getCurrent()
	s.getOwner().isSilent = true
	s.runFor(roundTrip + 2*tickDuration)
	s.openStream()
	s.runFor(3 * roundTrip)
	s.expectCount("streams of the draining session", draining.streamCount, 1, 1)
	s.expectCount("opens that wait in its successor", successor.pendingOpenCount, 1, 1)
}
