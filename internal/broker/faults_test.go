package broker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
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

// checkOneOffer fails the test if a relay's answer is lost, or is both delivered and cancelled.
func (c *testCluster) checkOneOffer(relays []*testRelay, isReplyLost bool) (isMatched bool) {
	client := c.newClient(nat.Open, anyNode)
	var replyCount atomic.Int32
	client.transport.isReplyLost = func() bool { return replyCount.Add(1) == 1 && isReplyLost }
	offer, startedAt := client.makeOffer(signaling.KindNew), time.Now()
	answer, err := client.SendOffer(c.ctx, offer)
	if err != nil {
		if slices.ContainsFunc(relays, func(r *testRelay) bool {
			return slices.ContainsFunc(r.listOffers(), func(received signaling.RelayOffer) bool { return received.Offer == offer.ID })
		}) {
			c.t.Errorf("an offer that a live relay received ended after %s with %v", time.Since(startedAt), err)
		}
		return false
	}
	// The relay posts its answer twice more while ICE connects.
	time.Sleep(2 * signaling.AnswerRepostInterval)
	relay := findRelay(relays, answer)
	if relay.wasCancelled(answer.Match) {
		c.t.Errorf("the answer that a client got was cancelled at its relay, which answers in %s", relay.answerDelay)
	}
	relay.release(answer.Match)
	return true
}

func TestNoAnswerIsLostOrCancelledUnderRandomFaults(t *testing.T) {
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
						clients.Go(func() { matchCount.Add(int32(countIf(c.checkOneOffer(relays, index%3 == 0)))) })
						time.Sleep(100 * time.Millisecond)
					}
				})
				for range 6 {
					c.injectRandomFault(random)
					time.Sleep(time.Duration(1000+random.IntN(4000)) * time.Millisecond)
				}
				isDone.Store(true)
				if clients.Wait(); matchCount.Load() < 50 {
					c.t.Errorf("%d offers were matched, expected at least 50", matchCount.Load())
				}
			})
		})
	}
}

func TestOverloadedNodeAdmitsRepeatOfAnsweredOffer(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, home, holder int) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder, answerDelay: 300 * time.Millisecond})
		client := c.newClient(nat.Open, ingress)
		time.AfterFunc(100*time.Millisecond, func() {
			for index := range c.nodes {
				c.getNode(index).isMemoryShort.Store(true)
			}
			c.getNode(ingress).kill()
		})
		if answer, err := client.SendOffer(c.ctx, client.makeOfferWithHome(home)); err != nil || !relay.connect(answer.Match) {
			c.t.Fatalf("SendOffer returned %v, expected the first match", err)
		}
		c.newClient(nat.Open, anyNode).requireRefusal(signaling.KindNew, signaling.ReasonOverloaded)
	})
}

func TestClaimOfAnsweredOfferAdmitsNoOtherOffer(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		client := c.newClient(nat.Open, 0)
		tickets := client.giveTickets(2)
		client.requireMatch(signaling.KindSpare)
		c.getNode(0).isMemoryShort.Store(true)
		client.SetTickets(tickets)
		client.requireRefusal(signaling.KindSpare, signaling.ReasonOverloaded)
	})
}

func TestLateHandOutToSlowRelayIsAwaited(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.startRelays(maxAttempts-1, relayOptions{class: nat.Symmetric, capacity: 1, node: anyNode, isSilent: true})
		slow := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: anyNode, answerDelay: maxHedgeDelay + signaling.AnswerRepostInterval})
		if answer := c.newClient(nat.Open, anyNode).requireMatch(signaling.KindNew); !slow.connect(answer.Match) {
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

func TestQueuedSpareIsNotStarved(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		a, spare := newAdmission(c.settings), &job{priority: prioritySpare}
		a.queues[prioritySpare] = []*job{spare}
		for _, arrivedAt := range []instant{starvationDelay, starvationDelay + 1} {
			a.enqueue(&job{keys: c.getNode(0).getKeys(), arrivedAt: arrivedAt}, false)
			if isSpare := a.dequeue(c.ctx) == spare; isSpare != (arrivedAt > starvationDelay) {
				c.t.Errorf("after %s, whether the spare came first is %t", arrivedAt, isSpare)
			}
		}
	})
}

func TestCongestedQueueAdmitsRequestsDuringFailover(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		a := newAdmission(c.settings)
		isAdmitted := func(arrivedAt instant) bool {
			return a.enqueue(&job{keys: c.getNode(0).getKeys(), arrivedAt: arrivedAt}, false).Reason == signaling.ReasonNone
		}
		for range minCongestedLength {
			isAdmitted(0)
		}
		wasAdmittedBefore := isAdmitted(time.Second)
		a.startFailover(time.Second)
		if during, after := isAdmitted(time.Second), isAdmitted(time.Second+failoverPeriod); wasAdmittedBefore || !during || after {
			c.t.Errorf("admitted before, during and after the failover: %t, %t, %t; expected only during", wasAdmittedBefore, during, after)
		}
	})
}
