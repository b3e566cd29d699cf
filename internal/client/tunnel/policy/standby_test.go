package policy

import (
	"testing"
	"time"
)

func TestTransferGetsASpareThatCanCarryIt(t *testing.T) {
	s := newSimulation(t, 4, 1)
	// The first relay fills the client's link alone, and the next two are narrow.
	s.prepareRelay = func(m *matchModel) {
		if s.grantCount == 2 || s.grantCount == 3 {
			m.rate /= 5
		}
	}
	s.linkRate = 500_000
	s.openStream()
	s.startTransfer()
	s.runUntil("two wide relays carry it", 30*time.Second, func() bool { return s.getRelayRate() == 2*600_000 && len(s.matches) == 2 })
	grantCount := s.grantCount
	s.runFor(2 * time.Minute)
	s.expectCount("granted matches", s.grantCount, grantCount, grantCount)
}
