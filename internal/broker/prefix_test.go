package broker

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/admission"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/brokerlink"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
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

// startPool returns relayCount relays of four slots, each in a prefix of its own. relayCount is a multiple of 50.
func (c *testCluster) startPool(relayCount int) (relays []*testRelay) {
	for range relayCount / 50 {
		relays = append(relays, c.startRelays(50, relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode})...)
	}
	return relays
}

// holdMatches sends offers of kind until ten in a row are refused, keeps every match, and counts them by relay.
func (c *testClient) holdMatches(relays []*testRelay, kind signaling.Kind, counts map[*testRelay]int) (matchCount int) {
	for refusalCount := 0; refusalCount < 10; {
		c.issueTickets(1)
		answer, err := c.send(kind)
		if refusalCount++; err == nil {
			relay := findRelay(relays, answer)
			relay.connect(answer.Match)
			counts[relay]++
			refusalCount, matchCount = 0, matchCount+1
		}
	}
	return matchCount
}

// boundEveryGroup lets a test show the bound of large groups with few relays.
func boundEveryGroup(c *Config) { c.MinBoundedRelays = 1 }

func TestOnePrefixThatHoldsMatchesLearnsABoundedShare(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	// The limits are a quarter and an eighth of the pool, and four standard deviations of the subset's size.
	for _, test := range []struct{ nodeCount, relayCount, minRelayCount, maxRelayCount int }{{1, 600, 107, 268}, {3, 600, 107, 268}, {3, 200, 25, 100}} {
		runCluster(t, clusterOptions{nodeCount: test.nodeCount, editConfig: boundEveryGroup}, func(c *testCluster) {
			relays, client, counts := c.startPool(test.relayCount), c.newClient(nat.PortRestricted, anyNode), map[*testRelay]int{}
			matchCount := client.holdMatches(relays, signaling.KindNew, counts) + client.holdMatches(relays, signaling.KindResume, counts)
			c.t.Logf("%d matches disclosed %d of %d relays", matchCount, len(counts), len(relays))
			if len(counts) > test.maxRelayCount {
				c.t.Errorf("%d of %d relays were disclosed, expected at most %d", len(counts), len(relays), test.maxRelayCount)
			}
			// The users of a carrier's NAT get every slot of its subset, and those of other prefixes the rest.
			if fullCount := len(slices.DeleteFunc(slices.Clone(relays), func(r *testRelay) bool { return counts[r] < 4 })); fullCount < test.minRelayCount {
				c.t.Errorf("the prefix got every slot of %d relays, expected at least %d", fullCount, test.minRelayCount)
			}
			for range test.relayCount {
				c.newClient(nat.PortRestricted, anyNode).requireMatch(signaling.KindNew)
			}
		})
	}
}

// gatewayTransport stands in for a gateway at the first node.
type gatewayTransport struct{ cluster *testCluster }

func (g gatewayTransport) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	time.Sleep(oneWayDelay)
	_, reply := g.cluster.getNode(0).handleGatewayRequest(ctx, brokerlink.Origin{}, request.Body)
	return signaling.PostResult{CopyCount: 1}, request.Validate(reply)
}

func TestClientOverDNSLearnsABoundedShare(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: boundEveryGroup}, func(c *testCluster) {
		relays, client, counts := c.startPool(200), c.newClient(nat.PortRestricted, 0), map[*testRelay]int{}
		client.Client = signaling.NewClient(gatewayTransport{c}, c.deployment.NewStore())
		client.holdMatches(relays, signaling.KindNew, counts)
		t := c.t
		knownbug.ExpectFailure(t, "one-prefix-lists-every-relay", func() error {
			if len(counts) > len(relays)/2 {
				return fmt.Errorf("%d of %d relays were disclosed, expected at most half", len(counts), len(relays))
			}
			return nil
		})
	})
}

func TestNewSessionsOfOnePrefixCanUseEverySlot(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) { c.DisclosureBurst = 1 }}, func(c *testCluster) {
		const relayCount = 600
		relays, client, disclosed := c.startPool(relayCount), c.newClient(nat.PortRestricted, 0), map[*testRelay]bool{}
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

func TestOnePrefixGetsEverySlotOfASmallGroup(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for _, kind := range []signaling.Kind{signaling.KindNew, signaling.KindResume, signaling.KindSpare} {
		runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
			relays, expected := c.startPool(150), 600
			if kind == signaling.KindSpare {
				expected -= 2 // Spares leave the group's headroom.
			}
			if count := c.newClient(nat.PortRestricted, anyNode).holdMatches(relays, kind, map[*testRelay]int{}); count < expected {
				c.t.Errorf("offers of kind %v got %d slots, expected %d", kind, count, expected)
			}
		})
	}
}

// Subsets are drawn over the relays' prefixes, so that of every other client is empty here.
func TestRelaysOfOnePrefixServeEveryClientPrefix(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relays := c.startRelays(70, relayOptions{class: nat.PortRestricted, capacity: 4, address: netip.MustParseAddr("198.18.200.1")})
		for range 12 {
			client := c.newClient(nat.PortRestricted, 0)
			for range 14 {
				answer := client.requireMatch(signaling.KindNew)
				findRelay(relays, answer).connect(answer.Match)
			}
		}
	})
}

func TestOnePrefixThatReleasesMatchesLearnsABoundedShareOfASmallGroup(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		runCluster(t, clusterOptions{nodeCount: nodeCount}, func(c *testCluster) {
			relays, client, disclosed := c.startPool(200), c.newClient(nat.PortRestricted, anyNode), map[*testRelay]bool{}
			for index := range 1000 {
				client.issueTickets(2)
				answer := client.requireMatch([]signaling.Kind{signaling.KindNew, signaling.KindResume, signaling.KindSpare}[index%3])
				relay := findRelay(relays, answer)
				disclosed[relay] = true
				relay.release(answer.Match)
			}
			if len(disclosed) > len(relays)/2 {
				c.t.Errorf("%d of %d relays were disclosed, expected at most half", len(disclosed), len(relays))
			}
		})
	}
}

func TestOnePrefixThatHoldsMatchesLearnsABoundedShareOfASmallGroup(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relays, counts := c.startPool(150), map[*testRelay]int{}
		c.newClient(nat.PortRestricted, 0).holdMatches(relays, signaling.KindNew, counts)
		knownbug.ExpectFailure(c.t, "one-prefix-lists-every-relay", func() error {
			if len(counts) > len(relays)*2/3 {
				return fmt.Errorf("%d of %d relays were disclosed, expected at most two thirds", len(counts), len(relays))
			}
			return nil
		})
	})
}

func TestPrefixThatFillsItsSubsetResumesBesideFreeSlots(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: boundEveryGroup}, func(c *testCluster) {
		const lostRelayCount = 10
		relays, client, counts := c.startPool(200), c.newClient(nat.PortRestricted, 0), map[*testRelay]int{}
		matchCount := client.holdMatches(relays, signaling.KindNew, counts)
		freeSlotCount, resumeCount := 4*len(relays)-matchCount, 0
		for _, relay := range slices.DeleteFunc(slices.Clone(relays), func(r *testRelay) bool { return counts[r] < 4 })[:lostRelayCount] {
			relay.stop()
		}
		if freeSlotCount < 4*lostRelayCount {
			c.t.Fatalf("the prefix left %d slots free, expected at least %d", freeSlotCount, 4*lostRelayCount)
		}
		time.Sleep(time.Minute) // The polls of the lost relays expire.
		for range 4 * lostRelayCount {
			client.issueTickets(1)
			if answer, err := client.send(signaling.KindResume); err == nil {
				findRelay(relays, answer).connect(answer.Match)
				resumeCount++
			} else {
				requireRefusal(c.t, err, signaling.ReasonNoRelay)
			}
		}
		knownbug.ExpectFailure(c.t, "prefix-bound-refuses-resumes-in-a-large-group", func() error {
			if resumeCount < 4*lostRelayCount {
				return fmt.Errorf("%d of %d resumes got a relay beside %d free slots, expected all", resumeCount, 4*lostRelayCount, freeSlotCount)
			}
			return nil
		})
	})
}

// The confined prefix has spent its outside budget, and the busy one only the part that is not reserved.
func TestBusyPrefixResumesInAFullPool(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: boundEveryGroup}, func(c *testCluster) {
		relays, confined, busy := c.startPool(150), c.newClient(nat.PortRestricted, 0), c.newClient(nat.PortRestricted, 0)
		for range 200 {
			answer := busy.requireMatch(signaling.KindNew)
			findRelay(relays, answer).release(answer.Match)
		}
		confined.holdMatches(relays, signaling.KindResume, map[*testRelay]int{})
		var held []signaling.Answer
		for {
			client := c.newClient(nat.PortRestricted, 0)
			client.issueTickets(1)
			answer, err := client.send(signaling.KindResume)
			if err != nil {
				break
			}
			findRelay(relays, answer).connect(answer.Match)
			held = append(held, answer)
		}
		time.Sleep(10 * time.Second)
		releaseSlot := func() {
			answer := held[len(held)-1]
			held = held[:len(held)-1]
			findRelay(relays, answer).release(answer.Match)
			time.Sleep(time.Second)
		}
		for range 5 {
			releaseSlot()
			busy.issueTickets(1)
			answer := busy.requireMatch(signaling.KindResume)
			findRelay(relays, answer).connect(answer.Match)
		}
		// A relay that joins is in the subset of one prefix in four.
		for index := range 55 {
			c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 4})
			confined.issueTickets(1)
			if _, err := confined.send(signaling.KindResume); err == nil {
				c.t.Logf("the confined prefix got new relay %d", index+1)
				return
			}
		}
		c.t.Error("the confined prefix got none of 55 new relays")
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
