package policy

import (
	"testing"
	"time"
)

// A lost request and a lost answer look the same, so the destination may be dialed once more.
func TestUnansweredOpenMovesToOneOtherSession(t *testing.T) {
	s := startConnected(t, 4)
	first := s.getCurrent()
	s.openStream()
	s.getOwner().isSilent = true
	for _, a := range s.paths {
		a.state = PathLate
	}
	s.runFor(10 * time.Second)
	second := s.getCurrent()
	s.runFor(30 * time.Second)
	if second == first || s.getCurrent() != second || second.streamCount != 1 {
		t.Fatalf("the open went from session %+v to %+v and %+v, expected one move", first, second, s.getCurrent())
	}
}
