package policy

import (
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
)

func TestNewStreamLeavesAnOverloadedOwnerThatFreezes(t *testing.T) {
	s := startConnected(t, 1)
	owner := s.getOwner()
	// The relay has dialed another bridge, so its own pings do not show the freeze.
	s.bridges["ingress"], s.getFirstMatch().ingress = &bridgeModel{}, "ingress"
	s.getFirstMatch().unreachableBridge = s.getCurrent().owner
	owner.isOverloaded, s.keepsVerifiedPaths, s.hasChanged = true, true, true
	s.runFor(3 * time.Second)
	owner.isSilent = true
	startTime := s.now
	s.runFor(500 * time.Millisecond)
	s.openStream()
	s.runUntil("the stream opens", resumeWindow, s.hasOpenedStreams)
	if delay := s.now.Sub(startTime); delay > 10*time.Second {
		t.Errorf("the stream opened %v after the freeze, expected at most 10s", delay)
	}
}

// startForwarded returns a client with a standby, whose relay cannot leave the owner because it is connected to another bridge.
func startForwarded(t *testing.T) *simulation {
	s := startWithStandby(t, 4)
	s.bridges["ingress"], s.getFirstMatch().ingress = &bridgeModel{}, "ingress"
	s.getFirstMatch().unreachableBridge, s.keepsVerifiedPaths = s.getCurrent().owner, true
	s.runFor(time.Second)
	return s
}

func TestReportOfAFrontEndsTheWaitForAnOverloadedOwner(t *testing.T) {
	for _, queueDuration := range []time.Duration{0, 2 * silenceReportDelay} {
		s := startForwarded(t)
		first, owner := s.getCurrent(), s.getOwner()
		*owner, s.hasChanged = bridgeModel{isOverloaded: true}, true
		s.runFor(3 * time.Second)
		owner.isSilent = true
		s.runFor(500 * time.Millisecond)
		s.openStream()
		s.runFor(queueDuration)
		if queueDuration > 0 {
			first.relayByteCount, s.hasChanged = first.relayByteCount+1, true // It has waited at the relay.
		}
		s.runUntil("the stream opens", lateOwnerReportDuration+time.Second, s.hasOpenedStreams)
	}
}

func TestShortReportMovesNoStreamFromAnOverloadedOwner(t *testing.T) {
	s := startForwarded(t)
	owner := s.getOwner()
	for range 10 {
		*owner, s.hasChanged = bridgeModel{isOverloaded: true}, true
		s.runFor(time.Second)
		owner.isSilent = true
		s.runFor(silenceReportDelay)
		s.openStream()
		s.runFor(lateOwnerReportDuration - roundTrip)
	}
	s.expectCount("created sessions", s.createdCount, 1, 1)
}

// The owner's status reaches the front, and the packets of its sessions wait for its CPU.
func TestOwnerThatAFrontHearsGetsNoLoadFromItsWaitingUsers(t *testing.T) {
	s := startWithStandby(t, 4)
	s.runFor(redialInterval)
	owner, requestCount, redialCount := s.getOwner(), len(s.requests), s.redialCount
	owner.isDroppingPackets = true
	s.runFor(roundTrip + 2*tickDuration)
	s.openStream()
	s.runFor(4 * time.Second)
	// The relay's path recovers a second before the standby.
	s.getCurrent().standby.extraRoundTrip = time.Second
	owner.isDroppingPackets = false
	s.runFor(5 * time.Second)
	s.expectCount("requests", len(s.requests)-requestCount, 0, 0)
	s.expectCount("redials", s.redialCount-redialCount, 0, 0)
	s.expectCount("created sessions", s.createdCount, 1, 1)
}

func TestOfferWaitsForTheDelayedAcknowledgementOfALiveRelay(t *testing.T) {
	s := startWithStandby(t, 4)
	m, requestCount := s.getFirstMatch(), len(s.requests)
	s.getOwner().isDroppingPackets, m.isSilent = true, true
	s.runUntil("the relay is silent", time.Second, func() bool { return s.getStatus().MatchCount == 0 })
	s.runFor(125 * time.Millisecond)
	m.isSilent, s.hasChanged = false, true
	s.runFor(time.Second)
	s.expectCount("requests", len(s.requests)-requestCount, 0, 0)
}

func TestUsersOfACrashedOwnerSendOneOfferEachAtDifferentTimes(t *testing.T) {
	const clientCount, period = 30, 5 * time.Second
	requestCounts := make([]int, resumeWindow/period)
	for seed := range uint64(clientCount) {
		s := newSimulation(t, 4, seed)
		s.front.hasStandby = true
		s.openStream()
		s.runFor(10 * time.Second)
		lost, startCount := s.getCurrent(), len(s.requests)
		s.getOwner().isSilent = true
		s.runFor(500 * time.Millisecond)
		s.openStream()
		s.runFor(period)
		s.slotCount = 0
		// The front refuses the lost session's next standby for its prefix's rate.
		s.endStandby(lost, StandbyEnded{Session: lost.standby.Session, RetryAfter: time.Second})
		s.runFor(period) // The successor has its standby.
		openCount := s.front.openCount
		for index := range requestCounts {
			lastCount := len(s.requests)
			s.runFor(period)
			requestCounts[index] += len(s.requests) - lastCount
		}
		s.expectCount("requests", len(s.requests)-startCount, 1, 1)
		s.expectCount("standbys", s.front.openCount-openCount, 2, 10)
	}
	if slices.Max(requestCounts) > clientCount/3 {
		t.Errorf("%d clients sent %v offers in successive periods of %v, expected at most a third in each", clientCount, requestCounts, period)
	}
}

func TestPausedOwnerThatOnlyTheFrontsReachKeepsItsStreams(t *testing.T) {
	for seed := range uint64(10) {
		s := startForwarded(t)
		s.policy.random.Seed(seed, 0)
		lost, owner := s.getCurrent(), s.getOwner()
		s.prepareRelay = func(m *matchModel) { m.ingress, m.unreachableBridge = "ingress", lost.owner }
		owner.isSilent, owner.isIsolated = true, true
		for range 50 {
			if s.runFor(time.Second); lost.standby != nil {
				s.endStandby(lost, StandbyEnded{Session: lost.standby.Session, IsBridgeUnreachable: true})
			}
		}
		owner.isSilent = false
		s.runFor(resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestSessionThatDependsOnItsStandbyReopensItAtOnce(t *testing.T) {
	s := startForwarded(t)
	confined, owner := s.getCurrent(), s.getOwner()
	s.prepareRelay = func(m *matchModel) { m.ingress, m.unreachableBridge = "ingress", confined.owner }
	owner.isIsolated = true
	s.runFor(resumeWindow)
	for range 2 {
		s.endStandby(confined, StandbyEnded{Session: confined.standby.Session, IsBridgeUnreachable: true})
		s.runUntil("it has a standby", maxPathRetryDelay, confined.isOnHealthyStandby)
	}
}

func TestPathToACrashedOwnerIsRetriedRarely(t *testing.T) {
	s := startForwarded(t)
	id, attemptCount := PathID{Session: s.getStatus().Current, Match: s.listMatchIDs()[0]}, 0
	s.slotCount, s.getOwner().isSilent = 0, true
	s.runFor(time.Second)
	s.openStream()
	for range 55 * time.Second / tickDuration {
		if s.advance(); s.paths[id] != nil { // The ingress knows the owner to be unreachable.
			delete(s.paths, id)
			s.handle(PathEnded{PathID: id, Refusal: &rendezvous.Failure{Stage: rendezvous.StageBridge}})
			attemptCount++
		}
	}
	s.expectCount("paths", attemptCount, 8, 20)
}
