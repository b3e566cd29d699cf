package deployment

import (
	"testing"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

// revokeAndRestart revokes bridge-3 while two of the other four nodes are down, and then starts those from the given directories.
func revokeAndRestart(t *testing.T, n *testNetwork, d *Deployment, stateDirectories ...string) {
	n.setPartition([]string{"bridge-2", "probe-1", "bridge-3"})
	removeBridge(d, "bridge-3")
	if expectPublished(t, d).IsConfirmed {
		t.Fatal("the revocation had a majority")
	}
	for _, stateDirectory := range stateDirectories {
		n.startNode(stateDirectory)
	}
	n.setPartition([]string{"bridge-3"})
	n.syncAllNodes()
}

func TestRevocationWithoutAMajorityFinishesOnceTheOtherNodesRestart(t *testing.T) {
	n, d, _ := newTwoCopies(t)
	revokeAndRestart(t, n, d, n.getNode("bridge-2").directory, n.getNode("probe-1").directory)
	knownbug.ExpectFailure(t, "revocation-needs-a-flag-after-restarts", func() error { return expectPublished(t, d).QuorumError })
	expectError(t, expectPublished(t, d).QuorumError, "Waiting does not help: add --skip-unreachable bridge-3,")
	if !expectPublished(t, d, "bridge-3").IsConfirmed {
		t.Error("the advised flag did not finish the revocation")
	}
}

// The first copy gets the same answers here as in the test above.
func TestChangeThatOnlyARevokedNodeHoldsIsNotRevertedWithoutAFlag(t *testing.T) {
	n, first, second := newTwoCopies(t)
	backups := []string{copyDirectory(t, n.getNode("bridge-2").directory), copyDirectory(t, n.getNode("probe-1").directory)}
	n.setPartition([]string{"second", "bridge-2", "probe-1", "bridge-3"})
	denyName(second, "second.example")
	expectPublished(t, second)
	revokeAndRestart(t, n, first, backups...)
	if expectPublished(t, first).IsConfirmed {
		t.Error("a manifest without the second copy's change is confirmed")
	}
}
