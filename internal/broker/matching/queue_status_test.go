package matching

import (
	"testing"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/queuestatus"
)

func TestWaitersBehindTheReserveForResumesCountAtTheFronts(t *testing.T) {
	const relayCount, freeSlotCount, waiterCount = 4096, 300, 200 // The reserve is 384 slots.
	engine := newTestEngine("broker-1", 1, "broker-1")
	for index := range relayCount {
		poll := pool.Poll{Relay: pool.RelayID(index + 1), Domain: signaling.FailureDomain{Prefix: uint32(index + 1)}, Measured: restrictedIPv4Group.GetProfile(), Capacity: 4}
		if index < freeSlotCount {
			poll.FreeSlots = 1
		}
		engine.SubmitPoll(&Poll{Poll: poll}, &PollRequest{Sequence: 1, Timestamps: []membership.Timestamp{engine.members.GetTimestamp(0)}})
	}
	for range waiterCount {
		engine.SubmitOffer(&Offer{Request: &signaling.OfferRequest{Offer: signaling.Offer{ID: signaling.NewOfferID(), Class: restrictedIPv4Group.GetProfile().Class}}})
	}
	if status := engine.GetQueueStatus(queuestatus.Report{}, 1000); status.WaiterCount != waiterCount {
		t.Errorf("the status has %d waiters, expected %d", status.WaiterCount, waiterCount)
	}
}

func TestOnlyAGroupWithMoreFreeSlotsThanWaitersIsIdle(t *testing.T) {
	engine, symmetricGroup := newTestEngine("broker-1", 1, "broker-1"), signaling.GetRelayGroup(nat.Symmetric, nat.IPv4)
	engine.waitlist.putWaiter(1, waiter{demand: demand{groups: 1 << restrictedIPv4Group, fallbackGroups: 1 << openIPv4Group}, rank: signaling.RankNew}, 0)
	for _, group := range []signaling.RelayGroup{restrictedIPv4Group, openIPv4Group, symmetricGroup} {
		poll := pool.Poll{Relay: pool.RelayID(group) + 1, Domain: signaling.FailureDomain{Prefix: uint32(group) + 1}, Measured: group.GetProfile(), FreeSlots: 1, Capacity: 4}
		engine.SubmitPoll(&Poll{Poll: poll}, &PollRequest{Sequence: 1, Timestamps: []membership.Timestamp{engine.members.GetTimestamp(0)}})
	}
	engine.SetTime(1)
	if status := engine.GetQueueStatus(queuestatus.Report{}, 1000); status.IdleGroups != 1<<symmetricGroup {
		t.Errorf("IdleGroups is %b, expected only group %d", status.IdleGroups, symmetricGroup)
	}
}

func TestStatusNamesTheCellsWithoutALiveNode(t *testing.T) {
	engine := newCellEngine(0, 3)
	engine.members.FindPeer("broker-5").IsLive = true
	if actual := engine.GetQueueStatus(queuestatus.Report{}, 1000).UnheardCells; actual != cell.NewSet(2) {
		t.Errorf("UnheardCells is %b, expected only cell 2", actual)
	}
}
