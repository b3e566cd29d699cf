package broker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/matching"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// injectRandomFault kills a node, or cuts some links, and repairs that.
func (c *testCluster) injectRandomFault(random *rand.Rand) {
	index, other := random.IntN(3), 1+random.IntN(2)
	second, third := (index+other)%3, (index+3-other)%3
	cuts := [][][2]int{
		nil, {{index, second}}, {{index, second}, {second, index}}, {{index, second}, {index, third}},
		{{index, second}, {index, third}, {second, index}, {third, index}},
	}[random.IntN(5)]
	if cuts == nil {
		c.getNode(index).kill()
		defer c.startNode(index)
	}
	for _, cut := range cuts {
		c.setCut(cut[0], cut[1], true)
		defer c.setCut(cut[0], cut[1], false)
	}
	time.Sleep(time.Duration(500+random.IntN(8000)) * time.Millisecond)
}

// duplicatingTransport posts each request twice at once, as a client's transport may, and returns the first valid reply.
type duplicatingTransport struct{ *testTransport }

func (t duplicatingTransport) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	replies := make(chan []byte, 2)
	result := signaling.PostResult{CopyCount: cap(replies)}
	for range cap(replies) {
		t.cluster.workers.Go(func() {
			var reply []byte
			_ = t.sendBody(ctx, request.Body, func(received []byte) error { reply = received; return nil })
			replies <- reply
		})
	}
	for range cap(replies) {
		if reply := <-replies; reply != nil {
			return result, request.Validate(reply)
		}
	}
	return result, errNodeDown
}

// checkOneClient follows the hints of refusals, as a client must to use the slot that is kept for it.
func (c *testCluster) checkOneClient(relays []*testRelay, isReplyLost, isDuplicated, isReturning bool, isDone *atomic.Bool) (isMatched bool) {
	client := c.newClient(nat.Open, anyNode)
	if isDuplicated {
		client.Client = signaling.NewClient(duplicatingTransport{client.transport}, c.deployment.NewStore())
	}
	var replyCount atomic.Int32
	client.transport.isReplyLost = func() bool { return replyCount.Add(1) == 1 && isReplyLost }
	for !isDone.Load() {
		err := c.checkOneOffer(client, relays)
		refusal, isRefused := errors.AsType[*signaling.RefusedError](err)
		if !isRefused || !isReturning {
			return err == nil
		}
		time.Sleep(refusal.RetryAfter)
	}
	return false
}

// checkOneOffer fails the test if a relay's answer is lost, or is both delivered and cancelled.
func (c *testCluster) checkOneOffer(client *testClient, relays []*testRelay) error {
	offer, startedAt := client.makeOffer(signaling.KindNew), time.Now()
	answer, err := client.obtainAnswer(offer)
	if err != nil {
		if slices.ContainsFunc(relays, func(r *testRelay) bool {
			return slices.ContainsFunc(r.listOffers(), func(received signaling.RelayOffer) bool { return received.Offer == offer.ID })
		}) {
			c.t.Errorf("an offer that a live relay received ended after %s with %v", time.Since(startedAt), err)
		}
		return err
	}
	c.confirmMatch(answer.Match)
	// The relay posts its answer twice more.
	time.Sleep(2 * signaling.AnswerRepostInterval)
	relay := findRelay(relays, answer)
	if relay.wasCancelled(answer.Match) {
		c.t.Errorf("the answer that a client got was cancelled at its relay, which answers in %s", relay.answerDelay)
	}
	relay.release(answer.Match)
	return nil
}

func TestNoAnswerIsLostOrCancelledUnderRandomFaults(t *testing.T) {
	fulltier.Require(t)
	t.Run("returning clients", func(t *testing.T) { checkRandomFaults(t, true) })
	t.Run("refused clients never return", func(t *testing.T) { checkRandomFaults(t, false) })
}

func checkRandomFaults(t *testing.T, isReturning bool) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, clusterOptions{nodeCount: 3, seed: seed}, func(c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 3))
				var relays []*testRelay
				for _, answerDelay := range []time.Duration{100 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second} {
					relays = append(relays, c.startRelays(4+int(seed%2)*12, relayOptions{class: nat.Open, capacity: 4, node: anyNode, answerDelay: answerDelay})...)
				}
				var clients sync.WaitGroup
				var isDone atomic.Bool
				var matchCount atomic.Int32
				clients.Go(func() {
					for index := 0; !isDone.Load(); index++ {
						clients.Go(func() {
							matchCount.Add(int32(countIf(c.checkOneClient(relays, index%3 == 0, isReturning && index%2 == 0, isReturning, &isDone))))
						})
						time.Sleep(100 * time.Millisecond)
					}
				})
				for range 6 {
					c.injectRandomFault(random)
					time.Sleep(time.Duration(1000+random.IntN(4000)) * time.Millisecond)
				}
				isDone.Store(true)
				clients.Wait()
				if matchCount.Load() < 50 {
					c.t.Errorf("%d offers were matched, expected at least 50", matchCount.Load())
				}
				c.t.Logf("%d offers were matched", matchCount.Load())
			})
		})
	}
}

func TestOverloadedNodeDeliversAnswerOfLostNode(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, holder int) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder, answerDelay: 300 * time.Millisecond})
		client := c.newClient(nat.Open, ingress)
		time.AfterFunc(100*time.Millisecond, func() {
			for index := range c.nodes {
				c.getNode(index).isMemoryShort.Store(true)
			}
			c.getNode(ingress).kill()
		})
		if answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew)); err != nil || !relay.connect(answer.Match) {
			c.t.Fatalf("SendOffer returned %v, expected the first match", err)
		}
		c.newClient(nat.Open, anyNode).requireRefusal(signaling.KindNew, signaling.ReasonOverloaded)
	})
}

func TestLateAssignmentToSlowRelayIsAwaited(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.startRelays(matching.MaxAttempts-1, relayOptions{class: nat.Symmetric, capacity: 1, node: anyNode, isSilent: true})
		slow := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: anyNode, answerDelay: 3 * time.Second})
		client := c.newClient(nat.Open, anyNode)
		if answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew)); err != nil || !slow.connect(answer.Match) {
			c.t.Error("expected the answer of the last relay")
		}
	})
}

func TestHedgeDelayFollowsSlowAnswers(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.startRelays(100, relayOptions{class: nat.Open, capacity: 1, answerDelay: 1300 * time.Millisecond})
		for range 30 {
			c.newClient(nat.Open, 0).requireMatch(signaling.KindNew)
		}
		if count := c.readMetric(0, "hedges_total"); count > 10 {
			c.t.Errorf("%v of 30 offers were hedged although every relay is equally slow", count)
		}
	})
}

func TestOfferWaitsForTheNextPollOfADistantRelay(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		for range 30 {
			relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, answerDelay: 1300 * time.Millisecond})
			relay.connect(c.newClient(nat.Open, 0).requireMatch(signaling.KindNew).Match)
		}
		c.startRelay(relayOptions{class: nat.Open, capacity: 2, answerDelay: 1300 * time.Millisecond})
		first, second := c.newClient(nat.Open, 0), c.newClient(nat.Open, 0)
		go func() { _, _ = first.send(signaling.KindResume) }()
		time.Sleep(100 * time.Millisecond)
		second.requireMatch(signaling.KindResume)
	})
}

// The node dies with everything that it sent to its peers, and the repeat is shed.
func TestShedRepeatOfUnannouncedOfferGetsItsAnswer(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: 0, answerDelay: 100 * time.Millisecond})
		client := c.newClient(nat.Open, 0)
		c.getNode(1).isMemoryShort.Store(true)
		c.getNode(2).isMemoryShort.Store(true)
		time.AfterFunc(oneWayDelay-time.Millisecond, func() { c.setCut(0, 1, true); c.setCut(0, 2, true) })
		time.AfterFunc(oneWayDelay+25*time.Millisecond, c.getNode(0).kill)
		if answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew)); err != nil || !relay.connect(answer.Match) {
			c.t.Errorf("SendOffer returned %v, expected the match that the lost node made", err)
		}
	})
}

func TestLossOfANodeDoesNotSlowRefusals(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.getNode(0).kill()
		for range 30 {
			startedAt := time.Now()
			c.newClient(nat.Open, anyNode).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
			if time.Since(startedAt) != 2*oneWayDelay {
				c.t.Fatalf("refusal took %s, expected two network delays", time.Since(startedAt))
			}
		}
	})
}

func TestLastNodeStillMatchesAndRefuses(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.getNode(0).kill()
		c.getNode(1).kill()
		relay, client := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: 2}), c.newClient(nat.Open, 2)
		startedAt := time.Now()
		relay.connect(client.requireMatch(signaling.KindNew).Match)
		if time.Since(startedAt) != 4*oneWayDelay {
			c.t.Errorf("match took %s, expected four network delays", time.Since(startedAt))
		}
		for _, reason := range []signaling.Reason{signaling.ReasonNoRelay, signaling.ReasonOverloaded} {
			c.getNode(2).isMemoryShort.Store(reason == signaling.ReasonOverloaded)
			startedAt = time.Now()
			client.requireRefusal(signaling.KindNew, reason)
			if time.Since(startedAt) != 2*oneWayDelay {
				c.t.Errorf("refusal %s of the last node took %s, expected two network delays", reason, time.Since(startedAt))
			}
		}
		c.getNode(2).isMemoryShort.Store(false)
		c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: 2})
		client.requireMatch(signaling.KindNew)
	})
}

func TestQueryNeedsTheWholeOfferID(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.startRelay(relayOptions{class: nat.Open, capacity: 1})
		client := c.newClient(nat.Open, 0)
		offer := client.makeOffer(signaling.KindNew)
		if _, err := client.SendOffer(c.ctx, offer); err != nil {
			c.t.Fatal(err)
		}
		offer.ID[len(offer.ID)-1]++
		if answer, err := c.newClient(nat.Open, 0).SendOffer(c.ctx, offer); err == nil {
			c.t.Errorf("an offer with the same tag and another ID got the answer %+v", answer)
		}
	})
}

// Late heartbeats show a delay in the network as readily as a shortage of CPU.
func TestIdleNodesShedNothingWhenTheirLinksAreDelayed(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		const offerCount, offerInterval = 1500, 2 * time.Millisecond
		var shedCount, slowCount atomic.Int32
		var clients sync.WaitGroup
		c.linkDelay.Store(int64(250 * time.Millisecond))
		for range offerCount {
			clients.Go(func() {
				startedAt := time.Now()
				_, err := c.newClient(nat.Open, anyNode).send(signaling.KindNew)
				refusal, isRefused := errors.AsType[*signaling.RefusedError](err)
				shedCount.Add(int32(countIf(!isRefused || refusal.Reason != signaling.ReasonNoRelay)))
				slowCount.Add(int32(countIf(time.Since(startedAt) > 2*oneWayDelay)))
			})
			time.Sleep(offerInterval)
		}
		clients.Wait()
		if shedCount.Load()+slowCount.Load() > 0 {
			c.t.Errorf("of %d offers, %d were shed and %d took over one round trip, expected none", offerCount, shedCount.Load(), slowCount.Load())
		}
	})
}
