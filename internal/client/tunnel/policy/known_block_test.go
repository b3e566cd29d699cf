package policy

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestLightUserSurvivesTheLossOfItsRelayJustAfterABlockOfTheFronts(t *testing.T) {
	s := startWithStandby(t, 4)
	s.isFrontBlocked = true
	s.runFor(500 * time.Millisecond)
	s.getFirstMatch().isSilent = true
	s.runFor(resumeWindow + 5*time.Second)
	knownbug.ExpectFailure(t, "blocked-fronts-and-only-relay", func() error {
		if s.brokenCount > 0 {
			return fmt.Errorf("%d streams broke beside %d free slots, expected none", s.brokenCount, s.slotCount)
		}
		return nil
	})
}

func TestBlockOfTheFrontsIsNoticedAfterAnOutageOfACongestedLink(t *testing.T) {
	const clientCount = 10
	lateCount := 0
	for seed := range uint64(clientCount) {
		s := runOutage(t, seed, 12*time.Second)
		s.addQueueDelay()
		s.runFor(5 * time.Second)
		requestCount := len(s.requests)
		s.isFrontBlocked = true
		if s.runFor(3 * time.Second); len(s.requests) == requestCount {
			lateCount++
		}
	}
	knownbug.ExpectFailure(t, "recovery-budget-delays-the-spare", func() error {
		if lateCount > 0 {
			return fmt.Errorf("%d of %d clients requested no spare within 3 s of the block", lateCount, clientCount)
		}
		return nil
	})
}

func TestNewStreamsLeaveADrainingOwnerAtTheLimitOfSessions(t *testing.T) {
	s := startWithStandby(t, 4)
	for index := range maxSessions {
		s.bridges[fmt.Sprint("new-", index)], s.getOwner().isDraining, s.hasChanged = &bridgeModel{}, true, true
		s.runFor(15 * time.Second)
		s.openStream()
		s.runFor(5 * time.Second)
	}
	knownbug.ExpectFailure(t, "seven-sessions-pin-closed-bridge", func() error {
		if s.getOwner().isDraining {
			return fmt.Errorf("with %d sessions a new stream uses a draining owner", len(s.sessions))
		}
		return nil
	})
}
