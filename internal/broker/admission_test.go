package broker

import (
	"crypto/sha256"
	"net/netip"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/admission"
	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func TestPrefixRateLimitLeavesResumesAndOtherPrefixes(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3, editConfig: func(c *Config) { c.PrefixRequestRate = 1 }}, func(c *testCluster) {
		client := c.newClient(nat.Open, 0)
		for range admission.PrefixBurstSeconds {
			client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		}
		client.transport.address = client.transport.address.Next()
		client.requireRefusal(signaling.KindNew, signaling.ReasonRateLimited)
		client.issueTickets(1)
		client.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
		c.newClient(nat.Open, 0).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)

		relay := c.newRelay(relayOptions{})
		var err error
		for count := 0; err == nil && count <= 2*admission.PrefixBurstSeconds; count++ {
			_, err = relay.PostAnswers(c.ctx, nil, nil)
		}
		requireRefusal(c.t, err, signaling.ReasonRateLimited)
	})
}

// enumerate sends count offers from address, and adds the relays that answer to seen.
func (c *testCluster) enumerate(relays map[netip.Addr]*testRelay, address netip.Addr, count int, seen map[netip.Addr]bool) {
	client := c.newClient(nat.PortRestricted, anyNode)
	client.transport.address = address
	for range count {
		if answer, err := client.send(signaling.KindNew); err == nil {
			seen[getAnswerAddress(answer)] = true
			relays[getAnswerAddress(answer)].release(answer.Match)
		} else {
			c.t.Fatalf("a prefix beyond its disclosure budget must still be served: %v", err)
		}
	}
}

func TestOnePrefixCannotEnumerateThePool(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	const relayCount, offerCount = pool.MaxSubsetDivisor*256 + 200, 1500
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays := map[netip.Addr]*testRelay{}
		for range relayCount / 100 {
			for _, relay := range c.startRelays(100, relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode}) {
				relays[relay.address] = relay
			}
		}
		seen, startedAt := map[netip.Addr]bool{}, time.Now()
		c.enumerate(relays, c.newAddress(), offerCount, seen)
		elapsed := time.Since(startedAt)
		// The subset's size is binomial; a quarter more is four standard deviations.
		limit := c.settings.DisclosureBurst + int(elapsed/admission.PrefixDisclosureInterval) + len(relays)/pool.MaxSubsetDivisor*5/4
		c.t.Logf("%d offers in %s disclosed %d of %d relays", offerCount, elapsed, len(seen), len(relays))
		if len(seen) > limit {
			c.t.Errorf("%d relays were disclosed, expected at most %d", len(seen), limit)
		}
	})
}

func TestSessionDisclosureBudgetFollowsTicketAcrossPrefixes(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		client := c.newClient(nat.Open, 0)
		client.issueTickets(2)
		for range admission.SessionDisclosureBurst + 2 {
			client.transport.address = c.newAddress()
			relay.release(client.requireMatch(signaling.KindResume).Match)
		}
		if count := c.readMetric(0, "confined_offers_total"); count != 2 {
			c.t.Errorf("%v offers were confined, expected 2", count)
		}
	})
}

func TestMalformedRequestsGetAnErrorThatNamesTheCause(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		node := c.getNode(0)
		brokerKey := node.getKeys().view.Directory.BrokerKey
		notAnOffer, _, _ := signaling.SealToBroker(signaling.TypeOffer, brokerKey, nil, []byte("text"))
		changed := append([]byte(nil), notAnOffer...)
		changed[len(changed)-1]++
		forgedPoll, _ := signaling.SealPoll(signaling.GetKeyID(brokerKey), signaling.Key{}, make([]byte, 133), nil)
		for expected, bodies := range map[string][][]byte{
			"request has 0 bytes, expected 7 to 8192\n":                {nil},
			"request has protocol version 71, expected 1\n":            {[]byte("GET / HTTP/1.1")},
			"offer request is truncated or has a field out of range\n": {notAnOffer},
			"message failed authentication\n":                          {changed, forgedPoll, {0xff, 1}},
		} {
			for _, body := range bodies {
				responses := make(channelResponder, 1)
				node.Handle(longpoll.Request{Body: body, Client: c.newAddress()}, responses)
				if reply := <-responses; reply.status != 400 || string(reply.body) != expected {
					c.t.Errorf("reply is %d %q, expected 400 %q", reply.status, reply.body, expected)
				}
			}
		}
	})
}

func TestRequestOfAnotherVersionIsToldTheBrokersVersion(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		body, responses := []byte{signaling.ProtocolVersion + 1, 0xee}, make(channelResponder, 1)
		c.getNode(0).Handle(longpoll.Request{Body: body, Client: c.newAddress()}, responses)
		digest := sha256.Sum256(body)
		if reply := <-responses; reply.status != 200 || string(reply.body) != "\x01\x05"+string(digest[:16]) {
			c.t.Errorf("reply is %d %x, expected version 1, type 5 and the request's digest", reply.status, reply.body)
		}
		if count := c.readMetric(0, "other_version_requests_total"); count != 1 {
			c.t.Errorf("%v requests of another version were counted, expected 1", count)
		}
	})
}
