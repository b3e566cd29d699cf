package broker

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func replaceCandidates(descriptor nat.Descriptor, port uint16) nat.Descriptor {
	descriptor.Candidates, descriptor.LocalPorts = nil, []nat.LocalPort{{Type: nat.CandidateServerReflexive, Port: port}}
	return descriptor
}

// startRelayWithoutSTUN returns a port-restricted relay that answers every offer with the local port 5000.
func (c *testCluster) startRelayWithoutSTUN(checkOffer func(nat.Descriptor)) *testRelay {
	relay := c.newRelay(relayOptions{class: nat.PortRestricted})
	c.workers.Go(func() {
		for answers := []signaling.RelayAnswer(nil); c.ctx.Err() == nil; {
			result, _ := relay.Poll(c.ctx, signaling.Poll{FreeSlots: 1, Capacity: 1, Answers: answers})
			answers = nil
			for _, offer := range result.Offers {
				checkOffer(offer.Descriptor)
				answers = append(answers, signaling.RelayAnswer{Offer: offer.Offer, Match: offer.Match, Descriptor: replaceCandidates(offer.Descriptor, 5000)})
			}
		}
	})
	time.Sleep(settleDuration)
	return relay
}

// sendWithoutSTUN offers the local port 4000.
func (c *testClient) sendWithoutSTUN() (signaling.Answer, error) {
	offer := c.makeOffer(signaling.KindNew)
	offer.Descriptor = replaceCandidates(offer.Descriptor, 4000)
	return c.SendOffer(c.transport.cluster.ctx, offer)
}

func TestPeersWithoutSTUNGetEachOthersAddressAsTheFrontSawIt(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		expectCandidate := func(descriptor nat.Descriptor, address netip.Addr, port uint16) {
			if expected := []nat.Candidate{{Type: nat.CandidateServerReflexive, Address: netip.AddrPortFrom(address, port)}}; !slices.Equal(descriptor.Candidates, expected) {
				c.t.Errorf("the candidates are %v, expected %v", descriptor.Candidates, expected)
			}
		}
		client := c.newClient(nat.PortRestricted, 0)
		relay := c.startRelayWithoutSTUN(func(offer nat.Descriptor) { expectCandidate(offer, client.transport.address, 4000) })
		answer, err := client.sendWithoutSTUN()
		require.NoError(c.t, err)
		expectCandidate(answer.Descriptor, relay.address, 5000)
	})
}

func TestClientWithoutAnyUDPReplyGetsAnOrdinaryRelayOnlyInASTUNOutage(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.startRelayWithoutSTUN(func(nat.Descriptor) {})
		for range minOutageAnswerCount {
			_, err := c.newClient(nat.Unknown, 0).sendWithoutSTUN()
			requireRefusal(c.t, err, signaling.ReasonNoRelay)
			c.newClient(nat.PortRestricted, 0).requireMatch(signaling.KindNew)
		}
		_, err := c.newClient(nat.Unknown, 0).sendWithoutSTUN()
		require.NoError(c.t, err)

		withSTUN := c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		c.newClient(nat.Symmetric, 0).requireMatch(signaling.KindNew)
		withSTUN.stop()
		time.Sleep(settleDuration)
		_, err = c.newClient(nat.Unknown, 0).sendWithoutSTUN()
		requireRefusal(c.t, err, signaling.ReasonNoRelay)
	})
}
