//go:build unix

package process_test

import (
	"fmt"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// With the standby the front chooses the owner, and with only a relay the broker does.
func TestOwnerIsOutsideTheRegionOfTheClientsFront(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for _, hasStandby := range []bool{false, true} {
		t.Run(fmt.Sprint("standby=", hasStandby), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2, 3, func(spec *deployment.Spec, _ *deployment.PortAllocator) {
				spec.SetCellSize(1)
				spec.Standby, spec.Settings["broker"]["random_bridges"] = &hasStandby, false
				spec.Fronts[0].Region, spec.Brokers[0].Region, spec.Bridges[0].Region, spec.Bridges[1].Region = "west", "west", "west", "west"
				spec.Brokers[1].Region, spec.Bridges[2].Region = "east", "east"
			})
			require.WaitUntil(t, waitTimeout, "the front has the broker table", func() bool { return len(c.listEvents("front", "adopted the published broker table")) > 0 })
			if !hasStandby {
				c.startRelays(3)
			}
			// A stall of the one broker or bridge in the east sends a client to the west, so this counts a run of clients.
			runLength := 0
			for index := 0; runLength < 6; index++ {
				name := fmt.Sprint("client-", index)
				client := c.startClient(name)
				checkTransfer(t, client)
				client.Stop(waitTimeout)
				if runLength++; !slices.Equal(c.listOwners(name), []string{"bridge-3"}) {
					runLength = 0
				}
				if index-runLength > 6 {
					t.Fatalf("of %d clients, no six in a row had their owner in the east", index+1)
				}
			}
		})
	}
}
