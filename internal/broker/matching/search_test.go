package matching

import (
	"fmt"
	"maps"
	"net/netip"
	"testing"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

var (
	openIPv4Group            = signaling.GetRelayGroup(nat.Open, nat.IPv4)
	openDualStackGroup       = signaling.GetRelayGroup(nat.Open, nat.IPv4|nat.IPv6)
	restrictedIPv4Group      = signaling.GetRelayGroup(nat.PortRestricted, nat.IPv4)
	restrictedDualStackGroup = signaling.GetRelayGroup(nat.PortRestricted, nat.IPv4|nat.IPv6)
)

type countsByGroup map[signaling.RelayGroup]int

// countAssignments submits request with six consecutive IDs, each to a new pool in which every
// group of freeSlots has one relay with a capacity of 4.
func countAssignments(request signaling.OfferRequest, freeSlots countsByGroup) countsByGroup {
	counts := countsByGroup{}
	for randomByte := range byte(6) {
		engine, polls := newTestEngine("broker-1", 1, "broker-1"), map[signaling.RelayGroup]*Poll{}
		for group, slotCount := range freeSlots {
			polls[group] = &Poll{Poll: pool.Poll{Relay: pool.RelayID(group) + 1, Domain: signaling.FailureDomain{Prefix: uint32(group) + 1}, Measured: group.GetProfile(), FreeSlots: slotCount, Capacity: 4}}
			engine.SubmitPoll(polls[group], &PollRequest{Sequence: 1, Timestamps: []membership.Timestamp{engine.members.GetTimestamp(0)}})
		}
		request.ID[len(request.ID)-2] = randomByte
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
	for _, test := range []struct {
		kind                         signaling.Kind
		failureCount, otherFreeSlots int
		isSpread                     bool
	}{
		{signaling.KindResume, 2, 4, false}, {signaling.KindResume, 3, 2, true}, {signaling.KindResume, 255, 1, false},
		{signaling.KindNew, 3, 3, true}, {signaling.KindNew, 255, 2, false}, {signaling.KindSpare, 255, 4, false},
	} {
		request := signaling.OfferRequest{Offer: signaling.Offer{Kind: test.kind, Class: nat.PortRestricted}, ConsecutiveFailureCount: uint8(test.failureCount)}
		expected := countsByGroup{restrictedIPv4Group: 6}
		if test.isSpread {
			expected = countsByGroup{restrictedIPv4Group: 2, restrictedDualStackGroup: 2, openIPv4Group: 2}
		}
		if actual := countAssignments(request, countsByGroup{restrictedIPv4Group: 1, restrictedDualStackGroup: test.otherFreeSlots, openIPv4Group: test.otherFreeSlots}); !maps.Equal(actual, expected) {
			t.Errorf("%+v: the assignments by group are %v, expected %v", test, actual, expected)
		}
	}
}

func TestClassWithFewOfTheRepeatedFailuresIsDrawn(t *testing.T) {
	for failureCount, expected := range map[uint8]int{3: 0, 4: 3} {
		request := signaling.OfferRequest{Offer: signaling.Offer{Class: nat.PortRestricted}, ConsecutiveFailureCount: failureCount}
		request.History[nat.Open].FailureCount = 2
		if actual := countAssignments(request, countsByGroup{restrictedIPv4Group: 4, openIPv4Group: 4})[openIPv4Group]; actual != expected {
			t.Errorf("after %d failures, %d offers got the open relay, expected %d", failureCount, actual, expected)
		}
	}
}

func TestRepeatedFailuresReachAGroupAtItsReserve(t *testing.T) {
	knownbug.ExpectFailure(t, "failing-group-never-left", func() error {
		request := signaling.OfferRequest{Offer: signaling.Offer{Kind: signaling.KindResume, Class: nat.PortRestricted}, ConsecutiveFailureCount: 255}
		if counts := countAssignments(request, countsByGroup{restrictedIPv4Group: 4, openIPv4Group: 1}); counts[openIPv4Group] == 0 {
			return fmt.Errorf("the assignments by group are %v, expected one in group %d", counts, openIPv4Group)
		}
		return nil
	})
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
		if actual := countAssignments(request, test.freeSlots); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: the assignments by group are %v, expected %v", name, actual, test.expected)
		}
	}
}
