package matching

import (
	"crypto/aes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

func newTestEngine(name string, seed uint64, brokers ...string) *Engine {
	block, _ := aes.NewCipher(make([]byte, 16)) // The key has a valid size.
	return New(Config{Name: name, Boot: membership.BootID(seed) | 1, Seed: seed}, Cluster{Brokers: brokers, Bridges: []string{"bridge-1"}, Matches: MatchCodec{block}})
}

func TestMatchIDRoundTrip(t *testing.T) {
	codec := newTestEngine("broker-1", 1).cluster.Matches
	for method := range nat.Method(nat.MethodCount) {
		expected := MatchRecord{1 << 63, 2, 3, nat.Symmetric, nat.PortRestricted, method, method%2 == 0}
		id := codec.EncodeMatchID(expected, timing.Instant(time.Hour))
		if actual, isValid := codec.DecodeMatchID(id); !isValid || actual != expected || id == codec.EncodeMatchID(expected, timing.Instant(time.Hour+time.Millisecond)) {
			t.Errorf("%+v became %+v (valid: %t), or its ID does not depend on the time", expected, actual, isValid)
		}
	}
}

func TestUncertainClientGetsRelayMostLikelyToWork(t *testing.T) {
	var total supply
	for class := range nat.Class(nat.ClassCount) {
		total[signaling.GetRelayGroup(class, nat.IPv4)] = groupSupply{capacity: 40, freeSlots: [pool.GradeCount]int32{20}}
	}
	listClasses := func(request signaling.OfferRequest, isOpenNeeded bool) (classes []nat.Class) {
		current := situation{total.sumClass(nat.Open), total.sumClass(nat.PortRestricted), isOpenNeeded}
		for _, c := range current.appendChoices(nil, &request, nat.Profile{Class: request.Class, Families: nat.IPv4}, &total, 0) {
			classes = append(classes, c.class)
		}
		return slices.Compact(classes)
	}
	failed := signaling.OfferRequest{Offer: signaling.Offer{Class: nat.Open}}
	failed.History[nat.Symmetric].FailureCount = 1
	if actual, expected := listClasses(failed, false), []nat.Class{nat.Open, nat.PortRestricted, nat.Unknown, nat.Symmetric}; !slices.Equal(actual, expected) {
		t.Errorf("after a failure with a symmetric relay the order is %v, expected %v", actual, expected)
	}
	for isOpenNeeded, expected := range map[bool]nat.Class{false: nat.Open, true: nat.PortRestricted} {
		if actual := listClasses(signaling.OfferRequest{}, isOpenNeeded)[0]; actual != expected {
			t.Errorf("symmetric clients waiting: %t; an unknown client tries %s first, expected %s", isOpenNeeded, actual, expected)
		}
	}
}

func TestReserveGrowsAsSparesRunOut(t *testing.T) {
	for _, test := range []struct{ capacity, largestSiteSlots, spareCount, expected int }{
		{32, 32, 0, 0}, {1024, 1024, 0, 0}, {240_000, 0, 0, 7372}, {240_000, 80_000, 0, 29_872},
		{240_000, 20_000, 0, 19_872}, {240_000, 20_000, 10_000, 9872}, {240_000, 20_000, 80_000, 0},
	} {
		s := groupSupply{capacity: int32(test.capacity), largestSiteSlots: int32(test.largestSiteSlots)}
		if reserve := s.countReservedSlots(signaling.RankNew, test.spareCount); reserve != test.expected || s.countReservedSlots(signaling.RankResume, 0) != 0 {
			t.Errorf("%+v: reserve is %d", test, reserve)
		}
	}
}

func TestWaitlistCountsAgreeWithAScan(t *testing.T) {
	random, list, expected := rand.New(rand.NewPCG(1, 1)), newWaitlist(), map[uint64]waiter{}
	drawArrivalTime := func() int64 { return 1_700_000_000_000 + random.Int64N(1<<(5+random.IntN(20))) }
	for step := range 5000 {
		now, id := timing.Instant(step)*timing.Instant(expiryResolution)/16, 1+random.Uint64N(500)
		groups := signaling.GroupSet(1 + random.IntN(1<<6-1))
		w := waiter{drawArrivalTime(), now.Add(time.Duration(random.IntN(20)) * time.Second), demand{groups, ^groups & 0b111 << 6}, signaling.Rank(random.IntN(signaling.RankCount))}
		list.putWaiter(id, w, now)
		if expected[id] = w; step%16 != 0 {
			continue
		}
		list.expireWaiters(now)
		rank, ticket, group := signaling.Rank(random.IntN(signaling.RankCount)), WaitTicket{ID: 1000, ArrivalTime: drawArrivalTime()}, signaling.RelayGroup(random.IntN(6))
		aheadCount := 0
		for _, other := range expected {
			isEarlier := other.rank < rank || (other.rank == rank && other.arrivalTime>>leafShift < ticket.ArrivalTime>>leafShift)
			if other.expiresAt >= now && other.demand.groups.Contains(group) && isEarlier {
				aheadCount++
			}
		}
		if ahead := list.countAhead(rank, ticket); ahead.getCount(group, false) != aheadCount {
			t.Fatalf("step %d: %d clients are ahead, expected %d", step, ahead.getCount(group, false), aheadCount)
		}
	}
	if list.expireWaiters(timing.Instant(time.Hour)); len(list.waiters)+len(list.expiries)+len(list.trees[signaling.RankNew].children) != 0 {
		t.Errorf("%d waiters and %d expiry slots remain", len(list.waiters), len(list.expiries))
	}
}

func TestOneBridgeCannotFillTheReputationTable(t *testing.T) {
	engine := newTestEngine("broker-1", 1)
	countConfirmations := func(bridge string) int {
		var report feedback.Report
		for index := range 2000 {
			report.ConfirmedMatches = append(report.ConfirmedMatches, engine.cluster.Matches.EncodeMatchID(MatchRecord{Relay: pool.RelayID(index)}, 0))
		}
		var output Output
		engine.HandleBridgeReport(bridge, &report)
		engine.Flush(&output)
		return len(output.Outcomes)
	}
	count := 0
	for range 20 {
		count += countConfirmations("bridge-1")
	}
	if otherCount := countConfirmations("bridge-2"); count > 5000 || otherCount != 2000 {
		t.Errorf("%d confirmations of one bridge and %d of another were taken, expected at most 5,000 and 2,000", count, otherCount)
	}
}
