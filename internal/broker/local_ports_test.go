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

func TestPeersWithoutSTUNGetEachOthersAddressAsTheFrontSawIt(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		replaceCandidates := func(descriptor nat.Descriptor, port uint16) nat.Descriptor {
			descriptor.Candidates, descriptor.LocalPorts = nil, []nat.LocalPort{{Type: nat.CandidateServerReflexive, Port: port}}
			return descriptor
		}
		expectCandidate := func(descriptor nat.Descriptor, address netip.Addr, port uint16) {
			if expected := []nat.Candidate{{Type: nat.CandidateServerReflexive, Address: netip.AddrPortFrom(address, port)}}; !slices.Equal(descriptor.Candidates, expected) {
				c.t.Errorf("the candidates are %v, expected %v", descriptor.Candidates, expected)
			}
		}
		relay, client := c.newRelay(relayOptions{class: nat.PortRestricted}), c.newClient(nat.PortRestricted, 0)
		c.workers.Go(func() {
			for c.ctx.Err() == nil {
				result, _ := relay.Poll(c.ctx, signaling.Poll{FreeSlots: 1, Capacity: 1})
				for _, offer := range result.Offers {
					expectCandidate(offer.Descriptor, client.transport.address, 4000)
					answer := signaling.RelayAnswer{Offer: offer.Offer, Match: offer.Match, Descriptor: replaceCandidates(offer.Descriptor, 5000)}
					_, _ = relay.PostAnswers(c.ctx, []signaling.RelayAnswer{answer}, nil)
				}
			}
		})
		time.Sleep(settleDuration)
		offer := client.makeOffer(signaling.KindNew)
		offer.Descriptor = replaceCandidates(offer.Descriptor, 4000)
		answer, err := client.SendOffer(c.ctx, offer)
		require.NoError(c.t, err)
		expectCandidate(answer.Descriptor, relay.address, 5000)
	})
}
