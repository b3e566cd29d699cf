package deployment

import (
	"crypto/sha256"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
)

func TestVoterSetIDChangesWhenTheGreatestKeyIsRevoked(t *testing.T) {
	for {
		n, d := newTestNetwork(t, 1, 8)
		greatest := slices.MaxFunc(d.Manifest.Nodes, func(a, b cluster.Node) int {
			return cluster.CompareKeys(cluster.HashKey(a.PublicKey), cluster.HashKey(b.PublicKey))
		})
		if greatest.Role != cluster.RoleBridge {
			continue
		}
		n.syncAllNodes()
		previousID := d.Manifest.GetVoterSetID()
		removeBridge(d, greatest.Name)
		if !expectPublished(t, d).IsConfirmed || d.Manifest.GetVoterSetID() == previousID {
			t.Error("the ID is that of the set with the revoked node")
		}
		return
	}
}

// Nodes of 0.4.0 count a peer as caught up only under this ID.
func TestVoterSetIDIsTheHashOfTheKeys(t *testing.T) {
	memberKey := cluster.NewKey()
	memberHash, revokedHash := cluster.HashKey(memberKey[:]), cluster.Key(slices.Repeat([]byte{0xff}, sha256.Size))
	manifest := &cluster.Manifest{Nodes: []cluster.Node{{PublicKey: memberKey[:]}}, History: &cluster.History{RevokedKeys: []cluster.Key{revokedHash}}}
	if actual, expected := manifest.GetVoterSetID(), cluster.Key(sha256.Sum256(slices.Concat(memberHash[:], revokedHash[:]))); actual != expected {
		t.Errorf("the ID is %x, expected %x", actual, expected)
	}
}
