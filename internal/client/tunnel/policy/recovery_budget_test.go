package policy

import (
	"slices"
	"testing"
	"time"
)

func (s *simulation) countAttempts() int {
	return len(s.requests) + len(s.tcpRequests) + s.redialCount + s.front.openCount + s.preparedCount + s.createdCount
}

// countHandshakes counts attempts when they cross the link, and so includes those that an outage has held.
func (s *simulation) countHandshakes() int {
	return s.grantCount + s.redialCount + s.front.attachCount + s.createdCount
}

// runOutage returns a client with a standby and a waiting open, one tick before the end of an outage of its link.
func runOutage(t *testing.T, seed uint64, duration time.Duration) *simulation {
	s := newSimulation(t, 4, seed)
	s.front.hasStandby, s.restartsOffers = true, true
	s.openStream()
	s.runFor(10 * time.Second)
	s.link.fadeEndTime = s.now.Add(duration)
	s.runFor(duration / 2)
	s.openStream()
	s.runFor(duration/2 - tickDuration)
	return s
}

func TestUsersOfOneLinkSpreadTheirAttemptsAfterAnOutage(t *testing.T) {
	const clientCount, period = 40, 5 * time.Second
	attemptCounts, handshakeCounts := make([]int, 16), make([]int, 16)
	for seed := range uint64(clientCount) {
		s := runOutage(t, seed, 10*time.Second)
		s.addQueueDelay()
		lastCount, lastHandshakeCount := s.countAttempts(), s.countHandshakes()
		s.runUntil("the open succeeds", time.Second, s.hasOpenedStreams)
		s.expectCount("cancelled dials", s.cancelledDialCount, 1, 1)
		for index := range attemptCounts {
			s.runFor(period)
			attemptCounts[index], lastCount = attemptCounts[index]+s.countAttempts()-lastCount, s.countAttempts()
			handshakeCounts[index], lastHandshakeCount = handshakeCounts[index]+s.countHandshakes()-lastHandshakeCount, s.countHandshakes()
		}
		s.runUntil("it has a standby", 0, s.hasStandby)
	}
	if max(slices.Max(attemptCounts), slices.Max(handshakeCounts)) > clientCount/4 {
		t.Errorf("%d clients made %v attempts and %v handshakes in successive periods of %v, expected at most a quarter in each", clientCount, attemptCounts, handshakeCounts, period)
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

func TestBlockOfTheFrontsIsNoticedAfterAnOutageOfAnUncongestedLink(t *testing.T) {
	for seed := range uint64(10) {
		s := runOutage(t, seed, 12*time.Second)
		s.runFor(18 * time.Second)
		requestCount := len(s.requests)
		s.isFrontBlocked = true
		s.runUntil("it requests a spare", 3*time.Second, func() bool { return len(s.requests) > requestCount })
	}
}

func TestSpareThatLeavesInAnOutageIsReplacedOnACongestedLink(t *testing.T) {
	for seed := range uint64(10) {
		s := newSimulation(t, 4, seed)
		s.openStream()
		s.runFor(20 * time.Second)
		s.expectCount("matches", len(s.matches), 2, 2)
		s.link.fadeEndTime, s.getFirstMatch().isSilent = s.now.Add(12*time.Second), true
		s.isFrontBlocked = true
		s.runFor(12 * time.Second)
		s.addQueueDelay()
		s.runFor(time.Second)
		s.isFrontBlocked = false // The session now carries offers, which the simulation does not model.
		s.runFor(15 * time.Second)
		s.expectCount("healthy matches", len(s.policy.listHealthy()), 2, 2)
	}
}

func TestLossAfterAnOutageKeepsTheRecoveryBudget(t *testing.T) {
	s := runOutage(t, 0, 12*time.Second)
	s.runFor(2 * time.Second)
	s.link.reportedLossShare, s.hasChanged = 0.1, true
	s.runFor(18 * time.Second)
	if debt := s.policy.recovery.debt; debt <= freeSilence {
		t.Errorf("the debt is %v, expected over %v", debt, freeSilence)
	}
}

// addQueueDelay models the queue of a link that many users share. It adds to the smoothed round trip only.
func (s *simulation) addQueueDelay() { s.getOwner().extraRoundTrip = 2 * minQueueDelay }

func TestOfferDoesNotWaitForTheBudgetBehindLiveRelaysThatDeliverNothing(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, 4, seed)
		s.openStream()
		s.runFor(20 * time.Second)
		s.link.fadeEndTime, s.isFrontBlocked = s.now.Add(35*time.Second), true
		for _, m := range s.matches {
			m.isOneWay = true
		}
		s.runFor(36 * time.Second)
		s.isFrontBlocked = false
		s.runUntil("it is connected", minBridgeSilence+2*time.Second, s.isConnected)
	}
}
