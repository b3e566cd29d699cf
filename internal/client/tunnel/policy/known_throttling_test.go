package policy

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

// requireTCPWithin runs s for timeout, and returns an error if no TCP relay works by then.
func (s *simulation) requireTCPWithin(timeout time.Duration) error {
	for range timeout / tickDuration {
		if s.advance(); s.countTCPMatches() > 0 {
			return nil
		}
	}
	return fmt.Errorf("after %v the transfer is on UDP at %.0f B/s, although the link carries %.0f", timeout, s.getCurrent().rate, s.linkRate)
}

// The limit is the target for the stall after a UDP cut.
func TestTransferLeavesUDPSoonAfterThrottlingBegins(t *testing.T) {
	s := startWithStandby(t, 4)
	s.tcpSlotCount, s.linkRate = 10, 1e6
	s.startTransfer()
	s.runFor(30 * time.Second)
	s.udpRate = 125_000
	knownbug.ExpectFailure(t, "throttled-udp-is-noticed-late", func() error { return s.requireTCPWithin(5 * time.Second) })
	s.runUntil("it is on TCP", 15*time.Second, s.isOnTCPAlone)
}
