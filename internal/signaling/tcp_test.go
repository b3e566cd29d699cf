package signaling

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestOfferWithoutSTUNAvoidsTCPRelaysUntilTCPFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, udpOffer, tcpOffer := new(Client), Offer{Descriptor: newTestDescriptor()}, Offer{Descriptor: newTestDescriptor()}
		udpOffer.IsUDPSuspect, tcpOffer.Descriptor.TCPPort = true, nat.ActiveTCPPort
		expectAvoidance := func(step string, offer Offer, expected bool) {
			t.Helper()
			request, err := ParseOfferRequest(client.makeRequest(offer).AppendTo(nil))
			require.NoError(t, err)
			if request.AvoidsTCPRelay != expected || request.History != [nat.ClassCount]ClassHistory{} || len(request.WaitTicket) > 0 {
				t.Errorf("%s: the request is %+v, expected AvoidsTCPRelay %t without a history or wait ticket", step, request, expected)
			}
		}
		expectAvoidance("first offer", udpOffer, true)
		expectAvoidance("spare", Offer{Kind: KindSpare, Descriptor: udpOffer.Descriptor, IsUDPSuspect: true}, false)
		expectAvoidance("offer with STUN", Offer{Descriptor: newTestDescriptor()}, false)
		descriptor := newTestDescriptor()
		descriptor.LocalPorts = []nat.LocalPort{{Port: 5000}}
		expectAvoidance("UDP that works without STUN", Offer{Descriptor: descriptor}, false)

		reply := &OfferReply{Answer: Answer{RelayClass: nat.Open, Method: nat.MethodTCP}, WaitTicket: []byte("ticket")}
		client.applyOfferReply(client.makeRequest(tcpOffer), reply, false)
		time.Sleep(OverdueAge)
		expectAvoidance("overdue match", udpOffer, false)
		client.ReportOutcome(reply.Answer, ResultNoConnection)
		expectAvoidance("failed match", udpOffer, false)
		client.ReportOutcome(reply.Answer, ResultCarriedData)
		expectAvoidance("working match", udpOffer, true)
	})
}

func TestSpareOverTCPAvoidsOnlyTheRelaysThatFailedOverTCP(t *testing.T) {
	client, offer := new(Client), Offer{Kind: KindSpare, Descriptor: newTestDescriptor()}
	client.ReportOutcome(Answer{Method: nat.MethodDirect, Domain: FailureDomain{Prefix: 1}}, ResultNoConnection)
	client.ReportOutcome(Answer{Method: nat.MethodTCP, Domain: FailureDomain{Prefix: 2}}, ResultNoConnection)
	for tcpPort, expected := range map[uint16][]uint32{0: {1, 2}, nat.ActiveTCPPort: {2}} {
		offer.Descriptor.TCPPort = tcpPort
		if actual := client.makeRequest(offer).FailedPrefixes; !slices.Equal(actual, expected) {
			t.Errorf("TCPPort %d: FailedPrefixes is %v, expected %v", tcpPort, actual, expected)
		}
	}
}
