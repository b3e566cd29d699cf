package deployment

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// interimRangeDivisor limits an interim manifest to this fraction of the sequence numbers left before the
// next reserved one. It draws from them, because a client keeps the first of two directories with one version.
const interimRangeDivisor = 16

// canRevokeWithoutQuorum reports whether plan has a revocation that is not confirmed, and a member to give it to.
func (d *Deployment) canRevokeWithoutQuorum(plan *Plan) bool {
	return len(plan.Revoked) > 0 && d.Manifest.SigningKey.Equal(d.signer.PrivateKey.Public()) && d.hasMemberVote(plan.votes)
}

// hasMemberVote ignores a node that only a pending manifest lists, since no member may ever accept that node.
func (d *Deployment) hasMemberVote(votes votesByKey) bool {
	return slices.ContainsFunc(cluster.HashNodeKeys(d.Manifest.Nodes), func(key cluster.Key) bool { return votes[key] != nil })
}

// makeInterimPlan returns the part of plan that needs no quorum: the previous manifest without the
// revoked nodes, and with new secrets. It stays pending, so the voters remain those of Manifest.
func (d *Deployment) makeInterimPlan(plan *Plan) (*Plan, error) {
	sequence := uint32(plan.previous.Directory.Version & math.MaxUint32)
	remainingCount := sequenceStep - 1 - sequence%sequenceStep
	if remainingCount == 0 {
		return nil, errors.New("no sequence number is left for a revocation without a majority")
	}
	installed, _, err := d.readInstalled()
	if err != nil {
		return nil, err
	}
	interim := &Plan{
		previous: plan.previous, history: plan.history, revoked: plan.revoked, foreignRevokedKeys: plan.foreignRevokedKeys,
		public: *plan.previous.Directory, installed: installed,
		sequence: sequence + 1 + rand.N(1+remainingCount/interimRangeDivisor), isInterim: true,
	}
	for _, node := range plan.revoked {
		interim.Revoked, interim.Differences = append(interim.Revoked, node.Name), append(interim.Differences, describeRevocation(node.Name))
		delete(interim.installed, node.Name)
	}
	isRevoked := func(endpoint directory.Endpoint) bool { return slices.Contains(interim.Revoked, endpoint.Name) }
	interim.public.Bridges = slices.DeleteFunc(slices.Clone(interim.public.Bridges), isRevoked)
	interim.public.Probes = slices.DeleteFunc(slices.Clone(interim.public.Probes), isRevoked)
	interim.nodes = slices.DeleteFunc(slices.Clone(plan.previous.Nodes), func(node cluster.Node) bool { return slices.Contains(interim.Revoked, node.Name) })
	interim.planRevokedBrokers(slices.DeleteFunc(slices.Clone(d.Spec.Fronts), func(front Front) bool { return slices.Contains(plan.Added, front.Name) }), installed)
	interim.includePending(d.pending)
	return interim, nil
}

// selectRevocationHolders returns the votes that have a record of each revocation in the newest manifest.
func (d *Deployment) selectRevocationHolders(votes votesByKey) votesByKey {
	manifest := d.GetNewestManifest()
	return votes.selectVotes(func(_ cluster.Key, vote *cluster.Vote) bool {
		return len(cluster.SubtractKeys(manifest.ListRevokedKeys(), vote.ListRevokedKeys(d.RootKey, manifest.SigningKey))) == 0
	})
}

// publishRevocations sends the revocations of plan after quorumError. It returns nil if a member has saved them and plan has no other change.
func (d *Deployment) publishRevocations(ctx context.Context, plan *Plan, quorumError error) (Outcome, error) {
	if len(plan.revoked) > 0 {
		interim, err := d.makeInterimPlan(plan)
		if err == nil {
			err = d.StagePlan(interim)
		}
		if err != nil {
			return Outcome{}, fmt.Errorf("nothing was sent: %w", errors.Join(err, quorumError))
		}
	}
	outcome, votes := d.sendPending(ctx, plan)
	if !d.hasMemberVote(d.selectRevocationHolders(votes)) {
		return outcome, fmt.Errorf("no member confirmed that it saved the revocation. It may still spread, so it cannot be withdrawn: %w", quorumError)
	}
	outcome.Revoked, outcome.QuorumError = plan.Revoked, quorumError
	for _, line := range plan.Differences {
		if !slices.ContainsFunc(plan.Revoked, func(name string) bool { return line == describeRevocation(name) }) {
			return outcome, errors.New("only the revocation is confirmed, and the other changes are not")
		}
	}
	return outcome, nil
}
