package cluster_test

import (
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
)

func TestVoterSetIDChangesWhenTheGreatestKeyIsRevoked(t *testing.T) {
	c := clustertest.New(t, clustertest.Options{Brokers: 3})
	previousID := c.Manifest.GetVoterSetID()
	c.Sign(t, slices.MaxFunc(c.Manifest.Nodes, func(a, b cluster.Node) int {
		return cluster.CompareKeys(cluster.HashKey(a.PublicKey), cluster.HashKey(b.PublicKey))
	}).Name)
	if c.Manifest.GetVoterSetID() == previousID {
		t.Error("the ID is that of the set with the revoked node")
	}
}
