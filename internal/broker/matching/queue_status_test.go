package matching

import (
	"testing"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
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
