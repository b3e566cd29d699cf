package policy

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

func startPaced(t *testing.T, openSlotCount int) *simulation {
	s := newSimulation(t, 4, 1)
	s.needsPacing, s.openSlotCount = true, openSlotCount
	s.openStream()
	return s
}

func TestPacedClientReturnsItsOpenSlot(t *testing.T) {
	s := startPaced(t, 1)
	s.runUntil("the stream opens", 2*time.Second, s.hasOpenedStreams)
	s.runUntil("the open slot is free", 2*pacedDelay+2*time.Second, func() bool { return s.openSlotCount == 1 })
	s.expectCount("working matches", s.getStatus().MatchCount, 2, 2)
	s.waitForMatches(pacedMatchCount, pacedDelay+time.Second)
	s.startTransfer()
	s.runFor(time.Minute)
	s.backlogTime = time.Time{}
	s.closeStreams()
	s.runFor(2 * spareIdleTimeout)
	s.waitForMatches(pacedMatchCount, 0)
	s.expectCount("granted matches", s.grantCount, 4, 4)
}

func TestPacedAttemptDelaysNoUrgentRequest(t *testing.T) {
	s := startPaced(t, 0)
	s.runFor(5 * time.Second)
	s.expectCount("paced attempts", s.countPacedAttempts(), 1, 1)
	paced := s.getFirstMatch()
	s.openSlotCount = 1
	s.runUntil("the stream opens", 3*time.Second, s.hasOpenedStreams)
	s.runUntil("the paced attempt connects", pacedDelay, func() bool { return paced.isOpen })
}

func TestUrgentPacedAttemptBecomesASpareRequestInScarcity(t *testing.T) {
	s := startPaced(t, 0)
	s.runFor(5 * time.Second)
	s.openSlotCount, s.notice.IsScarce = 1, true
	s.runFor(5 * time.Second)
	s.expectCount("paced attempts", s.countPacedAttempts(), 1, 1)
	s.expectCount("urgent matches on other relays", s.countMatches(func(m *matchModel) bool { return m.Kind != signaling.KindSpare && !m.isOpenRelay }), 0, 0)
}

func TestFailedPacedAttemptsCauseNoBackoff(t *testing.T) {
	s := startPaced(t, 1)
	s.prepareRelay = func(m *matchModel) { m.isSilent = !m.isOpenRelay }
	s.runFor(10 * (pacedTimeout + time.Second))
	s.expectCount("granted matches", s.grantCount, 12, 12)
}

func TestSecondMatchOfOneRelayIsNoSpare(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.prepareRelay = func(m *matchModel) { m.prefix = uint32(max(s.grantCount, 1)) }
	s.openStream()
	s.runFor(time.Minute)
	s.waitForMatches(2, 0)
	s.expectCount("matches of the first relay", s.countMatches(func(m *matchModel) bool { return m.prefix == 1 }), 1, 1)
	s.expectCount("granted matches", s.grantCount, 3, 3)
}

func TestOnlyTrafficNeedsARequestBesideThatOfTheSpare(t *testing.T) {
	for idleDuration, expectedCount := range map[time.Duration]int{0: 4, time.Minute: 3} {
		s := startConnected(t, 4)
		s.idleDuration, s.getFirstMatch().isSilent = idleDuration, true
		s.runFor(roundTrip)
		s.matches[s.listMatchIDs()[1]].isClosed = true
		s.runFor(2 * roundTrip)
		s.expectCount("requests", len(s.requests), expectedCount, expectedCount)
	}
}

func startWithPacedMatches(t *testing.T) *simulation {
	s := startPaced(t, 0)
	s.waitForMatches(pacedMatchCount, pacedMatchCount*(pacedDelay+2*time.Second))
	return s
}

func TestPacedMatchesOutlastAnOutage(t *testing.T) {
	s := startWithPacedMatches(t)
	matches := slices.Collect(maps.Values(s.matches))
	s.slotCount = -len(matches) // No request succeeds.
	for _, m := range matches {
		m.isSilent = true
	}
	s.runFor(55 * time.Second)
	for _, m := range matches {
		m.isSilent = false
		s.runFor(2 * time.Second) // Each carrier recovers with its own next check.
	}
	s.runFor(10 * time.Second)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
	s.expectCount("working matches", s.getStatus().MatchCount, pacedMatchCount, pacedMatchCount)
}

func TestSilentPacedMatchIsReleasedWhileAnotherWorks(t *testing.T) {
	for _, outageDuration := range []time.Duration{0, 40 * time.Second} {
		s := startWithPacedMatches(t)
		lost := s.getFirstMatch()
		s.slotCount = -len(s.matches)
		for _, m := range s.matches {
			m.isSilent = true
		}
		s.runFor(outageDuration)
		for _, m := range s.matches {
			m.isSilent = m == lost
		}
		s.runUntil("the silent match is closed", deadRelayTimeout+time.Second, func() bool { return lost.isClosed })
	}
}

func TestClientConnectsSoonAfterAnOutageInWhichRequestsTimeOut(t *testing.T) {
	for outage := 3 * time.Minute; outage < 4*time.Minute; outage += 5 * time.Second {
		s := newSimulation(t, 4, 1)
		s.isFrontBlocked, s.frontFailureDelay = true, 20*time.Second
		s.runFor(outage)
		s.expectCount("requests", len(s.requests), 1, int(outage/maxSignalingDelay))
		s.isFrontBlocked = false
		s.runUntil("it connects", 2*time.Second, s.isConnected)
	}
}

func TestThrottledUplinkCarriesOneRendezvousAtATime(t *testing.T) {
	s := startConnected(t, 4)
	s.front.isUplinkThrottled = true
	for _, m := range s.matches {
		m.isSilent = true
		s.runFor(3 * roundTrip)
	}
	s.runUntil("it has two new matches", 10*time.Second, func() bool {
		s.expectCount("attempts", s.countMatches(func(m *matchModel) bool { return !m.isOpen }), 0, 1)
		return s.grantCount == 4 && s.getStatus().MatchCount == 2
	})
}
