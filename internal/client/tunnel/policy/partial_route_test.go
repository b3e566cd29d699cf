package policy

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

// checkSecondRelayResumes cuts an owner off from the fronts, the other bridges, the client's relays and the next relay.
func checkSecondRelayResumes(t *testing.T, isOwnerListed bool) (err error) {
	for seed := range uint64(10) {
		s := startWithStandby(t, 4)
		s.policy.random.Seed(seed, 0)
		s.front.unreachableBridge = s.getCurrent().owner
		owner := s.partitionOwner()
		otherOwner, grantCount := s.getCurrent().owner, s.grantCount
		s.prepareRelay = func(m *matchModel) {
			if m.OwnerHint != owner || s.grantCount == grantCount {
				m.unreachableBridge, m.lacksBridgeRoute = owner, isOwnerListed && m.OwnerHint == owner
			}
			if !isOwnerListed {
				m.ingress = otherOwner
			}
		}
		err = errors.Join(err, s.checkStreamsSurvive())
	}
	return err
}

func TestOwnerThatTheBrokersHearGetsFurtherRelays(t *testing.T) {
	if err := checkSecondRelayResumes(t, true); err != nil {
		t.Error(err)
	}
}

func TestOwnerThatOnlySomeRelaysReachKeepsItsStreams(t *testing.T) {
	err := checkSecondRelayResumes(t, false)
	knownbug.ExpectFailure(t, "partly-reachable-owner-counts-as-crashed", func() error { return err })
}

// Each standby that fails goes to a further front.
func TestOwnerThatOnlyTheFifthFrontReachesKeepsItsStreams(t *testing.T) {
	for seed := range uint64(10) {
		s := startForwarded(t)
		s.policy.random.Seed(seed, 0)
		lost, owner := s.getCurrent(), s.getOwner()
		s.prepareRelay = func(m *matchModel) { m.ingress, m.unreachableBridge = "ingress", lost.owner }
		owner.isSilent, owner.isIsolated = true, true
		failureCount := 0
		for end := s.now.Add(resumeWindow); failureCount < 4 && s.now.Before(end); {
			if s.runFor(time.Second); lost.standby != nil {
				s.endStandby(lost, StandbyEnded{Session: lost.standby.Session, IsBridgeUnreachable: true})
				failureCount++
			}
		}
		owner.isSilent = false
		s.runFor(resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestSessionOfACrashedOwnerAsksFewFronts(t *testing.T) {
	const maxStandbyCount = 4
	s := startForwarded(t)
	lost, owner := s.getCurrent(), s.getOwner()
	s.prepareRelay = func(m *matchModel) { m.ingress, m.unreachableBridge = "ingress", lost.owner }
	owner.isSilent, owner.isIsolated = true, true
	standbyCount := 0
	for range resumeWindow / time.Second {
		if s.runFor(time.Second); lost.standby != nil {
			s.endStandby(lost, StandbyEnded{Session: lost.standby.Session, IsBridgeUnreachable: true})
			standbyCount++
		}
	}
	knownbug.ExpectFailure(t, "partly-reachable-owner-counts-as-crashed", func() error {
		if standbyCount > maxStandbyCount {
			return fmt.Errorf("the session opened %d standbys, each at a further front, expected at most %d", standbyCount, maxStandbyCount)
		}
		return nil
	})
}
