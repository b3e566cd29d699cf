package policy

import (
	"errors"
	"testing"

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
