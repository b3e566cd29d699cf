package broker

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestResumeKeepsItsClaimAfterARelayDidNotAnswer(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, holder int) {
		c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder, isSilent: true})
		resuming := c.newClient(nat.Symmetric, ingress)
		resuming.issueTickets(1)
		resuming.requireRefusal(signaling.KindResume, signaling.ReasonNoAnswer)
		c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder})
		c.newClient(nat.Symmetric, anyNode).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		resuming.requireMatch(signaling.KindResume)
	})
}

func TestResumeKeepsItsClaimWhileARelayDoesNotAnswer(t *testing.T) {
	fulltier.Require(t)
	for delay := time.Second; delay < 1250*time.Millisecond; delay += 50 * time.Millisecond {
		forEachPlacement(t, func(c *testCluster, ingress, holder int) {
			c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder, isSilent: true})
			resuming, newcomer := c.newClient(nat.Symmetric, ingress), c.newClient(nat.Symmetric, anyNode)
			resuming.issueTickets(1)
			c.workers.Go(func() {
				time.Sleep(delay)
				c.newRelay(relayOptions{class: nat.Open, capacity: 1, node: holder}).start()
				newcomer.waitForMatch(signaling.KindNew, 100)
			})
			resuming.requireMatch(signaling.KindResume)
		})
	}
}

func TestClaimOfAResumeEndsWithASlowAnswerOrAWithdrawal(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		forEachPlacement(t, func(c *testCluster, ingress, holder int) {
			c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder, answerDelay: 2 * time.Second, isSilent: isSilent})
			resuming := c.newClient(nat.Symmetric, ingress)
			resuming.issueTickets(1)
			call := resuming.NewOfferCall(resuming.makeOffer(signaling.KindResume))
			_, err := call.Send(c.ctx)
			if isSilent {
				requireRefusal(c.t, err, signaling.ReasonNoAnswer)
				err = call.Withdraw(c.ctx)
			}
			require.NoError(c.t, err)
			c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder})
			c.newClient(nat.Symmetric, anyNode).requireMatch(signaling.KindNew)
		})
	}
}

func TestResumeKeepsItsRankAfterLostReplies(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		const ticketCount = 8
		client := c.newClient(nat.Symmetric, 0)
		client.issueTickets(ticketCount)
		client.transport.isReplyLost = func() bool { return true }
		for range ticketCount - 1 {
			_, _ = client.send(signaling.KindResume) // CountLostTickets counts the errors.
			time.Sleep(time.Second)
		}
		client.transport.isReplyLost = nil
		for index := range 2 * ticketCount {
			client.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
			if client.LacksResumePriority() {
				c.t.Fatalf("resume %d used a spent ticket", index)
			}
			time.Sleep(time.Second)
		}
		client.transport.isReplyLost = func() bool { return true }
		_, _ = client.send(signaling.KindSpare)
		client.transport.isReplyLost = nil
		client.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
		if count := client.CountLostTickets(); count != ticketCount || client.LacksResumePriority() {
			c.t.Errorf("CountLostTickets is %d and LacksResumePriority %v, expected %d and false", count, client.LacksResumePriority(), ticketCount)
		}
	})
}

func TestResumeKeepsItsClaimWhenAConsumedPollReturnsLate(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		avoidedRelay := c.startRelay(relayOptions{class: nat.Open, capacity: 4, answerDelay: 3 * time.Second})
		answer := c.newClient(nat.Symmetric, 0).requireMatch(signaling.KindNew)
		avoidedRelay.connect(answer.Match)
		c.startRelay(relayOptions{class: nat.Open, capacity: 2, answerDelay: 3 * time.Second})
		c.workers.Go(func() { c.newClient(nat.Symmetric, 0).requireMatch(signaling.KindNew, answer.Domain) })
		time.Sleep(100 * time.Millisecond)
		// The resume's wait for that poll ends while the poll of avoidedRelay is expected back too.
		c.workers.Go(func() {
			time.Sleep(500 * time.Millisecond)
			c.newClient(nat.Symmetric, 0).requireRefusal(signaling.KindNew, signaling.ReasonNoAnswer)
		})
		resuming := c.newClient(nat.Symmetric, 0)
		resuming.issueTickets(1)
		resuming.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay, answer.Domain)
		avoidedRelay.stop()
		time.Sleep(3500 * time.Millisecond)
		resuming.requireMatch(signaling.KindResume)
	})
}

func TestRefusedResumeKeepsItsClaimBeforeItsHedgeIsDue(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, holder int) {
		resuming, newcomer := c.newClient(nat.Symmetric, ingress), c.newClient(nat.Symmetric, holder)
		resuming.issueTickets(1)
		resuming.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
		c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder, isSilent: true})
		c.workers.Go(func() {
			time.Sleep(2 * oneWayDelay)
			c.newRelay(relayOptions{class: nat.Open, capacity: 1, node: holder}).start()
			time.Sleep(9 * oneWayDelay)
			newcomer.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		})
		resuming.requireMatch(signaling.KindResume)
	})
}

func TestResumeKeepsItsClaimOnARelayThatReplacedTheAssignedPoll(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, holder int) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder, isSilent: true})
		resuming, newcomer := c.newClient(nat.Symmetric, ingress), c.newClient(nat.Symmetric, holder)
		resuming.issueTickets(1)
		c.workers.Go(func() { resuming.requireRefusal(signaling.KindResume, signaling.ReasonNoAnswer) })
		time.Sleep(250 * time.Millisecond)
		relay.stop()
		relay.start()
		time.Sleep(time.Second)
		newcomer.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		time.Sleep(signaling.SearchTimeout)
	})
}

func TestDeclinedAssignmentsSpendOneMatchOfAResumesWaitTicket(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		first, second := c.newClient(nat.PortRestricted, 0), c.newClient(nat.PortRestricted, 0)
		for _, client := range []*testClient{first, second} {
			client.issueTickets(3)
		}
		first.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
		// A port-restricted client gets the port-restricted relays before the open one.
		declining := relayOptions{class: nat.PortRestricted, capacity: 1, isDeclining: true}
		decliningRelays := []*testRelay{c.startRelay(declining), c.startRelay(declining)}
		c.startRelay(relayOptions{class: nat.Open, capacity: 1})
		first.requireMatch(signaling.KindResume)
		for _, relay := range decliningRelays {
			relay.stop()
		}
		time.Sleep(100 * time.Millisecond)
		second.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
		c.startRelay(relayOptions{class: nat.Open, capacity: 1})
		first.requireMatch(signaling.KindResume)
	})
}
