package broker

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// readMetric sums the series of one node's metric that have all of labelValues.
func (c *testCluster) readMetric(node int, name string, labelValues ...string) (sum float64) {
	families, err := c.getNode(node).telemetry.Registry.Gather()
	if err != nil {
		c.t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			missing := slices.Clone(labelValues)
			for _, label := range metric.GetLabel() {
				missing = slices.DeleteFunc(missing, func(value string) bool { return value == label.GetValue() })
			}
			if family.GetName() == metricPrefix+name && len(missing) == 0 {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

// pollOnce registers relay at node 0 and sends one poll to target after delay.
func (c *testCluster) pollOnce(relay *testRelay, target int, delay time.Duration) <-chan signaling.PollResult {
	relay.transport.node = 0
	if err := relay.Register(c.ctx); err != nil {
		c.t.Fatal(err)
	}
	relay.transport.node, relay.transport.intercept = target, func([]byte) { time.Sleep(delay) }
	results := make(chan signaling.PollResult, 1)
	c.workers.Go(func() {
		result, _ := relay.Poll(c.ctx, signaling.Poll{FreeSlots: 1, Capacity: 1})
		results <- result
	})
	return results
}

func TestPollAgeCountsFromTimestampOnAnyNode(t *testing.T) {
	for _, delay := range []time.Duration{0, 15 * time.Second, 24 * time.Second, 26 * time.Second, 45 * time.Second} {
		for target := range 2 {
			runCluster(t, clusterOptions{nodeCount: 2}, func(c *testCluster) {
				// The two monotonic clocks differ by a minute.
				c.getNode(target).kill()
				time.Sleep(time.Minute)
				c.startNode(target)
				time.Sleep(time.Second)
				result := <-c.pollOnce(c.newRelay(relayOptions{class: nat.Open}), target, delay)
				expected := max(min(delay+signaling.MaxPollHold, pool.MaxAssignmentAge), delay)
				if (result.Age - expected).Abs() > 200*time.Millisecond {
					c.t.Errorf("poll delayed by %s on node %d ended at age %s, expected %s", delay, target, result.Age, expected)
				}
			})
		}
	}
}

func TestPollWithUnknownClockIsNotHeld(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 2}, func(c *testCluster) {
		c.setCut(0, 1, true)
		c.setCut(1, 0, true)
		c.getNode(1).kill()
		c.startNode(1)
		relay := c.newRelay(relayOptions{class: nat.Open, capacity: 1})
		if result := <-c.pollOnce(relay, 1, 0); result.Age != 2*oneWayDelay {
			c.t.Errorf("poll of unknown age was held for %s", result.Age)
		}
		relay.start()
		time.Sleep(time.Second)
		c.newClient(nat.Open, 1).requireMatch(signaling.KindNew)
	})
}

func TestReplayedPollIsNotHeld(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relay := c.newRelay(relayOptions{class: nat.Open, capacity: 1})
		requests := make(chan []byte, 16)
		relay.transport.intercept = func(body []byte) { requests <- bytes.Clone(body) }
		relay.start()
		<-requests // The registration.
		firstPoll := <-requests
		time.Sleep(time.Second)
		client := c.newClient(nat.Open, 0)
		relay.connect(client.requireMatch(signaling.KindNew).Match)
		c.getNode(0).Handle(longpoll.Request{Body: firstPoll, Client: relay.address}, make(channelResponder, 1))
		client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
	})
}

func TestCancelledPollLeavesPool(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.startRelay(relayOptions{class: nat.Open, capacity: 4}).stop()
		c.newClient(nat.Open, 0).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		if count := c.readMetric(0, "relays"); count != 0 {
			c.t.Errorf("node holds %v polls, expected none", count)
		}
	})
}

func TestAnswerOfAnotherRelayIsIgnored(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		matched := c.startRelay(relayOptions{class: nat.Open, capacity: 1, answerDelay: 800 * time.Millisecond})
		other, client := c.newRelay(relayOptions{}), c.newClient(nat.Open, 0)
		time.AfterFunc(200*time.Millisecond, func() {
			offer := matched.listOffers()[0]
			_, _ = other.PostAnswers(c.ctx, []signaling.RelayAnswer{{Offer: offer.Offer, Match: offer.Match, Descriptor: offer.Descriptor}}, nil)
		})
		if answer := client.requireMatch(signaling.KindNew); getAnswerAddress(answer) != matched.address {
			c.t.Error("client got the answer of a relay that was not given its offer")
		}
	})
}

func TestClassNeedsProof(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) { c.AllowUnprovenClasses = false }}, func(c *testCluster) {
		makeProof := func(signer string, age time.Duration) []byte {
			proof := nat.Proof{Class: nat.Open, Address: c.newAddress(), IssuedAt: time.Now().Add(-age), ProbeName: "probe-1"}
			proof.Sign(c.deployment.Nodes[signer].Member.PrivateKey())
			return proof.Marshal()
		}
		for name, test := range map[string]struct {
			proof    []byte
			expected nat.Class
		}{
			"valid": {makeProof("probe-1", 0), nat.Open}, "absent": {nil, nat.Unknown}, "malformed": {[]byte{1, 2}, nat.Unknown},
			"other_signer": {makeProof("bridge-1", 0), nat.Unknown}, "expired": {makeProof("probe-1", 2*nat.ProofLifetime), nat.Unknown},
		} {
			relay := c.newRelay(relayOptions{})
			relay.SetClass(nat.Open, test.proof)
			if result, err := relay.Poll(c.ctx, signaling.Poll{Capacity: 1}); err != nil || result.Class != test.expected {
				c.t.Errorf("%s proof gives class %s and error %v, expected %s", name, result.Class, err, test.expected)
			}
		}
	})
}

func TestExcludedRelayIsToldWhy(t *testing.T) {
	databaseFile := writeCountryDatabase(t)
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) {
		c.GeoIPFile, c.ExcludedCountries, c.ExcludedPrefixes = databaseFile, []string{"xa"}, []string{"203.0.113.0/24"}
	}}, func(c *testCluster) {
		for address, expected := range map[string]signaling.Reason{"203.0.113.9": signaling.ReasonExcludedNetwork, "192.0.2.1": signaling.ReasonExcludedCountry} {
			requireRefusal(c.t, c.newRelay(relayOptions{address: netip.MustParseAddr(address)}).Register(c.ctx), expected)
			// A relay that registered elsewhere and then moved is refused at its next poll.
			moved := c.newRelay(relayOptions{address: netip.MustParseAddr("198.51.100.1")})
			if err := moved.Register(c.ctx); err != nil {
				c.t.Fatal(err)
			}
			moved.transport.address = netip.MustParseAddr(address)
			_, err := moved.Poll(c.ctx, signaling.Poll{FreeSlots: 1, Capacity: 1})
			requireRefusal(c.t, err, expected)
		}
		client := c.newClient(nat.Open, 0)
		client.transport.address = netip.MustParseAddr("192.0.2.7")
		client.CountFrontResult("https://front.invalid", false)
		client.CountFrontResult("https://not-in-the-directory.invalid", false)
		client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		for _, front := range []string{"front.invalid", "unlisted"} {
			if count := c.readMetric(0, "client_stage_total", "front", front, "XA", "failure"); count != 1 {
				c.t.Errorf("front %s has %v failures in country XA, expected 1", front, count)
			}
		}
	})
}

func TestOnePrefixGetsOnlyItsShare(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	const honestCount, floodRelayCount, matchCount = 49, 1000, 1000
	// Symmetric relays come first for open clients, so that class alone would get every match.
	for _, floodClass := range []nat.Class{nat.PortRestricted, nat.Symmetric} {
		runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
			relays := c.startRelays(honestCount, relayOptions{class: nat.PortRestricted, capacity: 4})
			flood := c.startRelays(floodRelayCount, relayOptions{class: floodClass, capacity: 4, address: c.newAddress()})
			if count := c.readMetric(0, "relays"); count != honestCount+pool.MaxPollsPerPrefix {
				c.t.Errorf("node holds %v polls, expected %d", count, honestCount+pool.MaxPollsPerPrefix)
			}
			floodCount := 0
			for range matchCount {
				answer := c.newClient(nat.Open, 0).requireMatch(signaling.KindNew)
				if getAnswerAddress(answer) == flood[0].address {
					floodCount++
				} else {
					findRelay(relays, answer).release(answer.Match)
				}
			}
			c.t.Logf("1,000 %s relays in 1 of 50 prefixes got %d of %d matches", floodClass, floodCount, matchCount)
			if floodCount > matchCount/10 {
				c.t.Errorf("the prefix got %d of %d matches, expected at most a tenth", floodCount, matchCount)
			}
		})
	}
}

func TestRelayJoinsAnEmptyPoolWhileMemoryIsShort(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.getNode(0).checkMemory(uint64(c.settings.MemoryLimitMiB) << 20)
		c.startRelay(relayOptions{class: nat.Open, capacity: 1})
		client := c.newClient(nat.Open, 0)
		client.issueTickets(1)
		client.requireMatch(signaling.KindResume)
	})
}

func TestPollIsRefusedWhileMemoryIsShort(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) { c.MemoryLimitMiB = 1 }}, func(c *testCluster) {
		held, late := c.startRelay(relayOptions{class: nat.Open, capacity: 1}), c.newRelay(relayOptions{})
		if err := late.Register(c.ctx); err != nil {
			c.t.Fatal(err)
		}
		c.startRelays(minPollsPerMiB, relayOptions{class: nat.Symmetric, capacity: 1})
		c.getNode(0).checkMemory(uint64(c.settings.MemoryLimitMiB) << 20)
		requireRefusal(c.t, c.newRelay(relayOptions{}).Register(c.ctx), signaling.ReasonOverloaded)
		_, err := late.Poll(context.Background(), signaling.Poll{FreeSlots: 1, Capacity: 1})
		requireRefusal(c.t, err, signaling.ReasonOverloaded)
		client := c.newClient(nat.Symmetric, 0)
		client.requireRefusal(signaling.KindNew, signaling.ReasonOverloaded)
		client.issueTickets(1)
		if !held.connect(client.requireMatch(signaling.KindResume).Match) {
			c.t.Error("resuming session did not get the held relay")
		}
	})
}

func TestRelaysAreRefusedBeforeTheConnectionBudgetIsFull(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1, editConfig: func(c *Config) { c.MemoryLimitMiB = 1 }}, func(c *testCluster) {
		node := c.getNode(0)
		account := node.connectionBudget.OpenAccount(func() { c.t.Error("the connection was evicted") })
		account.Add(node.connectionBudget.GetUsage().LimitBytes * 4 / 5)
		node.checkMemory(0)
		// Below their minimum share, polls are held although other requests fill the budget.
		late := c.newRelay(relayOptions{})
		if err := late.Register(c.ctx); err != nil {
			c.t.Fatal(err)
		}
		c.startRelay(relayOptions{class: nat.Open, capacity: 1})
		c.startRelays(minPollsPerMiB, relayOptions{class: nat.Symmetric, capacity: 1})
		// No memory check has run since the polls arrived.
		requireRefusal(c.t, c.newRelay(relayOptions{}).Register(c.ctx), signaling.ReasonOverloaded)
		_, err := late.Poll(context.Background(), signaling.Poll{FreeSlots: 1, Capacity: 1})
		requireRefusal(c.t, err, signaling.ReasonOverloaded)
		c.newClient(nat.Symmetric, 0).requireMatch(signaling.KindNew)
		account.Close()
		if err := c.newRelay(relayOptions{}).Register(c.ctx); err != nil {
			c.t.Errorf("Register returned %v with an empty budget", err)
		}
	})
}

func TestCrowdedClassIsLoadedEvenly(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relays := c.startRelays(100, relayOptions{class: nat.Open, capacity: 4})
		for range 240 {
			answer := c.newClient(nat.Symmetric, 0).requireMatch(signaling.KindNew)
			findRelay(relays, answer).connect(answer.Match)
			c.confirmMatch(answer.Match)
		}
		fullCount := 0
		for _, relay := range relays {
			fullCount += countIf(len(relay.listOffers()) == 4)
		}
		if fullCount > 8 {
			c.t.Errorf("%d of 100 relays are full at a mean load of 2.4, expected at most 8", fullCount)
		}
	})
}

func TestSpareAvoidsSurvivingSiteWhileBurstHoldsOtherPolls(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		options := relayOptions{class: nat.Open, capacity: 4, node: anyNode, site: "surviving", answerDelay: 300 * time.Millisecond}
		c.startRelays(12, options)
		first := c.newClient(nat.Open, anyNode).requireMatch(signaling.KindNew)
		options.site = "other"
		c.startRelays(3, options)
		var clients sync.WaitGroup
		for range 8 {
			clients.Go(func() {
				if answer, err := c.newClient(nat.Open, anyNode).send(signaling.KindSpare, first.Domain); err == nil && answer.Domain.Site == first.Domain.Site {
					c.t.Error("a spare is on the site of its session's first relay")
				}
			})
			time.Sleep(30 * time.Millisecond)
		}
		clients.Wait()
	})
}

func TestPollThroughACDNEndsBeforeItsTimeout(t *testing.T) {
	for path, expected := range map[string]time.Duration{signaling.RelayPath: signaling.MaxPollHold, signaling.ShortRelayPath: signaling.ShortPollHold} {
		runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
			relay := c.newRelay(relayOptions{class: nat.Open, capacity: 1})
			relay.transport.path = path
			startTime := time.Now()
			<-c.pollOnce(relay, 0, 0)
			if elapsed := time.Since(startTime).Round(time.Second); elapsed != expected {
				c.t.Errorf("a poll to %s was held for %v, expected %v", path, elapsed, expected)
			}
		})
	}
}
