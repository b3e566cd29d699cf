package broker

import (
	"net/netip"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func TestClientGetsLeastValuableRelayThatWorks(t *testing.T) {
	for client, expected := range map[nat.Class][]nat.Class{
		nat.Open:           {nat.Symmetric, nat.PortRestricted, nat.Open},
		nat.PortRestricted: {nat.PortRestricted, nat.Open},
		nat.Symmetric:      {nat.Open},
		nat.Unknown:        {nat.Open, nat.PortRestricted, nat.Symmetric},
	} {
		runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
			for node, class := range []nat.Class{nat.Open, nat.PortRestricted, nat.Symmetric} {
				c.startRelay(relayOptions{class: class, capacity: 1, node: node})
			}
			if client == nat.Unknown {
				expected = expected[:2] // A symmetric relay is too unlikely to work while others exist.
			}
			for _, class := range expected {
				if answer := c.newClient(client, anyNode).requireMatch(signaling.KindNew); answer.RelayClass != class {
					c.t.Errorf("%s client got a %s relay, expected %s", client, answer.RelayClass, class)
				}
				time.Sleep(2 * membership.HeartbeatInterval)
			}
			c.newClient(client, anyNode).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		})
	}
}

// fillRelay takes the relay's only slot, and returns the function that frees it.
func (c *testCluster) fillRelay(relay *testRelay) (release func()) {
	match := c.newClient(nat.Open, anyNode).requireMatch(signaling.KindNew).Match
	relay.connect(match)
	time.Sleep(2 * membership.HeartbeatInterval)
	return func() {
		relay.release(match)
		time.Sleep(2 * membership.HeartbeatInterval)
	}
}

func TestOpenSlotIsKeptForWaitingSymmetricClient(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		release := c.fillRelay(c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: anyNode}))
		symmetric := c.newClient(nat.Symmetric, anyNode)
		symmetric.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		release()
		c.newClient(nat.PortRestricted, anyNode).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		symmetric.requireMatch(signaling.KindNew)
	})
}

func TestFreedSlotIsKeptForResumingSession(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		release := c.fillRelay(c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: anyNode}))
		resuming := c.newClient(nat.PortRestricted, anyNode)
		resuming.issueTickets(1)
		for range 20 { // Each refusal renews the one ticket.
			time.Sleep(resuming.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay).RetryAfter)
		}
		resuming.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
		release()
		withoutTicket := c.newClient(nat.PortRestricted, anyNode)
		withoutTicket.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
		resuming.requireMatch(signaling.KindResume)
	})
}

func TestTicketIsGoodForOneOffer(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		client := c.newClient(nat.Open, 0)
		tickets := client.issueTickets(1)
		for range 3 {
			client.SetTickets(tickets)
			client.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
		}
		if resumeCount, newCount := c.readMetric(0, "offers_total", "resume"), c.readMetric(0, "offers_total", "new"); resumeCount != 1 || newCount != 2 {
			c.t.Errorf("three uses of a ticket counted as %v resumes and %v new sessions, expected 1 and 2", resumeCount, newCount)
		}
	})
}

func TestSpareIsInAnotherFailureDomain(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		options := relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode, site: "first.example", address: c.newAddress()}
		c.startRelays(3, options)
		client := c.newClient(nat.PortRestricted, anyNode)
		first := client.requireMatch(signaling.KindNew)
		client.requireRefusal(signaling.KindSpare, signaling.ReasonNoSurplus, first.Domain)

		options.address = netip.Addr{}
		c.startRelays(10, options)
		if spare := client.requireMatch(signaling.KindSpare, first.Domain); spare.Domain.Prefix == first.Domain.Prefix {
			c.t.Error("in a pool of one site, the spare is in the first relay's prefix")
		}
		options.site = "second.example"
		other := c.startRelay(options)
		avoided := []signaling.FailureDomain{first.Domain}
		for range 4 {
			spare := client.requireMatch(signaling.KindSpare, avoided...)
			// From now on the client also lists a lost relay of the second site.
			avoided = append(avoided[:1], signaling.FailureDomain{Site: spare.Domain.Site, Prefix: 1})
			if getAnswerAddress(spare) != other.address {
				c.t.Error("spare is on the first relay's site although another exists")
			}
		}
		client.requireRefusal(signaling.KindSpare, signaling.ReasonNoSurplus, first.Domain)
	})
}

func TestLoopbackRelaysAreSeparateDomains(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3, editConfig: func(c *Config) { c.AllowPrivateCandidates = true }}, func(c *testCluster) {
		loopback := netip.MustParseAddr("127.0.0.1")
		c.startRelays(8, relayOptions{capacity: 4, node: anyNode, address: loopback})
		client := c.newClient(nat.Unknown, anyNode)
		client.transport.address = loopback
		domains := []signaling.FailureDomain{client.requireMatch(signaling.KindNew).Domain}
		for range 7 {
			domains = append(domains, client.requireMatch(signaling.KindSpare, domains...).Domain)
		}
		client.requireRefusal(signaling.KindSpare, signaling.ReasonNoSurplus, domains...)
	})
}

func TestOnlyDistinctClientsLowerRelayClass(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 4, node: anyNode})
		reportFailure := func(client *testClient) {
			answer := client.requireMatch(signaling.KindNew)
			relay.release(answer.Match)
			if answer.RelayClass != nat.Open {
				c.t.Fatalf("relay has class %s after the failures of one client", answer.RelayClass)
			}
			client.ReportOutcome(answer, signaling.ResultNoConnection)
			client.sendReports()
		}
		single := c.newClient(nat.Symmetric, anyNode)
		for range 3 {
			reportFailure(single)
		}
		reportFailure(c.newClient(nat.Symmetric, anyNode))
		time.Sleep(2 * membership.HeartbeatInterval)
		if answer := c.newClient(nat.PortRestricted, anyNode).requireMatch(signaling.KindNew); answer.RelayClass != nat.Unknown {
			c.t.Errorf("relay has class %s after failing two symmetric clients", answer.RelayClass)
		}
	})
}

func TestClientWithoutCandidatesGetsOpenRelayAndItsAddress(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1})
		open, client := c.startRelay(relayOptions{class: nat.Open, capacity: 1}), c.newClient(nat.PortRestricted, 0)
		offer := client.makeOffer(signaling.KindNew)
		offer.Descriptor.Candidates[0].Address = netip.MustParseAddrPort("10.0.0.1:22")
		if answer, err := client.SendOffer(c.ctx, offer); err != nil || !open.connect(answer.Match) {
			c.t.Fatalf("SendOffer returned %v, expected the open relay", err)
		}
		if candidates := open.listOffers()[0].Descriptor.Candidates; len(candidates) != 1 || candidates[0].Address.Addr() != client.transport.address {
			c.t.Errorf("relay got candidates %v, expected only the client's public address", candidates)
		}
	})
}

func TestSymmetricClientWithIPv6GetsRelayWithIPv6(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.startRelays(10, relayOptions{class: nat.Symmetric, capacity: 4, node: anyNode})
		relay := c.newRelay(relayOptions{class: nat.Symmetric, capacity: 4, node: anyNode, address: netip.MustParseAddr("2001:db8:1::1")})
		relay.ObserveDescriptor(carriertest.NewDescriptor(netip.AddrPortFrom(relay.address, 5000)))
		relay.start()
		time.Sleep(time.Second)
		client := c.newClient(nat.Symmetric, anyNode)
		client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		client.transport.address = netip.MustParseAddr("2001:db8:2::1")
		if !relay.connect(client.requireMatch(signaling.KindNew).Match) {
			c.t.Error("client got a relay without IPv6")
		}
	})
}
