package policy

import (
	"testing"
	"time"
)

func (s *simulation) getExtraRoundTrip(model *sessionModel) time.Duration {
	if owner := s.bridges[model.owner]; owner != nil {
		return owner.extraRoundTrip
	}
	return 0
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
	}{{0, recoveryTimeout - time.Second, false}, {4 * time.Second, 20 * time.Second, false}, {0, 2 * time.Second, true}} {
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
