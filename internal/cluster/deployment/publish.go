package deployment

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pathfrost.org/pathfrost/internal/cluster"
)

const (
	// nodeTimeout bounds one request to a node, apart from the transfer of a manifest.
	nodeTimeout = 10 * time.Second
	// uploadWindowSize bounds the bytes of concurrent uploads, unless those are only minUploadCount. They
	// share the operator's uplink, and a node ends one that is too slow.
	uploadWindowSize, minUploadCount = 2 << 20, 4
)

// Outcome is what PublishPlan did, also if it failed.
type Outcome struct {
	// Manifest is the one that was sent, or nil. Results has each node's result of Publish, by index in its Nodes.
	Manifest *cluster.Manifest
	Results  []error
	// Changes has the nodes that got a directory, and those whose revocation is confirmed.
	Changes
	// IsConfirmed is set once a quorum has saved Manifest.
	IsConfirmed bool
	// QuorumError is the reason why only the revocations are confirmed, or nil.
	QuorumError error
}

// PublishPlan signs plan, on which CheckNodes has run, and sends it. The error is nil only if no other copy of the operator
// directory can undo the change: a quorum has saved it, or it only revokes and a member has saved that.
func (d *Deployment) PublishPlan(ctx context.Context, plan *Plan) (Outcome, error) {
	sets := d.listVoterSets()
	switch err := d.reserveSequence(ctx, plan); {
	case ctx.Err() != nil:
		return Outcome{}, fmt.Errorf("nothing was published: %w", context.Cause(ctx))
	case errors.Is(err, ErrNoQuorum) && d.canRevokeWithoutQuorum(plan):
		return d.publishRevocations(ctx, plan, err)
	case err != nil:
		return Outcome{}, fmt.Errorf("nothing was published: %w", err)
	}
	if err := d.StagePlan(plan); err != nil {
		return Outcome{}, fmt.Errorf("nothing was sent; publish again once this is corrected: %w", err)
	}
	outcome, votes := d.sendPending(ctx, plan)
	if err := d.checkConfirmation(sets, plan, outcome, votes); err != nil {
		return outcome, fmt.Errorf("no majority confirmed that it saved version %d, and %s is unchanged. The change may still spread, "+
			"so it cannot be withdrawn: %w", outcome.Manifest.Directory.Version, LinkFileName, err)
	}
	outcome.Revoked, outcome.IsConfirmed = plan.Revoked, true
	if err := d.CommitPending(); err != nil {
		return outcome, fmt.Errorf("the change is published, but the files in %s are not updated; publish again once this is corrected: %w", d.Path, err)
	}
	return outcome, nil
}

// sendPending sends the newest manifest, and returns the votes after that.
func (d *Deployment) sendPending(ctx context.Context, plan *Plan) (Outcome, votesByKey) {
	manifest := d.GetNewestManifest()
	outcome := Outcome{Manifest: manifest, Results: d.uploadManifest(ctx, plan.votes), Changes: Changes{Added: d.pending.Added}}
	return outcome, d.requestVotes(ctx, manifest.Nodes, plan.votes, func(key cluster.Key) (request cluster.VoteRequest) {
		if grant := plan.grants[key]; grant != nil {
			request.Witness.Incarnation, request.Witness.Digest = grant.Incarnation, manifest.GetDigest()
		}
		return request
	})
}

// checkConfirmation is the second half of the compare-and-swap. It counts the nodes that saved the manifest before
// they granted a higher version, since whoever reserves one afterwards finds the manifest on one of them.
func (d *Deployment) checkConfirmation(sets []voterSet, plan *Plan, outcome Outcome, votes votesByKey) error {
	manifest, isSavedByKey := outcome.Manifest, map[cluster.Key]bool{}
	for index, key := range cluster.HashNodeKeys(manifest.Nodes) {
		isSavedByKey[key] = IsSaved(outcome.Results[index])
	}
	holders := votes.selectSameProcesses(plan.grants).selectVotes(func(key cluster.Key, vote *cluster.Vote) bool {
		return isSavedByKey[key] && vote.Digest == manifest.GetDigest() && vote.GetReservedVersion(d.RootKey) == manifest.Directory.Version
	})
	if err := checkQuorum(sets, holders, plan.SkippedNames); err != nil || len(holders) > 0 {
		return err
	}
	return errors.New("no node has it: start a node that it adds, then publish again")
}

// Publish sends the newest manifest to every node at once. It returns each node's
// error by index in its Nodes; nil means that the node saved the manifest.
func (d *Deployment) Publish(ctx context.Context) []error { return d.uploadManifest(ctx, nil) }

// uploadManifest is Publish, but the nodes in votes take turns. The others are probably unreachable, and would only hold up a turn.
func (d *Deployment) uploadManifest(ctx context.Context, votes votesByKey) []error {
	manifest := d.GetNewestManifest()
	slots := semaphore.NewWeighted(int64(max(uploadWindowSize/len(manifest.Signed), minUploadCount)))
	return callNodes(manifest.Nodes, func(_ int, node cluster.Node) error {
		if votes[cluster.HashKey(node.PublicKey)] != nil {
			mustWait := !slots.TryAcquire(1)
			if mustWait {
				if err := slots.Acquire(ctx, 1); err != nil {
					return err
				}
			}
			defer slots.Release(1)
			if mustWait && d.hasAppliedManifest(ctx, node, manifest) {
				return nil
			}
		}
		ctx, cancel := context.WithTimeout(ctx, d.getManifestTimeout())
		defer cancel()
		return d.caller.Publish(ctx, node, manifest)
	})
}

// getManifestTimeout bounds a request that carries a manifest in either direction.
func (d *Deployment) getManifestTimeout() time.Duration {
	return nodeTimeout + cluster.GetTransferTime(len(d.GetNewestManifest().Signed))
}

// hasAppliedManifest reports whether node has got manifest from a peer, and would answer its publication without an error.
func (d *Deployment) hasAppliedManifest(ctx context.Context, node cluster.Node, manifest *cluster.Manifest) bool {
	vote, err := d.readVote(ctx, node)
	return err == nil && vote.IsApplied && vote.Digest == manifest.GetDigest()
}

func (d *Deployment) readVote(ctx context.Context, node cluster.Node) (*cluster.Vote, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	return d.caller.RequestVote(ctx, d.signer, node, cluster.VoteRequest{})
}

// IsSaved reports whether a result of Publish means that the node has the manifest on disk.
func IsSaved(result error) bool { return result == nil || errors.Is(result, cluster.ErrNotApplied) }

// callNodes calls function for every node at once, and returns the errors by index.
func callNodes(nodes []cluster.Node, function func(index int, node cluster.Node) error) []error {
	results := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { results[index] = function(index, node) })
	}
	calls.Wait()
	return results
}
