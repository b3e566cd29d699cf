package policy

import (
	"fmt"
	"testing"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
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
	maxSlotCount := countSlotsOfBlockedClient(startConnected(t, 4))
	knownbug.ExpectFailure(t, "blocked-clients-hold-slots", func() error {
		if maxSlotCount > 1 {
			return fmt.Errorf("failing resume attempts hold %d slots at once, expected 1", maxSlotCount)
		}
		return nil
	})
}
