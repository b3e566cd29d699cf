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

func TestPacedClientResumesAfterALongOutageWithoutAnOpenRelay(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.needsPacing = true
	s.openStream()
	s.runUntil("the stream opens", pacedDelay+5*time.Second, s.hasOpenedStreams)
	freeSlotCount := s.slotCount
	s.slotCount = -len(s.matches) // No request succeeds during the outage, which ends every carrier.
	for _, m := range s.matches {
		m.isClosed = true
	}
	s.runFor(45 * time.Second)
	s.slotCount = freeSlotCount
	s.runUntil("it connects", pacedTimeout, s.isConnected)
	knownbug.ExpectFailure(t, "paced-resume-too-slow", func() error {
		if s.brokenCount > 0 {
			return fmt.Errorf("%d streams broke beside %d free slots", s.brokenCount, s.slotCount)
		}
		return nil
	})
}

func TestSessionsThatShareOneSlotDoNotStall(t *testing.T) {
	s := startWithIsolatedOwners(t, 2)
	s.runFor(25 * time.Second)
	knownbug.ExpectFailure(t, "third-owner-starves", func() error {
		for _, model := range s.sessions {
			if stall := s.now.Sub(model.healthyTime); stall > 20*time.Second {
				return fmt.Errorf("a session has had no path for %v", stall)
			}
		}
		return nil
	})
}

func TestMatchThatCannotRedialOutlastsAPauseInAFullPool(t *testing.T) {
	s, ingress := startConnected(t, 1), &bridgeModel{isSilent: true}
	m, grantCount := s.getFirstMatch(), s.grantCount
	s.slotCount, s.bridges["ingress"], m.ingress, m.hasVoidToken = 0, ingress, "ingress", true
	s.runFor(8 * time.Second)
	ingress.isSilent = false
	s.runUntil("it reconnects", 2*time.Second, s.isConnected)
	knownbug.ExpectFailure(t, "pause-loses-irreplaceable-match", func() error {
		if s.grantCount != grantCount {
			return errors.New("the client released its slot, which another resume could have taken")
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
