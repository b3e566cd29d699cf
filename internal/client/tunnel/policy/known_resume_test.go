package policy

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

// checkStreamsSurvive runs s until a session without a path would have broken.
func (s *simulation) checkStreamsSurvive() error {
	s.runFor(resumeWindow + 5*time.Second)
	if s.brokenCount > 0 {
		return fmt.Errorf("%d streams broke, expected none", s.brokenCount)
	}
	return nil
}

func TestResumeWithoutSTUNTakesARelayThatAcceptsTCP(t *testing.T) {
	s := newSimulation(t, 1, 1)
	// No STUN server answers, and UDP to relays passes.
	s.isUDPBlocked, s.prepareRelay = true, func(m *matchModel) { m.isSilent = false }
	s.openStream()
	s.runUntil("it is on UDP", 10*time.Second, s.isOnUDPAlone)
	s.runFor(10 * time.Second)
	s.tcpSlotCount = 20
	s.loseRelays()
	if err := s.checkStreamsSurvive(); err != nil {
		t.Error(err)
	}
}

func TestPacedClientWithoutAStandbyResumesAfterALongOutage(t *testing.T) {
	const outageDuration = 45 * time.Second
	s := startPaced(t, 0)
	s.runUntil("the stream opens", pacedDelay+5*time.Second, s.hasOpenedStreams)
	freeSlotCount := s.slotCount
	s.loseRelays()
	s.link.fadeEndTime = s.now.Add(outageDuration)
	s.runFor(outageDuration)
	s.slotCount = freeSlotCount
	s.expectCount("streams that broke during the outage", s.brokenCount, 0, 0)
	knownbug.ExpectFailure(t, "resume-without-a-standby-fails", s.checkStreamsSurvive)
}

func TestMatchWithAVoidTokenAndNoStandbyOutlastsAPauseInAFullPool(t *testing.T) {
	s, ingress := startConnected(t, 1), &bridgeModel{isSilent: true}
	m := s.getFirstMatch()
	s.bridges["ingress"], m.ingress, m.hasVoidToken = ingress, "ingress", true
	s.slotCount = -1 // Another session waits, and takes the next free slot.
	s.runFor(12 * time.Second)
	ingress.isSilent = false
	knownbug.ExpectFailure(t, "resume-without-a-standby-fails", s.checkStreamsSurvive)
}

func TestClientWithoutAStandbySurvivesARelayLossWhileTheBrokersArePartitioned(t *testing.T) {
	s := startConnected(t, 4)
	s.notice.LacksBrokerLink, s.isScarcityIncomplete = true, true
	s.runFor(time.Minute)
	s.slotCount = -len(s.matches) // The brokers that the client reaches have no further relay.
	s.getFirstMatch().isClosed = true
	knownbug.ExpectFailure(t, "resume-without-a-standby-fails", s.checkStreamsSurvive)
}

func TestResumeBacksOffFromMatchesThatEndAtOnce(t *testing.T) {
	const maxGrantCount = immediateRetryCount + 2*resumeAttemptCount
	s := startConnected(t, 1)
	s.roundTrip = 20 * time.Millisecond
	// A relay closes its carrier as soon as the bridge refuses its token.
	s.cutBridgeRoutes(1 << 20)
	for end := s.now.Add(resumeWindow - 5*time.Second); s.now.Before(end); s.advance() {
		for _, m := range s.matches {
			m.isClosed = m.isClosed || m.isOpen
		}
	}
	if s.grantCount > maxGrantCount {
		t.Errorf("the client took %d matches in one resume window, expected at most %d", s.grantCount, maxGrantCount)
	}
}
