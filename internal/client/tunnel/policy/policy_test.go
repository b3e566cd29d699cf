package policy

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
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
	if spare := s.requests[1]; s.requests[0].Kind != signaling.KindNew || spare.Kind != signaling.KindSpare || spare.IsFurther ||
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
	if s.advance(); s.getStatus().State != StateIdle || !s.deadline.IsZero() {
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
	s.expectCount("cut reports", s.outcomes[OutcomeCut], 1, 1)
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
	s.handle(RelayExiting{exiting.Match})
	if s.runFor(5 * time.Second); exiting.isClosed {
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
	if failure := s.getStatus().Failure; failure == nil || !failure.IsShortOfRelays {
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
	s.prepareRelay = func(m *matchModel) { m.isOpenRelay = !m.AvoidsOpenRelays }
	s.openStream()
	s.runUntil("it connects", 2*time.Second, s.isConnected)
	s.notice.LeavesOpenRelays = true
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
	s.slotCount = 1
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
		maxMatches, slotCount int
		timeout               time.Duration
	}{"spare": {4, 10, 2 * time.Second}, "no spare": {1, 10, 2 * time.Second}, "full pool": {1, 0, 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s := startConnected(t, test.maxMatches)
			owner := s.getOwner()
			s.slotCount, owner.isSilent = test.slotCount, true
			s.runFor(3 * roundTrip)
			s.openStream()
			s.runUntil("the stream opens", test.timeout, s.hasOpenedStreams)
			s.runFor(52 * time.Second)
			owner.isSilent = false
			s.runFor(20 * time.Second)
			s.expectCount("broken streams", s.brokenCount, 0, 0)
			s.expectCount("relays reported as failed", s.outcomes[OutcomeFailed]+s.outcomes[OutcomeCut], 0, 0)
			s.expectCount("granted matches", s.grantCount, 2, 12)
		})
	}
}

func TestSlowBridgesCauseFewMatches(t *testing.T) {
	for isAnnounced, maxGrantCount := range map[bool]int{true: 2, false: 2 + requestBurst} {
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
		s.expectCount("granted matches", s.grantCount, 2, maxGrantCount)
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
	s.runFor(5 * requestInterval)
	s.expectCount("granted matches", s.grantCount, 3, 2+requestBurst+4)
	s.expectCount("relays reported as failed", s.outcomes[OutcomeFailed], 0, 0)
}

func TestOpenStreamsKeepTheRequestsOfASilentOwner(t *testing.T) {
	s := startConnected(t, 4)
	owner := s.getOwner()
	owner.isSilent = true
	s.runFor(55 * time.Second)
	s.expectCount("sessions", len(s.sessions), 1, 1)
	s.expectCount("relays reported as failed", s.outcomes[OutcomeFailed], 0, 0)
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
	s.handle(MatchGranted{Match: s.requests[0].Match, HasMapping: true, ExtraSetupTime: 10 * time.Second})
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
	start, refusal := time.Unix(0, 0), &Failure{Stage: StageSignaling, RetryAfter: time.Minute}
	var o outage
	if o.recordFailure(start, refusal, 0); o.getRetryTime(0).Sub(start) != time.Minute {
		t.Fatalf("a new session waits %v, expected the whole hint", o.getRetryTime(0).Sub(start))
	}
	deadline, attemptCount := start.Add(resumeWindow), 0
	for now := start; now.Before(deadline); attemptCount++ {
		o.recordFailure(now, refusal, 0)
		next := o.getRetryTime(deadline.Sub(now))
		if deadline.Sub(now) < 5*time.Second && next.Sub(now) > time.Second {
			t.Fatalf("waits %v with %v left", next.Sub(now), deadline.Sub(now))
		}
		now = next
	}
	if attemptCount < 10 || attemptCount > 40 {
		t.Fatalf("%d attempts in the window, expected 10 to 40", attemptCount)
	}
}

func (s *simulation) startTransfer() { s.backlogTime, s.hasChanged = s.now, true }

func TestFurtherMatchesStayOnlyWhileTheyRaiseTheRate(t *testing.T) {
	s := startConnected(t, 4)
	s.startTransfer()
	s.waitForMatches(4, 3*time.Second)
	s.runFor(5 * time.Minute)
	if s.expectCount("granted matches", s.grantCount, 5, 8); !s.requests[2].IsFurther {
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
	s.runFor(minTrialDelay / 2)
	s.expectCount("granted matches", s.grantCount, 2, 2)
	s.waitForMatches(4, minTrialDelay)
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

func TestNarrowLinkMakesFewTrials(t *testing.T) {
	s := startConnected(t, 4)
	s.linkRate = 25_000
	s.startTransfer()
	s.runFor(10 * time.Minute)
	s.expectCount("granted matches", s.grantCount, 3, 9)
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

func (s *simulation) injectFault() {
	node := s.bridges[slices.Sorted(maps.Keys(s.bridges))[s.random.IntN(len(s.bridges))]]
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
		s.handle(RelayExiting{m.Match})
	case kind < 6:
		*node = bridgeModel{isSilent: s.random.IntN(2) == 0, isDraining: s.random.IntN(4) == 0, isOverloaded: s.random.IntN(4) == 0}
	case kind == 6:
		s.slotCount = s.random.IntN(4)
	case kind == 7:
		s.notice = OwnerNotified{IsScarce: s.random.IntN(2) == 0, LeavesOpenRelays: s.random.IntN(2) == 0}
	case kind == 8:
		s.closeStreams()
	case kind == 9:
		s.handle(NetworkChanged{})
	default:
		s.openStream()
	}
	s.decide()
}

// The simulation checks every action. After the faults the client must settle at two
// matches, and closing it must release everything.
func TestRandomFaultsKeepTheInvariants(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 4, seed)
			s.prepareRelay = func(m *matchModel) {
				m.isSilent, m.isOpenRelay = s.random.IntN(4) == 0, !m.AvoidsOpenRelays && s.random.IntN(4) == 0
			}
			for range 60 {
				s.injectFault()
				s.runFor(time.Duration(s.random.ExpFloat64() * float64(2*time.Second)))
				s.expectCount("sessions", len(s.sessions), 0, maxSessions)
				s.expectCount("pending matches", len(filterItems(s.policy.matches, (*match).isPending)), 0, maxPendingMatches)
				s.expectCount("matches", len(s.matches), 0, 10)
			}
			s.slotCount, s.notice, s.prepareRelay = 100, OwnerNotified{}, func(*matchModel) {}
			for _, node := range s.bridges {
				*node = bridgeModel{}
			}
			s.openStream()
			s.runUntil("the stream opens", 30*time.Second, s.hasOpenedStreams)
			s.runFor(90 * time.Second)
			s.waitForMatches(2, 0)
			requestCount := len(s.requests)
			s.runFor(30 * time.Second)
			s.expectCount("requests", len(s.requests), requestCount, requestCount)
			s.handle(ClientClosed{})
			s.runUntil("nothing is left", 5*tickDuration, func() bool { return len(s.matches)+len(s.sessions)+len(s.paths)+len(s.policy.paths) == 0 })
		})
	}
}
