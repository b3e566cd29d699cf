package policy

import (
	"testing"
	"time"
)

// getRoundTrips models a session that takes no sample of 6 s or more.
func (s *simulation) getRoundTrips(model *sessionModel) (smoothed, slowReplyDelay time.Duration) {
	switch owner := s.bridges[model.owner]; {
	case owner == nil:
		return s.roundTrip, 0
	case owner.extraRoundTrip >= 6*time.Second:
		return s.roundTrip, s.roundTrip + owner.extraRoundTrip
	default:
		return s.roundTrip + owner.extraRoundTrip, 0
	}
}

func TestNewStreamsReturnOnlyToAnOwnerThatIsFastAgain(t *testing.T) {
	s := startConnected(t, 4)
	first, owner := s.getCurrent(), s.getOwner()
	s.openStream()
	s.runFor(time.Second)
	owner.isSilent = true
	s.runFor(2 * roundTrip)
	s.openStream()
	s.runFor(3 * time.Second)
	for _, step := range []struct {
		extraRoundTrip, duration time.Duration
		expectsFirst             bool
	}{{0, recoveryTimeout - time.Second, false}, {4 * time.Second, 20 * time.Second, false}, {8 * time.Second, 20 * time.Second, false}, {0, 2 * time.Second, true}} {
		owner.isSilent, owner.extraRoundTrip, s.hasChanged = false, step.extraRoundTrip, true
		s.runFor(step.duration)
		if isFirst := s.getCurrent() == first; isFirst != step.expectsFirst {
			t.Fatalf("%+v: new streams use the first session: %t", step, isFirst)
		}
	}
}

func TestOverloadNoticeKeepsNoStreamAtAnOwnerThatTheRelaysHaveLeft(t *testing.T) {
	s := startConnected(t, 4)
	*s.getOwner() = bridgeModel{isOverloaded: true, isSilent: true}
	s.runFor(2 * time.Second)
	s.openStream()
	s.runUntil("the stream opens", time.Second, s.hasOpenedStreams)
}

// isBetweenBursts is also true until standby has had the two round trips of its handshake.
func (s *simulation) isBetweenBursts(owner *bridgeModel, standby *standbyModel) bool {
	if owner.burstInterval == 0 {
		return false
	}
	isAttaching := standby.State == PathOpening && s.now.Sub(standby.openTime) < 2*owner.burstInterval
	return isAttaching || time.Duration(s.now.UnixNano())%owner.burstInterval > time.Second
}

func TestStandbyToAVerySlowOwnerIsKept(t *testing.T) {
	for _, burstInterval := range []time.Duration{8 * time.Second, 24 * time.Second} {
		s := startWithStandby(t, 4)
		s.getOwner().burstInterval = burstInterval
		s.loseRelays()
		s.runFor(3 * resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestOwnerThatSeemsToThrottleTheUplinkKeepsItsStandby(t *testing.T) {
	s := startWithStandby(t, 4)
	first := s.getCurrent().standby
	s.getOwner().burstInterval = 8 * time.Second
	s.runFor(2 * time.Second)
	s.front.isUplinkThrottled = true
	s.runFor(resumeWindow)
	if s.getCurrent().standby != first {
		t.Fatal("the standby was closed beside a relay, although its front reports a silent owner")
	}
}

func TestRelayWithARetainedPathToASlowOwnerIsNotAskedToReturn(t *testing.T) {
	s := startConnected(t, 1)
	owner := s.getOwner()
	s.retainsWebSockets, s.slotCount, owner.extraRoundTrip, owner.isSilent = true, 0, 8*time.Second, true
	s.runFor(20 * time.Second)
	s.expectCount("redials", s.redialCount, 0, 0)
}

func TestOldestDialIsKeptWhenEveryBridgeBecomesSlow(t *testing.T) {
	s := startConnected(t, 1)
	s.cutBridgeRoutes(0)
	s.dialDelay, s.attachDelay = 12*time.Second, 20*time.Second
	s.runFor(time.Second)
	s.runUntil("it reconnects", minBridgeSilence+s.attachDelay+3*time.Second, s.isConnected)
}
