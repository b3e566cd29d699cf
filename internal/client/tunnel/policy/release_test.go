package policy

import (
	"testing"
	"time"
)

func TestLastRelayIsReleasedOnlyIfTheClientCouldGetAnother(t *testing.T) {
	for name, setFault := range map[string]func(*simulation, bool){
		"blocked fronts":   func(s *simulation, hasFault bool) { s.isFrontBlocked = hasFault },
		"overloaded owner": func(s *simulation, hasFault bool) { s.getOwner().isOverloaded = hasFault },
	} {
		for _, isScarce := range []bool{true, false} {
			s := startConnected(t, 1)
			setFault(s, true)
			s.notice.IsScarce = isScarce
			s.closeStreams()
			s.runFor(2 * s.policy.config.IdleTimeout)
			if len(s.matches) != 1 || len(s.sessions) != 1 {
				t.Fatalf("%s with IsScarce %t: %d matches and %d sessions, expected one of each", name, isScarce, len(s.matches), len(s.sessions))
			}
			setFault(s, false)
			s.hasChanged = true
			s.waitForMatches(0, time.Second)
		}
	}
}

func TestClientWithoutStreamsKeepsItsSpareWhileNoFrontResponds(t *testing.T) {
	s := startConnected(t, 4)
	s.front.hasStandby, s.isFrontBlocked = true, true
	s.handle(NetworkChanged{}) // The client tries the standby again.
	s.closeStreams()
	s.runFor(2 * s.policy.config.IdleTimeout)
	s.waitForMatches(2, 0)
	s.isFrontBlocked = false
	s.waitForMatches(0, time.Second)
}
