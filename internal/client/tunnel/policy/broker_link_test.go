package policy

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

func TestSparesAreReleasedWhileOnlyTheOwnerLacksTheBrokers(t *testing.T) {
	for _, matchCount := range []int{2, 4} {
		s := startConnected(t, 4)
		s.isScarcityIncomplete = true
		if matchCount > 2 {
			s.backlogTime = s.now
		}
		for range 2 {
			s.waitForMatches(matchCount, 10*time.Second)
			s.notice.LacksBrokerLink, s.areBrokersDown, s.requests = true, true, nil
			s.runFor(time.Minute)
			s.expectCount("matches while no broker answers", len(s.matches), matchCount, matchCount)
			s.areBrokersDown = false
			s.runUntil("one match is left", time.Second, func() bool { return len(s.matches) == 1 })
			s.runFor(time.Minute)
			s.expectCount("requests", len(s.requests), 0, 0)
			s.notice.LacksBrokerLink = false
		}
	}
}

func TestPacedSpareIsTakenBackWithoutABrokerLink(t *testing.T) {
	s := startPaced(t, 0)
	s.waitForMatches(pacedMatchCount, pacedMatchCount*(pacedDelay+2*time.Second))
	s.notice.LacksBrokerLink = true
	s.runUntil("the further match is released", 2*time.Second, func() bool { return len(s.matches) < pacedMatchCount })
	s.slotCount = -1 // Another session waits for a slot.
	s.runFor(minScarcityCheckDelay)
	s.expectCount("matches while other clients may release theirs", len(s.matches), 2, 2)
	s.runUntil("the spare is released", 5*minScarcityCheckDelay+time.Second, func() bool { return s.slotCount == 0 })
	s.slotCount = -1
	s.runFor(resumeWindow)
	s.expectCount("matches", s.getStatus().MatchCount, 1, 1)
}

func TestSpareStaysWithoutABrokerLinkWhileSlotsAreFree(t *testing.T) {
	s := startConnected(t, 4)
	s.waitForMatches(2, 10*time.Second)
	s.notice.LacksBrokerLink = true
	s.openSlotCount = -1 // The waiting session cannot use this client's relays.
	s.runFor(time.Minute)
	s.expectCount("matches", len(s.matches), 2, 2)
	s.expectCount("granted matches", s.grantCount, 2, 2)
}

func TestStandbyReplacesTheSpareWhileTheBrokersAreAlsoPartitioned(t *testing.T) {
	s := startWithStandby(t, 4)
	s.notice.LacksBrokerLink, s.isScarcityIncomplete = true, true
	s.runFor(time.Minute)
	s.loseRelays()
	s.runFor(2 * resumeWindow)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
}

func TestSpareFollowsScarcityWithoutABrokerLink(t *testing.T) {
	s := startConnected(t, 4)
	s.notice.LacksBrokerLink = true
	for range 5 {
		s.runFor(time.Minute)
		s.slotCount = -1
		s.runUntil("the spare is released", 3*minScarcityCheckDelay+time.Second, func() bool { return s.slotCount == 0 })
		s.slotCount = 1
		s.waitForMatches(2, 3*minScarcityCheckDelay+2*time.Second)
	}
}

func TestScarceRelayIsTheOneReleasedWithoutABrokerLink(t *testing.T) {
	for openIndex := range 2 {
		s := newSimulation(t, 4, 1)
		s.prepareRelay = func(m *matchModel) { m.isOpenRelay = s.grantCount == openIndex }
		s.openStream()
		s.waitForMatches(2, 5*time.Second)
		s.notice.LacksBrokerLink, s.openSlotCount = true, -1
		s.runFor(time.Minute)
		s.expectCount("open relays", s.countMatches(func(m *matchModel) bool { return m.isOpenRelay }), 0, 0)
		s.expectCount("matches", len(s.matches), 2, 2)
		s.expectCount("granted matches", s.grantCount, 3, 3)
	}
}

func TestSlotOfUnknownClassIsScarceWithAnyClass(t *testing.T) {
	newMatch := func(class nat.Class) *match {
		return &match{answerTime: time.Unix(1, 0), grant: rendezvous.Grant{RelayClass: class}}
	}
	for class := range nat.Class(nat.ClassCount) {
		p := New(Config{})
		if p.isSlotScarce(newMatch(nat.Unknown)) {
			t.Fatal("a slot is scarce although no class is")
		}
		var scarcity signaling.Scarcity
		scarcity.IsScarce[class] = true
		p.recordScarcity(scarcity)
		isUnknownScarce, isOpenScarce := p.isSlotScarce(newMatch(nat.Unknown)), p.isSlotScarce(newMatch(nat.Open))
		if !isUnknownScarce || isOpenScarce != (class == nat.Open) {
			t.Errorf("with class %s scarce, isSlotScarce is %t for an unknown relay and %t for an open one", class, isUnknownScarce, isOpenScarce)
		}
	}
}
