package budget

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestSparseFlowJoinsAPrefixThatIsShortOfFloors(t *testing.T) {
	const floorCount, crowdKey, resumeWindow = 20, PrefixKey(1), time.Minute
	limits := newLimits()
	limits.Rate = floorCount * minFloorRate
	s := newSimulation(t, limits, 0)
	crowd := s.runSessions(s.addSessions(floorCount+8, crowdKey, true), 20*time.Second, 10*time.Second)
	knownbug.ExpectFailure(t, "crowded-prefix-locks-out-its-chats", func() error {
		for range resumeWindow / time.Second {
			if _, refusal := s.Admit(crowdKey, false, s.now); refusal == RefusalNone {
				return nil
			}
			crowd = s.runSessions(crowd, time.Second, 10*time.Second)
		}
		return fmt.Errorf("a resuming session was refused for %v beside %d busy flows of its prefix", resumeWindow, len(crowd))
	})
}
