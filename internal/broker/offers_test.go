package broker

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/broker/matching"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// forEachPlacement runs test for every choice of the client's node and the relay's node.
func forEachPlacement(t *testing.T, test func(c *testCluster, ingress, holder int)) {
	for index := range 9 {
		ingress, holder := index/3, index%3
		t.Run(fmt.Sprintf("ingress%d_holder%d", ingress, holder), func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) { test(c, ingress, holder) })
		})
	}
}

func TestMatchAcrossNodes(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, holder int) {
		relay := c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: holder})
		client := c.newClient(nat.PortRestricted, ingress)
		offer, startedAt := client.makeOffer(signaling.KindNew), time.Now()
		offer.OwnerHint = "bridge-2"
		answer, err := client.SendOffer(c.ctx, offer)
		if elapsed := time.Since(startedAt); err != nil || elapsed != 4*oneWayDelay {
			c.t.Fatalf("SendOffer returned %v after %s, expected a match after four network delays", err, elapsed)
		}
		received := relay.listOffers()[0]
		if received.Match != answer.Match || received.Descriptor.Password != offer.Descriptor.Password || received.Bridge != "bridge-2" {
			c.t.Errorf("relay received %+v for offer %+v", received, offer)
		}
		if len(answer.Descriptor.Candidates) != 1 || getAnswerAddress(answer) != relay.address {
			c.t.Errorf("answer has candidates %v, expected only the relay's public one", answer.Descriptor.Candidates)
		}
		match, err := token.NewKeys(c.deployment.Secrets.BridgeSecret).VerifyMatchToken(received.MatchToken, time.Now())
		if err != nil || match.ID != answer.Match {
			c.t.Errorf("match token holds %+v with error %v, expected match %s", match, err, answer.Match)
		}
		if !match.IsSignedByBroker(c.deployment.Manifest) {
			c.t.Error("the match token lacks the broker's signature")
		}
		startedAt = time.Now()
		client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		if time.Since(startedAt) != 2*oneWayDelay {
			c.t.Errorf("refusal by a full pool took %s, expected two network delays", time.Since(startedAt))
		}
	})
}

func TestMatchSurvivesCrashBeforeAnswer(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, holder int) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder, answerDelay: 300 * time.Millisecond})
		client := c.newClient(nat.Symmetric, ingress)
		time.AfterFunc(100*time.Millisecond, c.getNode(0).kill)
		answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew))
		if err != nil || len(relay.listOffers()) != 1 || !relay.connect(answer.Match) {
			c.t.Fatalf("SendOffer returned %v and the relay got %d offers, expected the one match", err, len(relay.listOffers()))
		}
	})
}

func TestMatchSurvivesLossOfEveryNodeAfterAnswer(t *testing.T) {
	t.Run("the only slot is recovered", func(t *testing.T) { checkLossOfEveryNode(t, 1) })
	t.Run("a second slot is released", func(t *testing.T) { checkLossOfEveryNode(t, 2) })
}

func checkLossOfEveryNode(t *testing.T, relayCount int) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays := c.startRelays(relayCount, relayOptions{class: nat.Open, capacity: 1, node: anyNode})
		client := c.newClient(nat.Symmetric, anyNode)
		var replyCount atomic.Int32
		client.transport.isReplyLost = func() bool {
			if replyCount.Add(1) > 1 {
				return false
			}
			for index := range c.nodes {
				c.getNode(index).kill()
				c.startNode(index)
			}
			return true
		}
		answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew))
		if err != nil || !findRelay(relays, answer).connect(answer.Match) {
			c.t.Fatalf("the client got %v, expected a match that its relay holds", err)
		}
		c.confirmMatch(answer.Match)
		time.Sleep(signaling.AnswerRepostInterval + 4*oneWayDelay)
		for _, relay := range relays {
			for _, offer := range relay.listOffers() {
				if relay.wasCancelled(offer.Match) != (offer.Match != answer.Match) {
					c.t.Error("expected the cancellation of the unused answer, and of no other")
				}
			}
		}
	})
}

func TestAnswerPostedToARestartedNodeReachesItsOffer(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.getNode(0).kill()
		time.Sleep(settleDuration)
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: 0, answerDelay: 700 * time.Millisecond})
		client := c.newClient(nat.Open, 1)
		time.AfterFunc(100*time.Millisecond, func() { c.startNode(0) })
		if answer, err := client.SendOffer(c.ctx, client.makeOffer(signaling.KindNew)); err != nil || !relay.connect(answer.Match) {
			c.t.Fatalf("SendOffer returned %v, expected a match", err)
		}
	})
}

func TestHedgeReleasesSlowRelayOnceTheOtherIsConfirmed(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, holder int) {
		slow := c.startRelay(relayOptions{class: nat.Symmetric, capacity: 1, node: holder, answerDelay: 2 * time.Second})
		fast := c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: anyNode})
		client := c.newClient(nat.Open, ingress)
		startedAt := time.Now()
		answer, err := client.SendOffer(c.ctx, client.makeOffer(signaling.KindNew))
		if elapsed := time.Since(startedAt); err != nil || !fast.connect(answer.Match) || elapsed != matching.HedgeDelay+4*oneWayDelay {
			c.t.Fatalf("SendOffer returned %v after %s, expected the second relay after the hedge delay", err, elapsed)
		}
		time.Sleep(2 * time.Second)
		if slow.wasCancelled(slow.listOffers()[0].Match) {
			c.t.Error("the late answer was cancelled before a bridge saw the client use the other")
		}
		c.confirmMatch(answer.Match)
		time.Sleep(signaling.AnswerRepostInterval + 4*oneWayDelay)
		if !slow.wasCancelled(slow.listOffers()[0].Match) || fast.wasCancelled(answer.Match) {
			c.t.Error("expected the reply to the next post of the late answer to cancel it, and only it")
		}
	})
}

func TestDeclinedOfferMovesOnAtOnce(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.startRelay(relayOptions{class: nat.Symmetric, capacity: 1, node: anyNode, isDeclining: true})
		c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: anyNode})
		startedAt := time.Now()
		c.newClient(nat.Open, anyNode).requireMatch(signaling.KindNew)
		if time.Since(startedAt) != 6*oneWayDelay {
			c.t.Errorf("match took %s, expected six network delays", time.Since(startedAt))
		}
	})
}

func TestSilentRelaysEndInRefusal(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays := c.startRelays(2*matching.MaxAttempts, relayOptions{class: nat.Open, capacity: 4, node: anyNode, isSilent: true})
		startedAt := time.Now()
		// The first refusal is lost, and the retry must not start the search again.
		client := c.newClient(nat.Open, anyNode)
		var replyCount atomic.Int32
		client.transport.isReplyLost = func() bool { return replyCount.Add(1) == 1 }
		client.requireRefusal(signaling.KindNew, signaling.ReasonNoAnswer)
		offerCount := 0
		for _, relay := range relays {
			offerCount += len(relay.listOffers())
		}
		if offerCount != matching.MaxAttempts || time.Since(startedAt) > signaling.SearchTimeout+200*time.Millisecond {
			c.t.Errorf("%d relays got the offer in %s, expected %d within %s", offerCount, time.Since(startedAt), matching.MaxAttempts, signaling.SearchTimeout)
		}
	})
}

// Each poll is consumed once, so a burst needs the slots that return with the answers.
func TestBurstFillsEverySlotAndNoMore(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays := c.startRelays(8, relayOptions{class: nat.Open, capacity: 4, node: anyNode, answerDelay: 50 * time.Millisecond})
		var matchCount atomic.Int32
		var clients sync.WaitGroup
		for range 40 {
			clients.Go(func() {
				client := c.newClient(nat.PortRestricted, anyNode)
				for range 2 {
					if answer, err := client.send(signaling.KindNew); err == nil && findRelay(relays, answer).connect(answer.Match) {
						matchCount.Add(1)
						return
					}
					time.Sleep(time.Second)
				}
			})
		}
		clients.Wait()
		if matchCount.Load() != 32 {
			c.t.Errorf("%d of 40 clients were matched, expected the 32 slots", matchCount.Load())
		}
	})
}

func TestEveryOfferIsServedUnderPartition(t *testing.T) {
	for name, cuts := range map[string][][2]int{
		"isolated": {{0, 1}, {1, 0}, {0, 2}, {2, 0}}, "one_way": {{0, 1}, {0, 2}}, "one_pair": {{0, 1}, {1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
				relays := c.startRelays(60, relayOptions{class: nat.Open, capacity: 4, node: anyNode})
				for _, cut := range cuts {
					c.setCut(cut[0], cut[1], true)
				}
				for range 30 {
					client := c.newClient(nat.Symmetric, anyNode)
					answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew))
					if err != nil || !findRelay(relays, answer).connect(answer.Match) {
						c.t.Fatalf("client got %v, expected a match that its relay holds", err)
					}
				}
				for _, cut := range cuts {
					c.setCut(cut[0], cut[1], false)
				}
				time.Sleep(2 * linkTimeout)
				for index := range c.nodes {
					if count := c.readMetric(index, "live_peers"); count != 2 {
						c.t.Errorf("node %d has %v live peers after the partition, expected 2", index, count)
					}
				}
			})
		})
	}
}

func TestDrainingNodeFinishesItsOffers(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.startRelays(2, relayOptions{class: nat.Open, capacity: 1, node: 0, answerDelay: 400 * time.Millisecond})
		client := c.newClient(nat.Open, 0)
		time.AfterFunc(100*time.Millisecond, func() {
			c.getNode(0).drain()
			synctest.Wait() // Like longpoll.Serve, deliver the responses already given before closing.
			c.getNode(0).kill()
		})
		// The second offer goes to another node.
		const limit = 500 * time.Millisecond
		for range 2 {
			startedAt := time.Now()
			if _, err := client.SendOffer(c.ctx, client.makeOffer(signaling.KindNew)); err != nil || time.Since(startedAt) > limit {
				c.t.Fatalf("SendOffer returned %v after %s, expected a match within %s", err, time.Since(startedAt), limit)
			}
		}
	})
}

func TestKeyRotationNeedsNoNewLink(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: 0})
		client := c.newClient(nat.Open, 1)
		c.getNode(2).kill()
		c.deployment.Publish(c.t, getNodeName(2))
		time.Sleep(time.Second)
		client.requireMatch(signaling.KindNew)
		if _, err := token.NewKeys(c.deployment.Secrets.BridgeSecret).VerifyMatchToken(relay.listOffers()[0].MatchToken, time.Now()); err != nil {
			c.t.Errorf("match token under the new secret: %v", err)
		}
	})
}

func TestMatchSurvivesBriefIsolationOfItsNode(t *testing.T) {
	for _, answerDelay := range []time.Duration{100 * time.Millisecond, 900 * time.Millisecond, 1300 * time.Millisecond} {
		for _, outage := range []time.Duration{800 * time.Millisecond, 1200 * time.Millisecond, 1600 * time.Millisecond} {
			for relayCount := 1; relayCount <= 3; relayCount++ {
				runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
					relays := c.startRelays(relayCount, relayOptions{class: nat.Open, capacity: 1, node: anyNode, answerDelay: answerDelay})
					setCuts := func(isCut bool) {
						c.setCut(0, 1, isCut)
						c.setCut(0, 2, isCut)
					}
					time.AfterFunc(50*time.Millisecond, func() { setCuts(true) })
					time.AfterFunc(50*time.Millisecond+outage, func() { setCuts(false) })
					client := c.newClient(nat.Open, 0)
					answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew))
					time.Sleep(3 * time.Second)
					if err != nil || !findRelay(relays, answer).connect(answer.Match) {
						c.t.Errorf("answer delay %s, outage %s, %d relays: got %v, expected a match that is not cancelled", answerDelay, outage, relayCount, err)
					}
				})
			}
		}
	}
}

func TestResumeIsHedgedEarly(t *testing.T) { checkEarlyHedges(t, signaling.KindResume) }

func TestFirstSpareIsHedgedEarly(t *testing.T) { checkEarlyHedges(t, signaling.KindSpare) }

func checkEarlyHedges(t *testing.T, kind signaling.Kind) {
	const earlyHedgeCount, minResumeHedgeDelay = 2, 300 * time.Millisecond
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.startRelays(earlyHedgeCount, relayOptions{class: nat.Symmetric, capacity: 1, node: anyNode, isSilent: true})
		c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: anyNode})
		client, startedAt := c.newClient(nat.Open, anyNode), time.Now()
		client.issueTickets(1)
		client.requireMatch(kind)
		if time.Since(startedAt) != earlyHedgeCount*minResumeHedgeDelay+4*oneWayDelay {
			c.t.Errorf("the offer past %d silent relays took %s", earlyHedgeCount, time.Since(startedAt))
		}
	})
}

func TestSurvivingNodesStillCancelLosers(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		slow := c.startRelay(relayOptions{class: nat.Symmetric, capacity: 1, node: 2, answerDelay: 1500 * time.Millisecond})
		c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: 2})
		c.getNode(0).kill()
		time.Sleep(100 * time.Millisecond)
		c.confirmMatch(c.newClient(nat.Open, 1).requireMatch(signaling.KindNew).Match)
		time.Sleep(time.Second)
		if !slow.wasCancelled(slow.listOffers()[0].Match) {
			c.t.Error("the late answer was not cancelled")
		}
	})
}
