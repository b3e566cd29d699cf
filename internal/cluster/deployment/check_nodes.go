package deployment

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster"
)

// ErrNoAnswer reports that no node could tell whether the operator directory is current.
var ErrNoAnswer = errors.New("no node answered: check that this machine reaches a link_address")

// CheckNodes returns an error if a node has a manifest that d does not descend from, or knows that a node of plan is revoked.
// Call it before PublishPlan. It asks the nodes that plan keeps, writes nothing, and returns ErrNoAnswer if none is reachable.
//
// A new signing key supersedes every manifest. Nodes that a newer copy has added then join
// plan.Revoked, and its other changes that plan reverts join plan.Differences. A node that it has
// revoked, or a front that it has removed, is an error unless it is in readmittedNames.
func (d *Deployment) CheckNodes(ctx context.Context, plan *Plan, readmittedNames []string) error {
	if d.fetchNodeStates(ctx, plan); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	result := ErrNoAnswer
	for index, state := range plan.states {
		if state.MemberList == nil {
			continue
		}
		result = nil
		err := d.checkNodeState(plan, state, readmittedNames)
		if err == nil {
			err = d.checkRevocations(plan, state, plan.allVotes[index], readmittedNames)
		}
		if err != nil {
			return fmt.Errorf("%s %w", plan.nodes[index].Name, err)
		}
	}
	return result
}

// fetchNodeStates fills plan.states, plan.allVotes and plan.votes.
func (d *Deployment) fetchNodeStates(ctx context.Context, plan *Plan) {
	plan.states, plan.allVotes = make([]cluster.NodeState, len(plan.nodes)), make([]*cluster.Vote, len(plan.nodes))
	results := callNodes(plan.nodes, func(index int, node cluster.Node) (err error) {
		if _, isKnown := plan.previous.FindNode(node.Name); !isKnown {
			return nil
		}
		plan.states[index], plan.allVotes[index], err = d.fetchNodeState(ctx, node)
		return err
	})
	plan.votes = indexVotes(plan.nodes, plan.allVotes, results)
}

// fetchNodeState downloads no manifest that d has. The error is nil if the vote counts; either result may be set without that.
func (d *Deployment) fetchNodeState(ctx context.Context, node cluster.Node) (cluster.NodeState, *cluster.Vote, error) {
	vote, voteError := d.readVote(ctx, node)
	if dialError, _ := errors.AsType[*net.OpError](voteError); dialError != nil && dialError.Op == "dial" || errors.Is(voteError, context.DeadlineExceeded) {
		return cluster.NodeState{}, nil, voteError
	}
	for _, own := range []*cluster.Manifest{d.Manifest, d.GetNewestManifest()} {
		if vote != nil && vote.Digest == own.GetDigest() {
			return cluster.NodeState{MemberList: own.GetMemberList(), Manifest: own}, vote, voteError
		}
	}
	ctx, cancel := context.WithTimeout(ctx, d.getManifestTimeout())
	defer cancel()
	state, err := d.caller.FetchNodeState(ctx, d.RootKey, d.signer, node)
	if err != nil {
		return state, nil, err
	}
	return state, vote, voteError
}

// CheckQuorum returns an ErrNoQuorum unless enough nodes answered CheckNodes for a change other than a revocation.
func (d *Deployment) CheckQuorum(plan *Plan) error {
	return checkQuorum(d.listVoterSets(), plan.votes, plan.SkippedNames)
}

// isOwnDigest reports whether digest is that of Manifest, or of one that d has signed since.
func (d *Deployment) isOwnDigest(digest cluster.Key) bool {
	return digest == d.Manifest.GetDigest() || slices.Contains(d.pending.Digests, digest)
}

func (d *Deployment) isCurrentState(state cluster.NodeState) bool {
	return state.Manifest != nil && d.isOwnDigest(state.Digest)
}

// checkNodeState returns an error whose text follows the node's name.
func (d *Deployment) checkNodeState(plan *Plan, state cluster.NodeState, readmittedNames []string) error {
	serial, nodeSerial := d.signer.Delegation.Serial(), cluster.GetSerial(state.Version)
	var problem string
	switch {
	case d.isCurrentState(state) || nodeSerial < cluster.GetSerial(d.Manifest.Directory.Version):
		return nil
	case nodeSerial < serial:
		return d.planRecovery(plan, state, readmittedNames)
	case !state.SigningKey.Equal(d.signer.PrivateKey.Public()):
		problem = fmt.Sprintf("has another signing key with serial %d, and %s has serial %d", nodeSerial, SigningKeyFileName, serial)
	case state.Version >= d.getVerifiedVersion():
		problem = fmt.Sprintf("knows of version %d, which this copy did not sign", state.Version)
	default:
		return nil
	}
	return d.newOutdatedError(problem, nodeSerial)
}

func (d *Deployment) newOutdatedError(problem string, nodeSerial uint32) error {
	return fmt.Errorf("%s: use the newest copy of %s; if there is none, or someone else has published, correct %s and "+
		"replace the signing key with `pathfrost delegate` and a serial above %d", problem, d.GetOperatorDirectory(), SpecFileName, nodeSerial)
}

// checkRevocations returns an error, whose text follows the node's name, if plan keeps a node that state or vote
// revokes, or if a newer signing key has begun to publish. The other revocations join plan. vote may be nil.
func (d *Deployment) checkRevocations(plan *Plan, state cluster.NodeState, vote *cluster.Vote, readmittedNames []string) error {
	var revokedKeys []cluster.Key
	if cluster.GetSerial(state.Version) < cluster.GetSerial(d.Manifest.Directory.Version) {
		return nil
	} else if state.Manifest != nil {
		revokedKeys = state.Manifest.ListRevokedKeys()
	}
	if vote != nil {
		if serial := cluster.GetSerial(vote.GetReservedVersion(d.RootKey)); serial > d.signer.Delegation.Serial() {
			return d.newOutdatedError(fmt.Sprintf("has granted a publish to a signing key with serial %d", serial), serial)
		}
		revokedKeys = slices.Concat(revokedKeys, vote.ListRevokedKeys(d.RootKey, state.SigningKey))
	}
	hasSameKey := state.SigningKey.Equal(d.signer.PrivateKey.Public())
	for _, node := range plan.nodes {
		switch {
		case !slices.Contains(revokedKeys, cluster.HashKey(node.PublicKey)):
		case hasSameKey:
			return fmt.Errorf("knows of a revocation that this copy lacks: remove %s from %s", node.Name, SpecFileName)
		case !slices.Contains(readmittedNames, node.Name):
			return newReadmissionError("has a record that revokes", node.Name)
		}
	}
	if hasSameKey {
		plan.addForeignRevocations(revokedKeys)
	}
	return nil
}

// FetchDigest returns the digest of the manifest that node runs from.
func (d *Deployment) FetchDigest(ctx context.Context, node cluster.Node) (cluster.Key, error) {
	state, _, err := d.fetchNodeState(ctx, node)
	if state.MemberList == nil {
		return cluster.Key{}, err
	} else if state.Manifest == nil {
		return cluster.Key{}, fmt.Errorf("version %d, which this copy of the operator directory lacks, revokes the node or the signing key", state.Version)
	}
	return state.Digest, nil
}
