package cluster

import (
	"crypto/sha256"
	"slices"
)

// HasQuorum reports whether answers from answerCount of voterCount nodes include one that remembers
// whatever a majority has saved. unverifiedCount of them have restarted and not caught up, so their
// disks may be old or empty. That is assumed of no more than a minority of the voters at one time.
func HasQuorum(voterCount, answerCount, unverifiedCount int) bool {
	majority, minority := voterCount/2+1, (voterCount-1)/2
	return answerCount >= majority && voterCount-answerCount+min(unverifiedCount, minority) < majority
}

// GetVoterSetID identifies the nodes of m, which vote on its successor. It changes with the
// signing key and with each addition or revocation, and never returns to an earlier value.
// That relies on the zero key in History.RevokedKeys, since no separator follows the members' keys.
func (m *Manifest) GetVoterSetID() Key {
	memberKeys := HashNodeKeys(m.Nodes)
	slices.SortFunc(memberKeys, CompareKeys)
	return sha256.Sum256(slices.Concat(m.SigningKey, joinKeys(memberKeys), joinKeys(m.ListRevokedKeys())))
}
