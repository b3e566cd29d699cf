package deployment

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster"
)

// ErrNoQuorum reports that the nodes that answered may all lack a change that another copy has published.
var ErrNoQuorum = errors.New("too few nodes answered")

// voterSet is the nodes of one manifest.
type voterSet struct {
	ID cluster.Key `toml:"id"`
	// KeyByName has each node's cluster.HashKey.
	KeyByName map[string]cluster.Key `toml:"nodes"`

	// revokedNames are the nodes that an unfinished publish has revoked. They are never asked again.
	revokedNames []string
}

func newVoterSet(manifest *cluster.Manifest) voterSet {
	set := voterSet{ID: manifest.GetVoterSetID(), KeyByName: map[string]cluster.Key{}}
	for _, node := range manifest.Nodes {
		set.KeyByName[node.Name] = cluster.HashKey(node.PublicKey)
	}
	return set
}

// votesByKey has the votes that count, by the cluster.HashKey of their nodes.
type votesByKey map[cluster.Key]*cluster.Vote

// selectVotes returns those of v for which isSelected is true.
func (v votesByKey) selectVotes(isSelected func(key cluster.Key, vote *cluster.Vote) bool) votesByKey {
	selected := maps.Clone(v)
	maps.DeleteFunc(selected, func(key cluster.Key, vote *cluster.Vote) bool { return !isSelected(key, vote) })
	return selected
}

// selectSameProcesses returns the votes of the processes that also gave one of earlier. All of them
// then held their earlier state at one instant, so a node that loses its disk later recovers that state.
func (v votesByKey) selectSameProcesses(earlier votesByKey) votesByKey {
	return v.selectVotes(func(key cluster.Key, vote *cluster.Vote) bool {
		return earlier[key] != nil && earlier[key].Incarnation == vote.Incarnation
	})
}

// listVoterSets returns the sets that must each give a quorum: that of Manifest, and those of the
// pending manifests, which another copy of this directory may have confirmed and built on.
func (d *Deployment) listVoterSets() []voterSet {
	confirmed := newVoterSet(d.Manifest)
	confirmed.revokedNames = d.pending.Revoked
	return append([]voterSet{confirmed}, d.pending.VoterSets...)
}

// quorumGap is what a set of votes lacks.
type quorumGap struct {
	// silentNames are the voters without a vote, and unverifiedNames those that have not caught up.
	silentNames, unverifiedNames []string
}

// findQuorumGap returns the zero value if votes are a quorum of each of sets, the first of which is that of a
// confirmed manifest. It ignores a set whose silent nodes are all in skippedNames.
func findQuorumGap(sets []voterSet, votes votesByKey, skippedNames []string) (gap quorumGap) {
	for _, set := range sets {
		var silentNames, unverifiedNames []string
		for name, key := range set.KeyByName {
			// A process that caught up for the first set started before any later set could vote.
			isVerified := func(id cluster.Key) bool { return id == set.ID || id == sets[0].ID }
			if vote := votes[key]; vote == nil {
				silentNames = append(silentNames, name)
			} else if !slices.ContainsFunc(vote.CaughtUpSets, isVerified) {
				unverifiedNames = append(unverifiedNames, name)
			}
		}
		voterCount := len(set.KeyByName)
		if !cluster.HasQuorum(voterCount, voterCount-len(silentNames), len(unverifiedNames)) && len(subtractItems(silentNames, skippedNames)) > 0 {
			gap.silentNames, gap.unverifiedNames = sortUniqueNames(gap.silentNames, silentNames), sortUniqueNames(gap.unverifiedNames, unverifiedNames)
		}
	}
	return gap
}

func sortUniqueNames(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// checkQuorum returns an ErrNoQuorum that says how to proceed, unless findQuorumGap finds none.
func checkQuorum(sets []voterSet, votes votesByKey, skippedNames []string) error {
	gap := findQuorumGap(sets, votes, skippedNames)
	if len(gap.silentNames) == 0 {
		return nil
	}
	skippedList := strings.Join(sortUniqueNames(gap.silentNames, skippedNames), ",")
	if len(gap.unverifiedNames) > 0 && len(subtractItems(gap.silentNames, sets[0].revokedNames)) == 0 {
		return fmt.Errorf("%w: every remaining node answered, but %s restarted, and only the revoked %s could show that no change is missing. Waiting does not help: "+
			"add --skip-unreachable %s, which discards nothing unless another copy of the operator directory has published", ErrNoQuorum,
			strings.Join(gap.unverifiedNames, ", "), strings.Join(gap.silentNames, ", "), skippedList)
	}
	text := "a change needs a majority, and there is no vote from " + strings.Join(gap.silentNames, ", ") +
		" (unreachable, unable to save, not upgraded, or removed by this change)"
	if len(gap.unverifiedNames) > 0 {
		text += "; " + strings.Join(gap.unverifiedNames, ", ") + " may have an old disk, having reached too few peers since a restart or the last change of nodes"
	}
	return fmt.Errorf("%w: %s. Publish again when more nodes answer. If they are lost for good, add --skip-unreachable %s, "+
		"which discards any change that only they have", ErrNoQuorum, text, skippedList)
}
