package policy

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestRelaysOfALostOwnersUsersDialTheSuccessorsOwnerAtDifferentTimes(t *testing.T) {
	const clientCount, period = 20, 5 * time.Second
	redialCounts := map[time.Duration]int{}
	for seed := range uint64(clientCount) {
		s := newSimulation(t, 4, seed)
		s.front.hasStandby = true
		s.openStream()
		s.runFor(10 * time.Second)
		lost := s.getCurrent()
		s.getOwner().isSilent = true
		s.runFor(500 * time.Millisecond)
		s.openStream()
		s.runFor(period)
		// The relay has drawn another bridge than the front.
		m := s.getFirstMatch()
		s.bridges["ingress"], m.ingress, m.unreachableBridge, s.hasChanged = &bridgeModel{}, "ingress", lost.owner, true
		s.prepareRelay = func(m *matchModel) { m.unreachableBridge = lost.owner }
		startTime := s.now
		s.runUntil("the relay is connected to the successor's owner", resumeWindow+maxDirectRouteDelay+period, func() bool {
			return s.getFirstMatch().ingress == s.getCurrent().owner
		})
		redialCounts[s.now.Sub(startTime).Truncate(period)]++
	}
	if slices.Max(slices.Collect(maps.Values(redialCounts))) > clientCount/2 {
		t.Errorf("the counts of redials by their delay are %v, expected at most %d in %v", redialCounts, clientCount/2, period)
	}
}
