package policy

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestTransferBesideAStandbyGetsAllItsRelaysAsSoonAsWithout(t *testing.T) {
	const matchCount, tolerance = 4, 500 * time.Millisecond
	measureDelay := func(s *simulation) time.Duration {
		startTime := s.now
		s.startTransfer()
		s.waitForMatches(matchCount, time.Minute)
		return s.now.Sub(startTime)
	}
	expectedDelay, delay := measureDelay(startConnected(t, matchCount)), measureDelay(startWithStandby(t, matchCount))
	knownbug.ExpectFailure(t, "transfers-add-relays-later-with-the-standby", func() error {
		if delay > expectedDelay+tolerance {
			return fmt.Errorf("the transfer had %d matches after %v, and after %v without a standby", matchCount, delay, expectedDelay)
		}
		return nil
	})
}
