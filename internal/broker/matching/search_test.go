package matching

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"testing"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

var (
	openIPv4Group            = signaling.GetRelayGroup(nat.Open, nat.IPv4)
	openDualStackGroup       = signaling.GetRelayGroup(nat.Open, nat.IPv4|nat.IPv6)
	restrictedIPv4Group      = signaling.GetRelayGroup(nat.PortRestricted, nat.IPv4)
	restrictedDualStackGroup = signaling.GetRelayGroup(nat.PortRestricted, nat.IPv4|nat.IPv6)
)

type countsByGroup map[signaling.RelayGroup]int

// countAssignments submits request with offerCount IDs whose draws are evenly spread, each to a new pool
// in which every group of freeSlots has one relay with a capacity of 4.
func countAssignments(request signaling.OfferRequest, freeSlots countsByGroup, offerCount int) countsByGroup {
	counts := countsByGroup{}
	for index := range offerCount {
		engine, polls := newTestEngine("broker-1", 1, "broker-1"), map[signaling.RelayGroup]*Poll{}
		for group, slotCount := range freeSlots {
			polls[group] = &Poll{Poll: pool.Poll{Relay: pool.RelayID(group) + 1, Domain: signaling.FailureDomain{Prefix: uint32(group) + 1}, Measured: group.GetProfile(), FreeSlots: slotCount, Capacity: 4}}
			engine.SubmitPoll(polls[group], &PollRequest{Sequence: 1, Timestamps: []membership.Timestamp{engine.members.GetTimestamp(0)}})
		}
		binary.BigEndian.PutUint16(request.ID[len(request.ID)-2:], uint16((2*index+1)<<15/offerCount))
		engine.SubmitOffer(&Offer{Request: &request})
		for group, poll := range polls {
			if len(poll.Assignments) > 0 {
				counts[group]++
			}
		}
	}
	return counts
}

func TestRepeatedFailuresSpreadOffersOverGroupsAboveTheirReserve(t *testing.T) {
	const offerCount = 330
	for _, test := range []struct {
		kind                         signaling.Kind
		failureCount, otherFreeSlots int
		// otherCount offers go to each of the two other groups.
		otherCount int
	}{
		{signaling.KindResume, 2, 4, 0}, {signaling.KindResume, 3, 2, 110}, {signaling.KindResume, 3, 1, 5}, {signaling.KindResume, 255, 1, 33},
		{signaling.KindNew, 3, 3, 110}, {signaling.KindNew, 3, 2, 5}, {signaling.KindNew, 255, 2, 33}, {signaling.KindSpare, 255, 4, 0},
	} {
		request := signaling.OfferRequest{Offer: signaling.Offer{Kind: test.kind, Class: nat.PortRestricted}, ConsecutiveFailureCount: uint8(test.failureCount)}
		expected := countsByGroup{restrictedIPv4Group: offerCount - 2*test.otherCount}
		if test.otherCount > 0 {
			expected[restrictedDualStackGroup], expected[openIPv4Group] = test.otherCount, test.otherCount
		}
		if actual := countAssignments(request, countsByGroup{restrictedIPv4Group: 1, restrictedDualStackGroup: test.otherFreeSlots, openIPv4Group: test.otherFreeSlots}, offerCount); !maps.Equal(actual, expected) {
			t.Errorf("%+v: the assignments by group are %v, expected %v", test, actual, expected)
		}
	}
}

func TestEachFailureWithAClassHalvesItsWeight(t *testing.T) {
	const offerCount = 765
	for _, test := range []struct {
		// consecutiveCount is that of the request, and failureCount that of its history with port-restricted relays.
		consecutiveCount, failureCount uint8
		openSlots, expected            int
	}{
		{2, 1, 4, 0}, {2, 200, 4, 0}, {3, 1, 4, 255}, {3, 2, 4, 153}, {4, 4, 4, 45},
		// While the open relay is full, the client waits for it unless the failing class is drawn.
		{3, 3, 0, offerCount}, {0, 4, 0, 383}, {5, 5, 0, 255}, {7, 7, 0, 85}, {255, 255, 0, 85},
	} {
		request := signaling.OfferRequest{Offer: signaling.Offer{Class: nat.PortRestricted}, ConsecutiveFailureCount: test.consecutiveCount}
		request.History[nat.PortRestricted].FailureCount = test.failureCount
		if actual := countAssignments(request, countsByGroup{restrictedIPv4Group: 4, openIPv4Group: test.openSlots}, offerCount)[restrictedIPv4Group]; actual != test.expected {
			t.Errorf("%+v: %d of %d offers got the failing class", test, actual, offerCount)
		}
	}
}

func TestRepeatedFailuresReachAGroupAtItsReserve(t *testing.T) {
	request := signaling.OfferRequest{Offer: signaling.Offer{Kind: signaling.KindResume, Class: nat.PortRestricted}, ConsecutiveFailureCount: 255}
	if counts := countAssignments(request, countsByGroup{restrictedIPv4Group: 4, openIPv4Group: 1}, 6); counts[openIPv4Group] == 0 {
		t.Errorf("the assignments by group are %v, expected one in group %d", counts, openIPv4Group)
	}
}

func TestOfferWithoutAnIPv4MappingGetsARelayWithIPv6(t *testing.T) {
	ipv6 := nat.Candidate{Type: nat.CandidateHost, Address: netip.MustParseAddrPort("[2001:2::1]:4000")}
	ipv4 := nat.Candidate{Type: nat.CandidateHost, Address: netip.MustParseAddrPort("198.19.0.1:4000")}
	mapped := nat.Candidate{Type: nat.CandidateServerReflexive, Address: ipv4.Address}
	for name, test := range map[string]struct {
		candidates          []nat.Candidate
		freeSlots, expected countsByGroup
	}{
		"mapping":             {[]nat.Candidate{mapped, ipv6}, countsByGroup{restrictedIPv4Group: 4, restrictedDualStackGroup: 4}, countsByGroup{restrictedIPv4Group: 6}},
		"public IPv4 address": {[]nat.Candidate{ipv4, ipv6}, countsByGroup{restrictedIPv4Group: 4, restrictedDualStackGroup: 4}, countsByGroup{restrictedDualStackGroup: 6}},
		"open relays":         {[]nat.Candidate{ipv6}, countsByGroup{openIPv4Group: 4, openDualStackGroup: 4}, countsByGroup{openDualStackGroup: 6}},
		"no relay with IPv6":  {[]nat.Candidate{ipv6}, countsByGroup{restrictedIPv4Group: 4, openIPv4Group: 4}, countsByGroup{openIPv4Group: 6}},
		"no reachable relay":  {[]nat.Candidate{ipv6}, countsByGroup{restrictedIPv4Group: 4}, countsByGroup{}},
	} {
		request := signaling.OfferRequest{Offer: signaling.Offer{Class: nat.PortRestricted, Descriptor: nat.Descriptor{Candidates: test.candidates}}}
		if actual := countAssignments(request, test.freeSlots, 6); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: the assignments by group are %v, expected %v", name, actual, test.expected)
		}
	}
}
