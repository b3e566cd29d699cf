package policy

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestOpenThatAnOwnerMayHaveDialedIsNotRepeated(t *testing.T) {
	s := startConnected(t, 4)
	first := s.getCurrent()
	s.openStream()
	s.getOwner().isSilent = true // The request has left, and its answer never comes.
	for _, a := range s.paths {
		a.state = PathLate
	}
	s.runFor(10 * time.Second)
	knownbug.ExpectFailure(t, "moved-open-dials-twice", func() error {
		if current := s.getCurrent(); current != first && current.streamCount > 0 {
			return errors.New("the open was repeated at a second owner")
		}
		return nil
	})
}

func TestBlockedClientHoldsOneSlotWhileSlotsAreScarce(t *testing.T) {
	s := startConnected(t, 4)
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
		t.Fatal("no resume request was granted")
	}
	knownbug.ExpectFailure(t, "blocked-clients-hold-slots", func() error {
		if maxSlotCount > 1 {
			return fmt.Errorf("failing resume attempts hold %d slots at once, expected 1", maxSlotCount)
		}
		return nil
	})
}
