package policy

import (
	"slices"
	"testing"
	"time"
)

func (s *simulation) countAttempts() int {
	return len(s.requests) + len(s.tcpRequests) + s.redialCount + s.front.openCount + s.preparedCount + s.createdCount
}

// runOutage returns a client with a standby and a waiting open, at the end of an outage of its link.
func runOutage(t *testing.T, seed uint64, duration time.Duration) *simulation {
	s := newSimulation(t, 4, seed)
	s.front.hasStandby = true
	s.openStream()
	s.runFor(10 * time.Second)
	s.link.fadeEndTime = s.now.Add(duration)
	s.runFor(duration / 2)
	s.openStream()
	s.runFor(duration / 2)
	return s
}

func TestUsersOfOneLinkSpreadTheirAttemptsAfterAnOutage(t *testing.T) {
	const clientCount, period = 40, 5 * time.Second
	attemptCounts := make([]int, 16)
	for seed := range uint64(clientCount) {
		s := runOutage(t, seed, 10*time.Second)
		lastCount := s.countAttempts()
		s.runUntil("the open succeeds", time.Second, s.hasOpenedStreams)
		s.expectCount("cancelled dials", s.cancelledDialCount, 1, 1)
		for index := range attemptCounts {
			s.runFor(period)
			attemptCounts[index], lastCount = attemptCounts[index]+s.countAttempts()-lastCount, s.countAttempts()
		}
		s.runUntil("it has a standby", 0, s.hasStandby)
	}
	if slices.Max(attemptCounts) > clientCount/4 {
		t.Errorf("%d clients made %v attempts in successive periods of %v, expected at most a quarter in each", clientCount, attemptCounts, period)
	}
}

func TestRelayLossAfterAnOutageDoesNotWaitForTheBudget(t *testing.T) {
	for seed := range uint64(10) {
		s := runOutage(t, seed, 10*time.Second)
		s.runFor(2 * time.Second)
		for _, m := range s.matches {
			m.isSilent = true
		}
		s.runUntil("it has lost its path", time.Second, func() bool { return !s.isConnected() })
		s.runUntil("it is connected", freeSilence, s.isConnected)
	}
}

func TestRelayThatLeavesDuringAnOutageIsReplacedAtItsEnd(t *testing.T) {
	s := startConnected(t, 1)
	s.link.fadeEndTime, s.getFirstMatch().isSilent = s.now.Add(20*time.Second), true
	s.runFor(20 * time.Second)
	s.runUntil("it is connected", answerDelay+connectDelay+2*roundTrip, s.isConnected)
}

func TestCrashedOwnerCostsAnOverloadedBridgeFewHandshakes(t *testing.T) {
	s := startWithStandby(t, 4)
	s.setBridges(bridgeModel{isOverloaded: true})
	lost := s.getOwner()
	*lost = bridgeModel{isSilent: true}
	s.runFor(time.Second)
	s.openStream()
	s.runFor(4 * time.Second)
	grantCount, redialCount := s.grantCount, s.redialCount
	s.runFor(resumeWindow - 6*time.Second)
	s.expectCount("granted matches", s.grantCount-grantCount, 1, 3)
	s.expectCount("redials, of which half take the new relays to the successor", s.redialCount-redialCount, 1, 6)
	lost.isSilent = false
	s.runFor(resumeWindow)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
}
