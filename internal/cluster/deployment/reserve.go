package deployment

import (
	"context"
	"fmt"
	"math"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster"
)

const (
	// sequenceStep is the distance between reserved sequence numbers. Those between are for manifests that
	// only revoke, which thereby rank below every change that a majority may have confirmed.
	sequenceStep = 1 << 14
	// forcedStepCount is skipped by a publish without a quorum, so that it outranks what the silent nodes may have.
	forcedStepCount = 256
	// maxReservationAttempts covers a competing publish, and a node that has copied the reservation from a peer.
	maxReservationAttempts = 3
)

// reserveSequence sets plan.sequence and plan.grants. A quorum has then promised to confirm no lower version,
// and showed no manifest that CheckNodes has not accepted: the first half of a compare-and-swap.
func (d *Deployment) reserveSequence(ctx context.Context, plan *Plan) (err error) {
	sets := d.listVoterSets()
	if err := checkQuorum(sets, plan.votes, plan.SkippedNames); err != nil {
		return err
	}
	sequence := d.findHighestSequence(plan, plan.votes)
	if checkQuorum(sets, plan.votes, nil) != nil {
		sequence += forcedStepCount * sequenceStep
	}
	for range maxReservationAttempts {
		if sequence += sequenceStep - sequence%sequenceStep; sequence > math.MaxUint32 {
			return fmt.Errorf("the sequence number %d exceeds 32 bits: replace the signing key", sequence)
		}
		votes := d.requestVotes(ctx, plan.nodes, plan.votes, func(cluster.Key) cluster.VoteRequest {
			return cluster.VoteRequest{Reservation: cluster.SignReservation(d.signer, uint32(sequence))}
		})
		grants := votes.selectVotes(func(_ cluster.Key, vote *cluster.Vote) bool { return vote.IsGranted && d.isCheckedState(plan, vote) })
		grants = d.requestVotes(ctx, plan.nodes, grants, newEmptyRequest).selectSameProcesses(grants)
		if err = checkQuorum(sets, grants, plan.SkippedNames); err == nil {
			plan.sequence, plan.grants = uint32(sequence), grants
			return nil
		}
		if slices.ContainsFunc(plan.nodes, func(node cluster.Node) bool { return !d.isCheckedState(plan, votes[cluster.HashKey(node.PublicKey)]) }) {
			return fmt.Errorf("a node's manifest changed during this publish, so another copy of %s may be in use: publish again", d.GetOperatorDirectory())
		}
		sequence = max(sequence, d.findHighestSequence(plan, votes))
	}
	return err
}

// isCheckedState is false if vote shows a manifest that plan might revert unnoticed. A new signing key
// ignores the old one's, since its thief could otherwise block the replacement. vote may be nil.
func (d *Deployment) isCheckedState(plan *Plan, vote *cluster.Vote) bool {
	if vote == nil || d.isOwnDigest(vote.Digest) || cluster.GetSerial(vote.Version) < d.signer.Delegation.Serial() {
		return true
	}
	return slices.ContainsFunc(plan.states, func(state cluster.NodeState) bool { return state.MemberList != nil && state.Digest == vote.Digest })
}

// findHighestSequence considers only signed documents of the current signing key's serial.
func (d *Deployment) findHighestSequence(plan *Plan, votes votesByKey) (sequence uint64) {
	versions := []uint64{plan.previous.Directory.Version}
	for _, state := range plan.states {
		if state.MemberList != nil {
			versions = append(versions, state.Version)
		}
	}
	for _, vote := range votes {
		versions = append(versions, vote.GetReservedVersion(d.RootKey))
	}
	for _, version := range versions {
		if cluster.GetSerial(version) == d.signer.Delegation.Serial() {
			sequence = max(sequence, version&math.MaxUint32)
		}
	}
	return sequence
}

func newEmptyRequest(cluster.Key) cluster.VoteRequest { return cluster.VoteRequest{} }

// requestVotes asks those of nodes that have a vote in earlier, so that an unreachable node delays only
// the first round. It returns the votes that are on disk.
func (d *Deployment) requestVotes(ctx context.Context, nodes []cluster.Node, earlier votesByKey, newRequest func(key cluster.Key) cluster.VoteRequest) votesByKey {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	votes := make([]*cluster.Vote, len(nodes))
	results := callNodes(nodes, func(index int, node cluster.Node) (err error) {
		if key := cluster.HashKey(node.PublicKey); earlier[key] != nil {
			votes[index], err = d.caller.RequestVote(ctx, d.signer, node, newRequest(key))
		}
		return err
	})
	return indexVotes(nodes, votes, results)
}

// indexVotes takes votes and their errors by index in nodes.
func indexVotes(nodes []cluster.Node, votes []*cluster.Vote, results []error) votesByKey {
	indexed := votesByKey{}
	for index, vote := range votes {
		if vote != nil && results[index] == nil {
			indexed[cluster.HashKey(nodes[index].PublicKey)] = vote
		}
	}
	return indexed
}
