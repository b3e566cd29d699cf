package policy

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

// The limit is that of TestUsersOfOneLinkSpreadTheirAttemptsAfterAnOutage.
func TestUsersWithoutARelaySpreadTheirAttemptsOnACongestedLink(t *testing.T) {
	const clientCount, outageDuration, period = 40, 35 * time.Second, 5 * time.Second
	rendezvousCount := 0
	for seed := range uint64(clientCount) {
		s := newSimulation(t, 4, seed)
		s.front.hasStandby = true
		s.openStream()
		s.runFor(10 * time.Second)
		s.isFrontBlocked, s.link.fadeEndTime = true, s.now.Add(outageDuration)
		for _, m := range s.matches {
			m.isSilent = true
		}
		s.runFor(outageDuration)
		s.isFrontBlocked = false
		s.addQueueDelay()
		startCount := s.grantCount
		s.runFor(period)
		rendezvousCount += s.grantCount - startCount
	}
	knownbug.ExpectFailure(t, "shared-uplink-collapses-after-outage", func() error {
		if rendezvousCount > clientCount/4 {
			return fmt.Errorf("%d clients started %d handshakes with relays in %v, expected at most a quarter", clientCount, rendezvousCount, period)
		}
		return nil
	})
}
