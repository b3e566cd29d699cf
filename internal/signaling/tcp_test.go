package signaling

import (
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestOfferWithoutSTUNAvoidsTCPRelaysUntilTCPFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, udpOffer, tcpOffer := new(Client), Offer{Descriptor: newTestDescriptor()}, Offer{Descriptor: newTestDescriptor()}
		udpOffer.Descriptor.LocalPorts, tcpOffer.Descriptor.TCPPort = []nat.LocalPort{{Port: 5000}}, nat.ActiveTCPPort
		expectAvoidance := func(step string, offer Offer, expected bool) {
			t.Helper()
			request, err := ParseOfferRequest(client.makeRequest(offer).AppendTo(nil))
			require.NoError(t, err)
			if request.AvoidsTCPRelay != expected || request.History != [nat.ClassCount]ClassHistory{} || len(request.WaitTicket) > 0 {
				t.Errorf("%s: the request is %+v, expected AvoidsTCPRelay %t without a history or wait ticket", step, request, expected)
			}
		}
		expectAvoidance("first offer", udpOffer, true)
		expectAvoidance("spare", Offer{Kind: KindSpare, Descriptor: udpOffer.Descriptor}, false)
		expectAvoidance("offer with STUN", Offer{Descriptor: newTestDescriptor()}, false)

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
