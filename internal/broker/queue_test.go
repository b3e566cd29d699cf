package broker

import (
	"net/http"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/queuestatus"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func (c *testCluster) fetchQueueStatus(report queuestatus.Report) queuestatus.Status {
	responses := make(channelResponder, 1)
	c.getNode(0).Handle(longpoll.Request{Body: report.Marshal(), IsPeerTrusted: true}, responses)
	status, err := queuestatus.ParseStatus((<-responses).body)
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) fillPool() {
	c.fillRelay(c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1}))
}

func TestQueueTicketGivesThePositionOfItsArrivalAtTheFront(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.fillPool()
		key := c.fetchQueueStatus(queuestatus.Report{}).Key
		// deferOnce gives a client a ticket under ticketKey, as a front does.
		deferOnce := func(ticketKey signaling.QueueKey) *testClient {
			client := c.newClient(nat.PortRestricted, 0)
			client.transport.replyAtFront = func(envelope *signaling.Envelope) []byte {
				client.transport.replyAtFront = nil
				return envelope.MakeDeferral(signaling.Refusal{Reason: signaling.ReasonOverloaded}, ticketKey.IssueTicket(time.Now()))
			}
			client.requireRefusal(signaling.KindNew, signaling.ReasonOverloaded)
			return client
		}
		deferred, forging := deferOnce(key), deferOnce(signaling.QueueKey{1})
		time.Sleep(time.Minute)
		firstWait := c.newClient(nat.PortRestricted, 0).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay).ExpectedWait
		forgingWait := forging.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay).ExpectedWait
		for range 2 { // The second offer has a wait ticket instead.
			if wait := deferred.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay).ExpectedWait; wait != firstWait || forgingWait <= firstWait {
				c.t.Errorf("the waits are %v with a ticket and %v with a forged one, expected %v and more", wait, forgingWait, firstWait)
			}
		}
	})
}

func TestQueueStatusCountsWaitersOnlyBehindAFullPool(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.newClient(nat.PortRestricted, 0).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		if status := c.fetchQueueStatus(queuestatus.Report{}); status.WaiterCount != 0 {
			c.t.Errorf("without relays the status is %+v, expected no waiter", status)
		}
		time.Sleep(time.Minute)
		c.fillPool()
		const extraCount = 10
		horizonCount := c.fetchQueueStatus(queuestatus.Report{}).HorizonCount
		sendOffers := func(count uint32) {
			for range count {
				client := c.newClient(nat.PortRestricted, 0)
				c.workers.Go(func() { _, _ = client.send(signaling.KindNew) })
			}
		}
		sendOffers(horizonCount)
		time.Sleep(time.Second)
		sendOffers(extraCount)
		time.Sleep(2 * time.Second)
		c.fetchQueueStatus(queuestatus.Report{FrontID: 1, DeferredCount: 5})
		status := c.fetchQueueStatus(queuestatus.Report{FrontID: 2, DeferredCount: 6})
		if status.WaiterCount != horizonCount+extraCount || status.HorizonAge.Round(time.Second) != 2*time.Second || status.DeferredCount != 11 {
			c.t.Errorf("the status is %+v, expected %d waiters, a horizon of 2 s and 11 deferred clients", status, horizonCount+extraCount)
		}
		responses := make(channelResponder, 1)
		c.getNode(0).Handle(longpoll.Request{Body: queuestatus.Report{}.Marshal(), IsPeerTrusted: true, IsForwarded: true}, responses)
		if reply := <-responses; reply.status != http.StatusBadRequest {
			c.t.Errorf("a forwarded report got status %d, expected 400", reply.status)
		}
	})
}

func TestSparesStayAwayWhileFrontsDeferNewSessions(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.fillPool()
		client := c.newClient(nat.PortRestricted, 0)
		client.issueTickets(4)
		for _, deferredCount := range []uint32{100_000, 0} {
			c.fetchQueueStatus(queuestatus.Report{FrontID: 1, DeferredCount: deferredCount})
			if hint := client.requireRefusal(signaling.KindSpare, signaling.ReasonNoSurplus).RetryAfter; (hint >= signaling.MaxSpareRetryAfter/2) != (deferredCount > 0) {
				c.t.Errorf("with %d deferred clients the hint of a spare is %v", deferredCount, hint)
			}
		}
	})
}
