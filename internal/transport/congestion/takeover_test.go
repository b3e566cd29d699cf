package congestion

import (
	"math"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

func TestLossBesideAFallbackIsNotTheRelays(t *testing.T) {
	fallback, relay := NewPathLimit(CarrierFallback, minWindow, 2*oneWayDelay), NewPathLimit(CarrierDatagram, minWindow, 2*oneWayDelay)
	now, others := monotime.Time(time.Second), NewBaseline()
	others.AddPath(now, &fallback, true)
	for index := range 10 {
		if relay.recordLoss(now, now, others) {
			t.Fatalf("packet %d of a burst of loss counts as the relay's", index)
		}
	}
}

func TestFallbackGrowsToItsShortfallUntilTheFrontDropsPackets(t *testing.T) {
	const rtt, shortfall = 400 * millisecond, 180 * PacketSize
	path := NewPathLimit(CarrierFallback, minWindow, rtt)
	path.emptyRoundCount = 0
	path.SetShortfall(shortfall)
	for _, expected := range []int{maxTakeoverWindow, 150 * PacketSize, shortfall} {
		if path.updateWindow(); math.Abs(float64(path.GetWindow()-expected)) > 1 {
			t.Fatalf("the window is %d at a rate of %.0f, expected %d", path.GetWindow(), path.peakRate, expected)
		}
		path.peakRate = path.window / rtt.Seconds()
	}
	path.peakRate = 0
	for range 10 {
		path.recordLoss(0, 0, NewBaseline())
	}
	if path.GetWindow() > minWindow {
		t.Errorf("the window is %d after ten losses, expected the model's %d", path.GetWindow(), minWindow)
	}
}

func TestShortfallEndsAlthoughTheFallbackKeepsThePeakRate(t *testing.T) {
	controller := New(2 * oneWayDelay)
	relay, fallback := NewPathLimit(CarrierDatagram, minWindow, 2*oneWayDelay), NewPathLimit(CarrierFallback, minWindow, 2*oneWayDelay)
	now := monotime.Time(time.Minute)
	measureShortfall := func(duration time.Duration, path *PathLimit) int {
		const size = 50 * PacketSize
		for endAt := now.Add(duration); now < endAt; {
			sent := counts{controller.deliveredBytes, size}
			delivery := Delivery{Size: size, MeanRTT: 2 * oneWayDelay, SentAt: now, State: SendState{session: sent, path: sent, isBacklogged: true}}
			now = now.Add(2 * oneWayDelay)
			controller.OnDelivered(now, path, delivery, NewBaseline())
		}
		return controller.GetShortfall(now, RelayRates{})
	}
	sizes := [...]int{
		measureShortfall(time.Second, &fallback), measureShortfall(time.Second, &relay),
		measureShortfall(relayPeakPeriod/2, &fallback), measureShortfall(relayPeakPeriod*3/2, &fallback),
	}
	if sizes[0] != 0 || sizes[1] <= 0 || sizes[2] <= 0 || sizes[3] != 0 {
		t.Errorf("the shortfalls are %v, expected one only from the relay's own rate until two periods after it", sizes)
	}
}

func TestOrderedPathThatHasDeliveredOnlyProbesKeepsSending(t *testing.T) {
	for _, probeCount := range []int{1, 1000} {
		controller, path := New(2*oneWayDelay), NewPathLimit(CarrierReliable, minWindow, 2*oneWayDelay)
		now := monotime.Time(time.Minute)
		for range probeCount {
			controller.OnBacklog(now)
			delivery := Delivery{Size: 10, MeanRTT: 2 * oneWayDelay, SentAt: now, State: controller.OnSent(now, &path, Departure{Size: 10, SessionBytesInFlight: 10, PathBytesInFlight: 10})}
			now = now.Add(3 * oneWayDelay)
			controller.OnDelivered(now, &path, delivery, NewBaseline())
		}
		for range 2 {
			path.chargePacer(now, Departure{Size: PacketSize}, minBurst)
		}
		if wait := path.pacer.GetSendTime(now).Sub(now); wait > time.Second {
			t.Errorf("after %d probes the third packet is due in %v, expected at most 1 s", probeCount, wait)
		}
	}
}
