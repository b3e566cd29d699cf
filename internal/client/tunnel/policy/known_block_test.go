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
