package broker

import (
	"fmt"
	"testing"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestNewSessionsOfOnePrefixCanUseEverySlot(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) { c.DisclosureBurst = 1 }}, func(c *testCluster) {
		const relayCount = 600
		var relays []*testRelay
		for range relayCount / 100 {
			relays = append(relays, c.startRelays(100, relayOptions{class: nat.PortRestricted, capacity: 4})...)
		}
		client := c.newClient(nat.PortRestricted, 0)
		first := client.requireMatch(signaling.KindNew)
		findRelay(relays, first).connect(first.Match)
		knownbug.ExpectFailure(c.t, "shared-prefix-refuses-new-sessions", func() error {
			for matchCount := 1; matchCount < 4*relayCount; matchCount++ {
				answer, err := client.send(signaling.KindNew)
				if err != nil {
					return fmt.Errorf("%d of %d slots are matched: %w", matchCount, 4*relayCount, err)
				}
				findRelay(relays, answer).connect(answer.Match)
			}
			return nil
		})
	})
}
