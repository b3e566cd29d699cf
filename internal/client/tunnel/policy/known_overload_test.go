package policy

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestNewStreamLeavesAnOverloadedOwnerThatFreezes(t *testing.T) {
	s := startConnected(t, 1)
	owner := s.getOwner()
	// The relay has dialed another bridge, so its own pings do not show the freeze.
	s.bridges["ingress"], s.getFirstMatch().ingress = &bridgeModel{}, "ingress"
	s.getFirstMatch().unreachableBridge = s.getCurrent().owner
	owner.isOverloaded, s.keepsVerifiedPaths, s.hasChanged = true, true, true
	s.runFor(3 * time.Second)
	owner.isSilent = true
	startTime := s.now
	s.runFor(500 * time.Millisecond)
	s.openStream()
	s.runUntil("the stream opens", resumeWindow, s.hasOpenedStreams)
	knownbug.ExpectFailure(t, "overloaded-owner-freezes", func() error {
		if delay := s.now.Sub(startTime); delay > 10*time.Second {
			return fmt.Errorf("the stream opened %v after the freeze, expected at most 10s", delay)
		}
		return nil
	})
}
