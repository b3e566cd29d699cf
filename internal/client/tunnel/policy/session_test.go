package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

func TestDrainingSessionWithoutStreamsOutlastsItsRelay(t *testing.T) {
	s := startConnected(t, 1)
	s.closeStreams()
	s.setBridges(bridgeModel{isDraining: true})
	s.runFor(5 * time.Second)
	s.getFirstMatch().isClosed = true
	s.runFor(5 * time.Second)
	s.openStream()
	s.runUntil("the stream opens", successorTimeout+roundTrip, s.hasOpenedStreams)
	s.expectCount("granted matches", s.grantCount, 2, 2)
}

func TestRefusedHandshakesLeaveChannelsForTheSuccessor(t *testing.T) {
	const channelCount = 128
	s := startConnected(t, 1)
	draining := s.getCurrent()
	s.setBridges(bridgeModel{isDraining: true})
	handshakes := map[*pathModel]bool{}
	for range 5 * time.Minute / tickDuration {
		s.advance()
		for _, a := range s.paths {
			handshakes[a] = true
		}
	}
	s.expectCount("channels", len(handshakes), 2, channelCount/2)
	s.bridges["new"] = &bridgeModel{}
	s.runUntil("it leaves the draining node", maxSuccessorRetryDelay+time.Second, func() bool { return s.getCurrent() != draining })
}

func TestRefusalBeforeItsCreationDoesNotCountAgainstASuccessor(t *testing.T) {
	s := startConnected(t, 1)
	s.setBridges(bridgeModel{isDraining: true})
	s.runUntil("a handshake is refused", 2*time.Second, func() bool { return s.policy.primary.refusal != nil })
	s.bridges["new"] = &bridgeModel{}
	s.runUntil("the successor is created", 2*time.Second, func() bool { return s.createdCount == 2 })
	successorID := s.policy.primary.id
	s.bridges["new"].isSilent = true
	s.runFor(2*successorTimeout + tickDuration)
	s.bridges["new"].isSilent = false
	s.runUntil("the successor takes the streams", time.Second, func() bool { return s.getStatus().Current == successorID })
}

func TestSessionsOnPartitionedOwnersShareOneSlot(t *testing.T) {
	for _, keepsNewStream := range []bool{false, true} {
		s := newSimulation(t, 4, 1)
		s.slotCount = 1
		s.openStream()
		s.runUntil("the stream opens", 5*time.Second, s.hasOpenedStreams)
		older := s.getCurrent()
		s.bridges[older.owner].isIsolated, s.bridges[older.owner].isSilent = true, true
		s.runFor(time.Second)
		s.openStream()
		s.runUntil("a second session takes the stream", 5*time.Second, s.hasOpenedStreams)
		if !keepsNewStream {
			s.getCurrent().streamCount = 0
		}
		s.runFor(15 * time.Second)
		s.bridges[older.owner].isSilent = false
		s.runFor(5 * time.Minute)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestOutagesOfAnExitCostNoLastingSession(t *testing.T) {
	s := startConnected(t, 4)
	first, owner := s.getCurrent(), s.getOwner()
	for range 2 * maxSessions {
		owner.isExitDown, s.hasChanged = true, true
		s.runFor(15 * time.Second)
		owner.isExitDown, s.hasChanged = false, true
		s.runFor(time.Second)
		s.openStream()
	}
	s.expectCount("created sessions", s.createdCount, 1, 1)
	owner.isExitDown = true
	s.decide()
	s.openStream()
	s.runUntil("the stream opens", time.Second, s.hasOpenedStreams)
	if s.getCurrent().owner == first.owner {
		t.Fatal("a new stream uses the node whose exit is down")
	}
}

func TestOutageOfEveryExitLeavesRoomForTheSuccessorOfADrain(t *testing.T) {
	s := startConnected(t, 4)
	s.setBridges(bridgeModel{isExitDown: true})
	for range 2 * maxSessions {
		s.runFor(10 * time.Second)
		s.openStream()
	}
	s.runFor(10 * time.Second)
	s.setBridges(bridgeModel{isDraining: true})
	s.bridges["new"] = &bridgeModel{}
	s.runUntil("it leaves the draining node", 5*time.Second, func() bool { return s.getCurrent().owner == "new" })
}

func TestPacketsThatWaitedThroughAPauseDoNotVouchForARelay(t *testing.T) {
	s := startConnected(t, 4)
	s.now = s.now.Add(55 * time.Second)
	for _, m := range s.matches {
		m.isSilent, m.lastReceiveTime, m.hop.Status = true, s.now, carrier.HopDisconnected
	}
	for _, id := range s.listPathIDs() {
		delete(s.paths, id)
		s.handle(PathEnded{PathID: id})
	}
	s.decide()
	s.runUntil("it requests a relay", time.Second, func() bool { return len(s.requests) > 2 })
	s.runFor(10 * time.Second)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
}

func TestRelayLeavesADrainingIngressThatForwardedTheHandshake(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.bridges["a"].isDraining, s.prepareRelay = true, func(m *matchModel) { m.ingress = "a" }
	s.openStream()
	s.runFor(10 * time.Second)
	if ingress := s.getFirstMatch().ingress; ingress != s.getCurrent().owner {
		t.Fatalf("the ingress is %s, expected the owner %s", ingress, s.getCurrent().owner)
	}
}

func TestNewStreamsLeaveDrainingOwnersBeyondTheChannelsOfOneMatch(t *testing.T) {
	for _, s := range []*simulation{startConnected(t, 4), startWithStandby(t, 4)} {
		for index := range maxSessions - 1 {
			s.bridges[fmt.Sprint("new-", index)], s.getOwner().isDraining, s.hasChanged = &bridgeModel{}, true, true
			s.runFor(15 * time.Second)
			s.openStream()
			s.runUntil("the stream opens", time.Second, s.hasOpenedStreams)
			if s.getOwner().isDraining {
				t.Fatalf("with %d sessions a new stream uses a draining owner", len(s.sessions))
			}
			s.runUntil("it is on a relay", longResumeDelay, func() bool { return s.getStatus().IsOnRelay() })
		}
		s.getFirstMatch().isSilent = true
		s.runFor(3 * resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
		for id := range s.sessions {
			s.expectCount("healthy paths of a session", s.countHealthyPaths(id), 1, 4)
		}
	}
}

func TestNewcomerKeepsItsRankAfterAnUpgradeOrADrain(t *testing.T) {
	for _, notify := range []func(*bridgeModel){func(b *bridgeModel) { b.upgradeCount++ }, func(b *bridgeModel) { b.isDraining = true }} {
		s := newSimulation(t, 4, 1)
		s.front.hasStandby, s.slotCount = true, 0
		s.openStream()
		s.runFor(5 * time.Second)
		notify(s.getOwner())
		s.runFor(5 * time.Second)
		s.openStream()
		s.runFor(time.Minute)
		s.expectCount("sessions", len(s.sessions), 2, 2)
		s.expectCount("resume requests", len(slices.DeleteFunc(s.requests, func(request RequestMatch) bool { return request.Kind != signaling.KindResume })), 0, 0)
	}
}

// startWithSessions returns a client without a standby, each of whose sessions has a stream.
func startWithSessions(t *testing.T, sessionCount int) *simulation {
	s := startConnected(t, 4)
	for range sessionCount - 1 {
		s.getOwner().upgradeCount++
		s.runFor(5 * time.Second)
		s.openStream()
		s.runFor(5 * time.Second)
	}
	s.expectCount("sessions", len(s.sessions), sessionCount, sessionCount)
	return s
}

func TestSessionsBeyondTheChannelsOfTheOnlyRelayTakeTurns(t *testing.T) {
	for _, sessionCount := range []int{maxMatchSessions + 1, maxSessions} {
		s := startWithSessions(t, sessionCount)
		s.slotCount, s.getFirstMatch().isSilent = -10, true
		s.runFor(3 * resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestTurnsOfSessionsStallForAtMostTheStatedTime(t *testing.T) {
	// The current session keeps its channel, so the seventh of the waiting ones needs a second turn.
	for sessionCount, turnDelay := range map[int]time.Duration{maxSessions - 1: 15 * time.Second, maxSessions: 20 * time.Second} {
		maxStall := turnDelay + 2*roundTrip
		s := startWithSessions(t, sessionCount)
		s.slotCount, s.getFirstMatch().isSilent = -10, true
		var longestStall time.Duration
		for range 3 * resumeWindow / tickDuration {
			s.advance()
			for _, model := range s.sessions {
				longestStall = max(longestStall, s.now.Sub(model.healthyTime))
			}
		}
		if longestStall > maxStall {
			t.Errorf("one of %d sessions stalled for %v, expected at most %v", sessionCount, longestStall, maxStall)
		}
	}
}
