package session

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestVerifiedPathKeepsItsSessionThroughTwoLongStalls(t *testing.T) {
	s := startSlowChat()
	s.paths[0].dropSilently()
	// The new path's hop delivers for one round trip after 40 s, and then stalls for as long again.
	added := s.addPath(goodLink)
	added.down.frozenUntil = s.now.Add(40 * time.Second)
	if !s.runUntil(s.now.Add(45*time.Second), added.up.senderPath.isVerified) {
		t.Fatal("the new path is not verified after its first stall")
	}
	added.up.frozenUntil = s.now.Add(40 * time.Second)
	s.runFor(45 * time.Second)
	knownbug.ExpectFailure(t, "very-slow-owner-loses-its-paths", func() error { return s.client.err })
}
