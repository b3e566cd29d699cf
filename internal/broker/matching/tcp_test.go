package matching

import (
	"maps"
	"reflect"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

var tcpIPv4Group = signaling.GetProfileGroup(nat.Profile{Class: nat.Open, Families: nat.IPv4, UsesTCP: true})

// getTCPFieldsSize returns the size of the optional fields for TCP groups at the end of message.
func getTCPFieldsSize(message Message) int {
	switch message.(type) {
	case *heartbeatMessage:
		return (signaling.RelayGroupCount - signaling.FirstTCPGroup) * 4 * len(new(groupSupply).listFields())
	case waiterMessage:
		return 4
	}
	return 0
}

func TestMessagesCarryTCPGroups(t *testing.T) {
	heartbeat := &heartbeatMessage{}
	heartbeat.status.supply[signaling.RelayGroupCount-1] = groupSupply{[pool.GradeCount]int32{1, 2, 3}, 4, 5, 6}
	for _, expected := range []Message{heartbeat, waiterMessage{1, 2, signaling.RankNew, demand{1 | 1<<tcpIPv4Group, 2 | 2<<tcpIPv4Group}, time.Second}} {
		if actual, err := ParseMessage(expected.AppendTo(nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%+v became %+v with error %v", expected, actual, err)
		}
	}
}

func newRequest(kind signaling.Kind, class nat.Class, tcpPort uint16) signaling.OfferRequest {
	return signaling.OfferRequest{Offer: signaling.Offer{ID: signaling.NewOfferID(), Kind: kind, Class: class, Descriptor: nat.Descriptor{TCPPort: tcpPort}}}
}

func TestSlotsWithTCPAreKeptForClientsWithoutUDP(t *testing.T) {
	const udp, tcp = 0, nat.ActiveTCPPort
	spareWithoutSTUN := newRequest(signaling.KindSpare, nat.Symmetric, udp)
	spareWithoutSTUN.Descriptor.LocalPorts = []nat.LocalPort{{Port: 5000}}
	avoidingOffer := newRequest(signaling.KindNew, nat.Symmetric, udp)
	avoidingOffer.AvoidsTCPRelay = true
	for name, test := range map[string]struct {
		request             signaling.OfferRequest
		freeSlots, expected countsByGroup
	}{
		"TCP offer":                  {newRequest(signaling.KindNew, nat.Open, tcp), countsByGroup{restrictedIPv4Group: 4, openIPv4Group: 4, tcpIPv4Group: 1}, countsByGroup{tcpIPv4Group: 6}},
		"TCP offer, no such relay":   {newRequest(signaling.KindResume, nat.Open, tcp), countsByGroup{restrictedIPv4Group: 4, openIPv4Group: 4}, countsByGroup{}},
		"TCP spare":                  {newRequest(signaling.KindSpare, nat.Unknown, tcp), countsByGroup{restrictedIPv4Group: 4, tcpIPv4Group: 2}, countsByGroup{tcpIPv4Group: 6}},
		"UDP offer":                  {newRequest(signaling.KindNew, nat.Symmetric, udp), countsByGroup{openDualStackGroup: 1, tcpIPv4Group: 4}, countsByGroup{openDualStackGroup: 6}},
		"UDP offer, no other slot":   {newRequest(signaling.KindNew, nat.Symmetric, udp), countsByGroup{openIPv4Group: 0, tcpIPv4Group: 1}, countsByGroup{tcpIPv4Group: 6}},
		"UDP spare above a reserve":  {newRequest(signaling.KindSpare, nat.Symmetric, udp), countsByGroup{openIPv4Group: 0, tcpIPv4Group: 3}, countsByGroup{tcpIPv4Group: 6}},
		"UDP spare within a reserve": {newRequest(signaling.KindSpare, nat.Symmetric, udp), countsByGroup{openIPv4Group: 0, tcpIPv4Group: 2}, countsByGroup{}},
		"UDP offer that avoids TCP":  {avoidingOffer, countsByGroup{tcpIPv4Group: 4}, countsByGroup{}},
		"UDP spare without STUN":     {spareWithoutSTUN, countsByGroup{tcpIPv4Group: 2}, countsByGroup{}},
		"UDP spare, no other relay":  {newRequest(signaling.KindSpare, nat.Symmetric, udp), countsByGroup{tcpIPv4Group: 1}, countsByGroup{tcpIPv4Group: 6}},
	} {
		if actual := countAssignments(test.request, test.freeSlots, 6); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: the assignments by group are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestLaterClientWithoutUDPGetsAFreedTCPSlotFirst(t *testing.T) {
	t.Run("other open relays", func(t *testing.T) { checkTCPOfferGoesFirst(t, nil, openIPv4Group, tcpIPv4Group) })
	t.Run("UDP offer without STUN", func(t *testing.T) { checkTCPOfferGoesFirst(t, []nat.LocalPort{{Port: 5000}}, tcpIPv4Group) })
}

// checkTCPOfferGoesFirst has a full relay in each of groups, and a waiting UDP offer with localPorts.
func checkTCPOfferGoesFirst(t *testing.T, localPorts []nat.LocalPort, groups ...signaling.RelayGroup) {
	engine := newTestEngine("broker-1", 1, "broker-1")
	submitPoll := func(group signaling.RelayGroup, sequence uint32, freeSlots int) *Poll {
		poll := &Poll{Poll: pool.Poll{Relay: pool.RelayID(group), Domain: signaling.FailureDomain{Prefix: uint32(group)}, Measured: group.GetProfile(), FreeSlots: freeSlots, Capacity: 4}}
		engine.SubmitPoll(poll, &PollRequest{Sequence: sequence, Timestamps: []membership.Timestamp{engine.members.GetTimestamp(0)}})
		return poll
	}
	for _, group := range groups {
		submitPoll(group, 1, 0)
	}
	var offers []*Offer
	for index, descriptor := range []nat.Descriptor{{LocalPorts: localPorts}, {TCPPort: nat.ActiveTCPPort}} {
		first, second, output := newRequest(signaling.KindNew, nat.Symmetric, 0), newRequest(signaling.KindNew, nat.Symmetric, 0), Output{}
		first.Descriptor, second.Descriptor = descriptor, descriptor
		engine.SubmitOffer(&Offer{Request: &first, ReceivedTime: int64(index+1) * 1000})
		engine.Flush(&output)
		offers = append(offers, &Offer{Request: &second, Ticket: output.Results[0].Ticket})
	}
	if stats, expected := engine.GetStats().TCP, (TCPStats{RelayCount: 1, Capacity: 4, WaiterCount: 1}); stats != expected {
		t.Errorf("the statistics are %+v, expected %+v", stats, expected)
	}
	poll := submitPoll(tcpIPv4Group, 2, 1)
	for _, offer := range offers {
		engine.SubmitOffer(offer)
	}
	if len(poll.Assignments) != 1 || poll.Assignments[0].Method != nat.MethodTCP {
		t.Fatalf("the assignments are %+v, expected one over TCP", poll.Assignments)
	}
	if match := poll.Assignments[0].Token; !match.IsTCP || !match.RelayAcceptsTCP || match.IsMovable {
		t.Errorf("the token is %+v, expected IsTCP and RelayAcceptsTCP without IsMovable", match)
	}
}

func TestFailuresOverUDPLeaveATCPRelayToOffersForTCP(t *testing.T) {
	for _, kind := range []signaling.Kind{signaling.KindNew, signaling.KindSpare} {
		engine := newTestEngine("broker-1", 1, "broker-1")
		poll := &Poll{Poll: pool.Poll{Relay: 1, Measured: tcpIPv4Group.GetProfile(), FreeSlots: 4, Capacity: 4}}
		engine.SubmitPoll(poll, &PollRequest{Sequence: 1, Timestamps: []membership.Timestamp{engine.members.GetTimestamp(0)}})
		for clientTag := range uint16(3) {
			engine.applyOutcome(MatchRecord{Relay: 1, ClientTag: clientTag, ClientClass: nat.Symmetric, RelayClass: nat.Open}, signaling.ResultNoConnection, ReporterClient)
		}
		relayCount := engine.GetStats().TCP.RelayCount
		for _, tcpPort := range []uint16{0, nat.ActiveTCPPort} {
			request := newRequest(kind, nat.Symmetric, tcpPort)
			engine.SubmitOffer(&Offer{Request: &request})
		}
		if relayCount != 1 || len(poll.Assignments) != 1 || poll.Assignments[0].Method != nat.MethodTCP {
			t.Errorf("%s: %d relays count for TCP and the assignments are %+v, expected 1 and one over TCP", kind, relayCount, poll.Assignments)
		}
	}
}
