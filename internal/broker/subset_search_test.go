package broker

import (
	"context"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// startOtherUsers has users of other prefixes take and release a slot every 20 ms, so that some slots are always returning.
func (c *testCluster) startOtherUsers(relays []*testRelay) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var users sync.WaitGroup
	users.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			client := c.newClient(nat.PortRestricted, anyNode)
			users.Go(func() {
				if answer, err := client.send(signaling.KindNew); err == nil {
					findRelay(relays, answer).release(answer.Match)
				}
			})
		}
	})
	return func() { cancel(); users.Wait() }
}

func (c *testCluster) countClaims() (count float64) {
	for node := range 3 {
		count += c.readMetric(node, "link_messages_total", "claim")
	}
	return count
}

func TestPrefixThatHasFilledItsInnerSubsetIsMatchedWithoutAWait(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 3, editConfig: func(c *Config) { c.DisclosureBurst = 1 }}, func(c *testCluster) {
		// The subset is half of the relays.
		relays, client := c.startPool(600), c.newClient(nat.PortRestricted, anyNode)
		for range 1400 {
			answer := client.requireMatch(signaling.KindNew)
			findRelay(relays, answer).connect(answer.Match)
		}
		defer c.startOtherUsers(relays)()
		for _, kind := range []signaling.Kind{signaling.KindResume, signaling.KindNew} {
			const offerCount = 10
			start := time.Now()
			for range offerCount {
				client.issueTickets(1)
				answer := client.requireMatch(kind)
				findRelay(relays, answer).connect(answer.Match)
			}
			if mean := time.Since(start) / offerCount; mean > 500*time.Millisecond {
				c.t.Errorf("offers of kind %v took %v each, expected at most 500ms", kind, mean)
			}
		}
	})
}

func TestOffersOfAPrefixAtItsBoundMakeFewClaims(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 3, editConfig: boundEveryGroup}, func(c *testCluster) {
		const offerCount, maxClaimsPerOffer = 20, 32
		relays, client := c.startPool(200), c.newClient(nat.PortRestricted, anyNode)
		client.holdMatches(relays, signaling.KindResume, map[*testRelay]int{})
		defer c.startOtherUsers(relays)()
		time.Sleep(time.Second)
		claimCount := c.countClaims()
		for range offerCount {
			client.issueTickets(1)
			_, _ = client.send(signaling.KindResume) // Most are refused.
		}
		if perOffer := (c.countClaims() - claimCount) / offerCount; perOffer > maxClaimsPerOffer {
			c.t.Errorf("each offer made %.0f claims, expected at most %d", perOffer, maxClaimsPerOffer)
		}
	})
}
