package cluster_test

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestOnlyMembersAndTheOperatorMayPublishALargeManifest(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	broker := c.Nodes["broker-1"]
	_, strangerKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for name, key := range map[string]ed25519.PrivateKey{"stranger": strangerKey, "operator": c.Signer.PrivateKey, "member": c.Nodes["bridge-1"].Member.PrivateKey()} {
		c.SetSettings(cluster.RoleBridge, "# "+strings.Repeat("x", 300<<10))
		c.Sign(t)
		certificate, err := cluster.NewCertificate(key)
		require.NoError(t, err)
		if err := cluster.NewCaller(certificate).Publish(t.Context(), broker.Node, c.Manifest); (err != nil) != (name == "stranger") {
			t.Errorf("the %s's publication of %d bytes gave the error %v", name, len(c.Manifest.Signed), err)
		}
	}
}
