package relay

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// startWithStalledCarriers returns a full relay whose carriers are all stalled.
func startWithStalledCarriers(t *testing.T, capacity int) *fixture {
	f := startFixture(t, Config{Limits: Limits{Capacity: capacity}})
	for range capacity {
		f.connectClient()
	}
	f.advanceTime(2 * stallCheckInterval)
	f.expectAdvertisedSlots(0)
	for _, answer := range f.answers {
		answer.isStalled.Store(true)
	}
	f.advanceTime(stallCheckInterval)
	f.expectAdvertisedSlots(1)
	return f
}

func (f *fixture) expectAdvertisedSlots(expectedCount int) {
	f.t.Helper()
	if count := f.getLastPoll().FreeSlots; count != expectedCount {
		f.t.Fatalf("the last poll has FreeSlots %d, expected %d", count, expectedCount)
	}
}

// sendDeclinedOffer also checks that the relay invites no second offer, whose decline could demote it.
func (f *fixture) sendDeclinedOffer() {
	f.t.Helper()
	f.sendOffers(newOffer())
	if answers := f.getLastPoll().Answers; len(answers) != 1 || !answers[0].IsDeclined {
		f.t.Fatalf("the last poll has the answers %+v, expected one decline", answers)
	}
	f.expectAdvertisedSlots(0)
}

func TestStalledCarrierStaysUntilAnOfferNeedsItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWithStalledCarriers(t, 3)
		f.answers[0].isStalled.Store(false)
		f.advanceTime(40 * time.Second)
		f.sendDeclinedOffer()
		f.answers[0].isStalled.Store(true) // It has had less than carrier.EvictionGrace when the others end.
		f.advanceTime(carrier.EvictionGrace - time.Millisecond)
		f.expectStatus(StateRelaying, 3)
		f.expectAdvertisedSlots(0)
		f.advanceTime(time.Millisecond)
		f.expectAdvertisedSlots(1)
		f.connectClient()
		if !slices.Equal(f.endReasons, []string{"evicted", "evicted"}) || f.answers[0].ctx.Err() != nil {
			t.Fatalf("the end reasons are %v, expected evictions of the last two matches", f.endReasons)
		}
		f.connectClient()
		f.expectStatus(StateRelaying, 3)
	})
}

func TestCarrierThatRecoversWithinTheGraceIsNotEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWithStalledCarriers(t, 1)
		f.sendDeclinedOffer()
		f.advanceTime(carrier.EvictionGrace - time.Millisecond)
		f.answers[0].isStalled.Store(false)
		f.advanceTime(carrier.EvictionGrace)
		f.expectStatus(StateRelaying, 1)
		f.expectAdvertisedSlots(0)

		f.answers[0].isStalled.Store(true)
		f.advanceTime(stallCheckInterval)
		f.expectAdvertisedSlots(1)
		f.sendDeclinedOffer() // It is within evictionWindow, so it would evict a marked carrier.
	})
}

func TestCarrierThatRecoversBeforeTheSecondOfferIsNotEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWithStalledCarriers(t, 2)
		f.sendDeclinedOffer()
		f.advanceTime(carrier.EvictionGrace + evictionWindow - time.Millisecond)
		f.answers[0].isStalled.Store(false)
		f.connectClient()
		if !slices.Equal(f.endReasons, []string{"evicted"}) || f.answers[0].ctx.Err() != nil {
			t.Fatalf("the end reasons are %v, expected the eviction of the second match", f.endReasons)
		}
	})
}

func TestOfferTakesAFreeSlotBesideAStalledCarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWithStalledCarriers(t, 1)
		require.NoError(t, f.relay.SetLimits(Limits{Capacity: 2}))
		f.expectAdvertisedSlots(1)
		f.connectClient()
		f.advanceTime(2 * carrier.EvictionGrace)
		f.expectStatus(StateRelaying, 2)
	})
}

func TestOfferThatIsNotRepeatedEvictsNoCarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWithStalledCarriers(t, 1)
		for range 2 {
			if !f.getLastPoll().NeedsEviction {
				t.Fatal("the last poll lacks NeedsEviction")
			}
			f.sendDeclinedOffer()
			f.advanceTime(carrier.EvictionGrace + evictionWindow)
			f.expectStatus(StateRelaying, 1)
		}
	})
}

func TestCarrierWhoseLastPathTheOwnerClosedCanBeEvictedUntilItsClientSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 1}})
		client, bridge := f.connectClient()
		carrier.WriteHopSignal(bridge, carrier.SignalUnused)
		f.advanceTime(2 * stallCheckInterval)
		f.sendDeclinedOffer()
		require.NoError(t, client.WriteDatagrams([][]byte{[]byte("attach")}))
		f.advanceTime(2 * carrier.EvictionGrace)
		f.expectAdvertisedSlots(0)

		carrier.WriteHopSignal(bridge, carrier.SignalUnused)
		f.advanceTime(2 * stallCheckInterval)
		f.sendDeclinedOffer()
		f.advanceTime(carrier.EvictionGrace)
		f.connectClient()
		if !slices.Equal(f.endReasons, []string{"evicted"}) {
			t.Fatalf("the end reasons are %v, expected one eviction", f.endReasons)
		}
	})
}
