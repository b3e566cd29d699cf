package congestion

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/container"
	"pathfrost.org/pathfrost/internal/transport/monotime"
)

const oneWayDelay = 50 * millisecond

// bottleneck runs a sender that always has data over one link, in steps of a millisecond. Each
// packet is acknowledged, or found lost, a round trip after it has passed the link.
type bottleneck struct {
	// rate is in bytes per second. The link drops what would wait longer than maxQueue, and
	// every lossPeriod-th packet unless that is zero.
	rate       float64
	maxQueue   time.Duration
	lossPeriod int

	controller           Controller
	path                 PathLimit
	packets              container.Queue[packetInFlight]
	now, busyUntil       monotime.Time
	sentCount, lostCount int
}

type packetInFlight struct {
	Arrival
	isLost bool
}

func newBottleneck(rate float64, maxQueue time.Duration) *bottleneck {
	return &bottleneck{rate: rate, maxQueue: maxQueue, controller: New(2 * oneWayDelay), path: NewPathLimit(CarrierDatagram, 12*PacketSize, 2*oneWayDelay)}
}

func (b *bottleneck) sendPackets() {
	for b.packets.Len()*PacketSize < min(b.controller.GetWindow(), b.path.GetWindow()) && b.controller.GetSendTime(b.now, &b.path) <= b.now {
		inFlight := (b.packets.Len() + 1) * PacketSize
		state := b.controller.OnSent(b.now, &b.path, Departure{Size: PacketSize, SessionBytesInFlight: inFlight, PathBytesInFlight: inFlight})
		b.sentCount++
		b.busyUntil = max(b.busyUntil, b.now)
		isLost := b.busyUntil.Sub(b.now) > b.maxQueue || (b.lossPeriod > 0 && b.sentCount%b.lossPeriod == 0)
		if isLost {
			b.lostCount++
		} else {
			b.busyUntil = b.busyUntil.Add(monotime.ConvertSeconds(PacketSize / b.rate))
		}
		b.packets.Push(packetInFlight{Arrival{Size: PacketSize, SentAt: b.now, ReceivedAt: b.busyUntil.Add(oneWayDelay), State: state}, isLost})
	}
	b.controller.OnBacklog(b.now)
}

func (b *bottleneck) settlePackets() {
	for b.packets.Len() > 0 && b.packets.At(0).ReceivedAt.Add(oneWayDelay) <= b.now {
		packet := b.packets.Pop()
		if packet.isLost {
			b.controller.OnLost(b.now, &b.path, packet.Size, packet.SentAt, NewBaseline())
			continue
		}
		b.path.AddArrival(b.now, packet.Arrival)
		b.path.AddReverseDelay(b.now, b.now.Sub(packet.ReceivedAt))
		b.controller.OnDelivered(b.now, &b.path, Delivery{Size: packet.Size, MeanRTT: b.now.Sub(packet.SentAt), SentAt: packet.SentAt, State: packet.State}, NewBaseline())
	}
}

// runFor returns the share of the link's rate that was used, and the share of packets that was lost.
func (b *bottleneck) runFor(duration time.Duration) (usedShare, lossShare float64) {
	sentCount, lostCount := b.sentCount, b.lostCount
	for range duration / millisecond {
		b.now = b.now.Add(millisecond)
		b.settlePackets()
		b.sendPackets()
	}
	sentCount, lostCount = b.sentCount-sentCount, b.lostCount-lostCount
	return float64((sentCount-lostCount)*PacketSize) / duration.Seconds() / b.rate, float64(lostCount) / float64(sentCount)
}

func TestControllerFillsALinkWithAShortQueue(t *testing.T) {
	b := newBottleneck(0, 2*time.Second)
	for _, b.rate = range []float64{1e6, 100e3, 500e3} {
		b.runFor(6 * time.Second)
		usedShare, _ := b.runFor(5 * time.Second)
		if queue := b.busyUntil.Sub(b.now); usedShare < 0.95 || queue > oneWayDelay || !b.controller.IsLinkFull(b.now) {
			t.Errorf("at %v bytes per second: the used share is %.2f, the queue %v, and IsLinkFull %t", b.rate, usedShare, queue, b.controller.IsLinkFull(b.now))
		}
	}
}

func TestRandomLossDoesNotLowerTheRate(t *testing.T) {
	b := newBottleneck(1e6, time.Second)
	b.lossPeriod = 20
	b.runFor(5 * time.Second)
	if usedShare, _ := b.runFor(10 * time.Second); usedShare < 0.9 || b.controller.IsLossLimited() {
		t.Errorf("the used share is %.2f and IsLossLimited %t, expected 0.9 and false", usedShare, b.controller.IsLossLimited())
	}
}

func TestHeavyLossWithoutAQueueBoundsTheRate(t *testing.T) {
	var bound rateBound
	bound.rate = 1e6
	var now monotime.Time
	addSample := func(lostCount int) {
		now = now.Add(time.Second)
		bound.recordLoss(lostCount*PacketSize, now)
		bound.recordDelivery(now, &Delivery{Size: 100e3, SentAt: now, State: SendState{isBacklogged: true}})
	}
	addSample(30)
	requireNear(t, "the bound after one lossy sample", bound.rate, 1e6, 0)
	addSample(30)
	requireNear(t, "the bound after two", bound.rate, boundDecrease*100e3, 0.001)
	for range 40 {
		addSample(0)
	}
	if bound.rate < 1e6 {
		t.Errorf("the bound after 40 clean samples is %.0f, expected at least 1e6", bound.rate)
	}
}

func TestHandshakeBesideAFallbackDoesNotBoundTheRate(t *testing.T) {
	controller := New(2 * oneWayDelay)
	fallback, relay := NewPathLimit(CarrierFallback, minWindow, 2*oneWayDelay), NewPathLimit(CarrierDatagram, minWindow, 2*oneWayDelay)
	controller.SetPrimaryPath(&fallback)
	for now := monotime.Time(time.Second); now < monotime.Time(5*time.Second); now = now.Add(time.Second) {
		for age := time.Duration(0); age < 800*millisecond; age += 200 * millisecond {
			controller.OnLost(now, &relay, PacketSize, now.Add(-age), NewBaseline())
		}
		state := SendState{isBacklogged: true, session: counts{bytesInFlight: PacketSize}, path: counts{bytesInFlight: PacketSize}}
		controller.OnDelivered(now, &relay, Delivery{Size: PacketSize, MeanRTT: 2 * oneWayDelay, SentAt: now, State: state}, NewBaseline())
	}
	if rate := controller.carriers[CarrierDatagram].bound.rate; rate < maxCapacity {
		t.Errorf("the relays' bound is %.0f bytes per second, expected none", rate)
	}
}
