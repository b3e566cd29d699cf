package policy

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// countSlotsOfBlockedClient returns the most slots that the failing attempts of s hold at once while slots are scarce.
func countSlotsOfBlockedClient(s *simulation) int {
	s.notice.IsScarce = true
	s.decide()
	// STUN still answers, but no carrier passes data or opens.
	s.prepareRelay = func(m *matchModel) { m.isSilent = true }
	for _, m := range s.matches {
		m.isSilent = true
	}
	maxSlotCount := 0
	for range resumeWindow / 2 / tickDuration {
		s.advance()
		maxSlotCount = max(maxSlotCount, s.countMatches(func(m *matchModel) bool {
			return m.Kind == signaling.KindResume && m.isGranted && !m.isOpen && !m.isClosed
		}))
	}
	if maxSlotCount == 0 {
		s.t.Fatal("no resume request was granted")
	}
	return maxSlotCount
}

func TestBlockedClientOnTheStandbyHoldsOneSlotWhileSlotsAreScarce(t *testing.T) {
	s := startWithStandby(t, 4)
	s.expectCount("slots", countSlotsOfBlockedClient(s), 1, 1)
}

func TestBlockedClientHoldsOneSlotWhileSlotsAreScarce(t *testing.T) {
	s := startConnected(t, 4)
	s.expectCount("slots", countSlotsOfBlockedClient(s), 1, 1)
}

func TestSlowAttemptIsNotReplacedWhileSlotsAreScarce(t *testing.T) {
	s := startConnected(t, 1)
	s.notice.IsScarce = true
	s.decide()
	s.roundTrip *= 8
	s.getFirstMatch().isSilent = true
	s.runUntil("the relay is found silent", 10*time.Second, func() bool { return !s.isConnected() })
	s.runUntil("an attempt connects", 12*s.roundTrip, s.isConnected)
}
