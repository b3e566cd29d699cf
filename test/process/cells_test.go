//go:build unix

package process_test

import (
	"os"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The front's config.toml lists only the first cell, and the front is never restarted.
func TestCellsAreAddedAndRemovedByPublishWithoutABreak(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	c := startCluster(t, 2, 3, nil)
	c.startRelays(3)
	client, parts := c.startClient("client"), newGate(4)
	result := startDuplexTransfer(t, client, parts, 4_000_000)
	parts.release(0)
	waitForBrokerTable := func(tableCount int) {
		require.WaitUntil(t, waitTimeout, "the front has the new broker table", func() bool {
			return len(c.listEvents("front", "adopted the published broker table")) == tableCount
		})
	}
	// replaceRelays releases a part that only a new match can carry.
	replaceRelays := func(partIndex int) {
		pathCount := len(c.listEvents("client", "path_attached"))
		c.killRelays()
		c.startRelays(3)
		parts.release(partIndex)
		require.WaitUntil(t, waitTimeout, "the session has a new path", func() bool { return len(c.listEvents("client", "path_attached")) > pathCount })
	}

	var ports deployment.PortAllocator
	added := deployment.NewLoopbackSpec(4, 0, &ports).Brokers[2:]
	releasePorts(t, &ports)
	added[0].Cell, added[1].Cell = 1, 1
	c.publish(func(spec *deployment.Spec, _ deployment.Spec) { spec.Brokers = slices.Concat(spec.Brokers, added) })
	for _, broker := range added {
		c.startServer("broker", broker.Name)
	}
	waitForBrokerTable(1)
	replaceRelays(1)

	for _, name := range []string{"broker-1", "broker-2"} {
		c.findProcess(name).Signal(os.Kill)
	}
	replaceRelays(2)

	c.publish(func(spec *deployment.Spec, _ deployment.Spec) { spec.Brokers = added })
	waitForBrokerTable(2)
	replaceRelays(3)
	require.NoError(t, receive(t, "the transfer", result))
	if owners := c.listOwners("client"); len(owners) != 1 {
		t.Errorf("the client had sessions on %v, expected one session", owners)
	}
}
