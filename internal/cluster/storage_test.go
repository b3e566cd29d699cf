package cluster_test

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestNodeWithAStalledDiskKeepsAdoptingManifestsAndRevocations(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	c := clustertest.New(t, clustertest.Options{Brokers: 2})
	stalled, peer := c.Nodes["broker-1"], c.Nodes["broker-2"]
	resume := stalled.Member.StallDisk()
	defer func() {
		resume()
		waitForSavedManifest(t, stalled, c.Manifest)
		require.NoError(t, stalled.Member.Update(c.Manifest.Signed))
	}()
	done := make(chan error, 1)
	serveNodes(t, c)
	c.Sign(t)
	first := c.Manifest
	c.Sign(t)
	go func() {
		err := stalled.Member.AdoptManifest(first.Signed)
		if err == nil {
			err = peer.Member.Update(c.Manifest.Signed)
		}
		if err == nil {
			_, err = stalled.Member.SyncPeer(t.Context(), cluster.NewCaller(stalled.Member.Certificate()), peer.Node)
		}
		stalled.Member.AddRevocations(cluster.SignRevocations(c.Signer, []cluster.Key{cluster.HashKey(peer.PublicKey)}))
		done <- err
	}()
	select {
	case err := <-done:
		require.NoError(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("the node waits for its disk")
	}
	if view := stalled.Member.View(); view.GetDigest() != c.Manifest.GetDigest() || len(view.Nodes) != 1 {
		t.Errorf("the node has version %d with %d nodes, expected %d with 1", view.Directory.Version, len(view.Nodes), c.Manifest.Directory.Version)
	}
}
