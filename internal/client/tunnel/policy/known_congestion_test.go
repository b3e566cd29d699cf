package policy

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

// The limit is that of TestUsersOfOneLinkSpreadTheirAttemptsAfterAnOutage.
func TestUsersWithoutARelaySpreadTheirAttemptsOnACongestedLink(t *testing.T) {
	const clientCount, period = 40, 5 * time.Second
	attemptCount := 0
	for seed := range uint64(clientCount) {
		s := runOutage(t, seed, 35*time.Second)
		for _, m := range s.matches {
			m.isSilent = true
		}
		s.addQueueDelay()
		startCount := s.countAttempts()
		s.runFor(period)
		attemptCount += s.countAttempts() - startCount
	}
	knownbug.ExpectFailure(t, "shared-uplink-collapses-after-outage", func() error {
		if attemptCount > clientCount/4 {
			return fmt.Errorf("%d clients made %d attempts in %v, expected at most a quarter", clientCount, attemptCount, period)
		}
		return nil
	})
}
