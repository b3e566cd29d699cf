package broker

import (
	"testing"

	"pathfrost.org/pathfrost/internal/broker/admission"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func TestResumeIsServedWhenItsPrefixHasFilledItsSubset(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 3, editConfig: func(c *Config) { c.DisclosureBurst = 1 }}, func(c *testCluster) {
		const relayCount = 600
		var relays []*testRelay
		for range relayCount / 100 {
			relays = append(relays, c.startRelays(100, relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode})...)
		}
		client, matchCount := c.newClient(nat.PortRestricted, anyNode), 0
		for answer, err := client.send(signaling.KindSpare); err == nil; answer, err = client.send(signaling.KindSpare) {
			findRelay(relays, answer).connect(answer.Match)
			matchCount++
		}
		if matchCount > 3*relayCount {
			c.t.Fatalf("spares got %d slots, expected those of half of the %d relays", matchCount, relayCount)
		}
		for range 100 {
			client.issueTickets(1)
			answer := client.requireMatch(signaling.KindResume)
			findRelay(relays, answer).connect(answer.Match)
		}
	})
}

func TestNewSessionsOfOnePrefixCanUseEverySlot(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) { c.DisclosureBurst = 1 }}, func(c *testCluster) {
		const relayCount = 600
		var relays []*testRelay
		for range relayCount / 100 {
			relays = append(relays, c.startRelays(100, relayOptions{class: nat.PortRestricted, capacity: 4})...)
		}
		client, disclosed := c.newClient(nat.PortRestricted, 0), map[*testRelay]bool{}
		for matchCount := range 4 * relayCount {
			answer, err := client.send(signaling.KindNew)
			if err != nil {
				c.t.Fatalf("%d of %d slots are matched: %v", matchCount, 4*relayCount, err)
			}
			relay := findRelay(relays, answer)
			relay.connect(answer.Match)
			// The subset is half of the relays. It must not grow before its slots are taken.
			if disclosed[relay] = true; matchCount < relayCount*3/2 && len(disclosed) > relayCount*5/8 {
				c.t.Fatalf("%d matches disclosed %d relays", matchCount+1, len(disclosed))
			}
		}
	})
}

func TestLowerRanksLeaveGuessesForHigherOnes(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relays, client := c.startRelays(100, relayOptions{class: nat.PortRestricted, capacity: 4}), c.newClient(nat.Symmetric, 0)
		for _, kind := range []signaling.Kind{signaling.KindSpare, signaling.KindNew, signaling.KindResume} {
			matchCount := 0
			for ; ; matchCount++ {
				client.issueTickets(2)
				answer, err := client.SendOffer(c.ctx, client.makeGuessOffer(kind, nat.MaxPredictionGuessCount))
				if err != nil {
					break
				}
				findRelay(relays, answer).release(answer.Match)
			}
			if matchCount < 64 {
				c.t.Errorf("%s offers got %d matches by prediction after the lower ranks, expected at least 64", kind, matchCount)
			}
		}
	})
}

func TestOtherRequestsOfAPrefixLeaveItsRateForNewOffers(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) { c.PrefixRequestRate = 1 }}, func(c *testCluster) {
		client := c.newClient(nat.Open, 0)
		for range admission.PrefixBurstSeconds {
			client.issueTickets(2)
			client.sendReports()
			client.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
			if err := client.RefreshDirectory(c.ctx); err != nil {
				c.t.Fatal(err)
			}
			if err := c.newRelay(relayOptions{address: client.transport.address}).Register(c.ctx); err != nil {
				c.t.Fatal(err)
			}
		}
		for range admission.PrefixBurstSeconds {
			client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		}
	})
}
