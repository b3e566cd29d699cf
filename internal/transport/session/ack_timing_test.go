package session

import (
	"slices"
	"testing"
	"time"
)

const kilobit = megabit / 1000

// newThrottledSimulator has a downlink of 10 Mbit/s, and pathCount relays of that rate.
func newThrottledSimulator(seed uint64, uplink linkProfile, pathCount int) *simulator {
	uplink.delay = 50 * millisecond
	s := newAccessSimulator(seed, linkProfile{delay: uplink.delay, rate: 10 * megabit, queue: time.Second}, uplink, linkProfile{}, 0)
	for range pathCount {
		s.addPath(linkProfile{delay: 20 * millisecond, jitter: millisecond, rate: 10 * megabit, queue: 100 * millisecond})
		s.runFor(8 * time.Second)
	}
	return s
}

func TestAcknowledgementsLeaveRoomOnAThrottledUplink(t *testing.T) {
	t.Parallel()
	for name, uplink := range map[string]linkProfile{
		"10 kbit/s":          {rate: 10 * kilobit, queue: 3 * time.Second},
		"32 kbit/s":          {rate: 32 * kilobit, queue: time.Second},
		"32 kbit/s, shallow": {rate: 32 * kilobit, queue: 150 * millisecond},
		"32 kbit/s, policed": {policerRate: 32 * kilobit, bucketSize: 8000},
	} {
		// Four paths overflow the narrowest link's queue before the first sample is complete.
		for pathCount := 1; pathCount <= 2 || (pathCount == 4 && uplink.rate != 10*kilobit); pathCount *= 2 {
			s := newThrottledSimulator(1, uplink, pathCount)
			sentBytes := s.uplink.sentBytes
			d, roundTrips := s.startDownload(1<<40, 0), s.startChat(2*time.Second)
			s.runFor(40 * time.Second)
			load, rate := float64(s.uplink.sentBytes-sentBytes)/40/max(uplink.rate, uplink.policerRate), float64(d.readSize)/40/megabit
			stats := s.client.getStats()
			if slowest := slices.Max(*roundTrips); slowest > 4*time.Second || load > 0.9 || rate < 3 || len(stats.Paths) < pathCount || stats.Bulk {
				t.Errorf("%s, %d paths: the slowest message took %v, the uplink's load is %.2f, the download has %.1f Mbit/s on %d paths, and Bulk is %t",
					name, pathCount, slowest, load, rate, len(stats.Paths), stats.Bulk)
			}
		}
	}
}

func TestAcknowledgementLimitEndsWithTheThrottling(t *testing.T) {
	s := newThrottledSimulator(1, linkProfile{}, 1)
	d := s.startDownload(1<<40, 0)
	s.runFor(5 * time.Second)
	s.uplink.rate, s.uplink.queue = 10*kilobit, 3*time.Second
	s.runFor(15 * time.Second)
	if queue := s.uplink.busyUntil.Sub(s.now); queue > 500*millisecond {
		t.Errorf("15 s into the throttling the uplink's queue is %v, expected at most 0.5 s", queue)
	}
	s.uplink.rate = 0
	s.runFor(45 * time.Second)
	if share := s.measureShare(d, 5*time.Second); share < 0.9 || s.client.requestedAckDelay != 0 {
		t.Errorf("45 s after it the download uses %.2f of the capacity, with a requested delay of %v", share, s.client.requestedAckDelay)
	}
}

func TestBurstsOfLossDoNotLimitAcknowledgements(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newMobileSimulator(seed, 2)
		s.startTransfer(1<<30, 30e3, seed%2 == 0)
		s.startChat(time.Second)
		if s.runUntil(s.now.Add(time.Minute), func() bool { return s.client.getThrottleMargin()+s.server.getThrottleMargin() > 0 }) {
			t.Errorf("seed %d: acknowledgements are limited at %v", seed, s.now)
		}
	}
}

func TestHandshakeDoesNotFloodAThrottledUplink(t *testing.T) {
	s := newThrottledSimulator(1, linkProfile{rate: 10 * kilobit, queue: 3 * time.Second}, 1)
	if size := s.uplink.sentBytes; size > 4500 || !s.client.getStats().IsThrottled {
		t.Errorf("the handshake took %d bytes and IsThrottled is %t, expected at most 4,500 and true", size, s.client.getStats().IsThrottled)
	}
}

func TestOtherTrafficOnAThrottledUplinkMakesNoPathSuspect(t *testing.T) {
	s := newThrottledSimulator(1, linkProfile{rate: 10 * kilobit, queue: 3 * time.Second}, 1)
	s.startChat(2 * time.Second)
	s.runFor(time.Minute)
	s.uplink.send(3500, func() {})
	s.startDownload(1<<40, 0)
	if s.runUntil(s.now.Add(10*time.Second), func() bool { return s.client.getStats().NeedsPath }) {
		t.Errorf("the path is suspect at %v", s.now)
	}
}

func TestAcknowledgementsAreLimitedFromTheStartOfADownload(t *testing.T) {
	s := newThrottledSimulator(1, linkProfile{rate: 10 * kilobit, queue: 3 * time.Second}, 1)
	s.startDownload(1<<40, 0)
	if s.runUntil(s.now.Add(20*time.Second), func() bool { return s.uplink.busyUntil.Sub(s.now) > time.Second }) {
		t.Errorf("the uplink's queue exceeds 1 s at %v", s.now)
	}
}

func TestSecondPathSendsOneHelloOnAThrottledUplink(t *testing.T) {
	s := newThrottledSimulator(1, linkProfile{rate: 10 * kilobit, queue: 3 * time.Second}, 1)
	s.uplink.send(2000, func() {})
	path := s.addPath(relayLink)
	s.runFor(8 * time.Second)
	if count := countLargePackets(path.up); count != 1 || !path.up.senderPath.isConfirmed() {
		t.Errorf("the client sent %d large packets and isConfirmed is %t, expected 1 and true", count, path.up.senderPath.isConfirmed())
	}
}

func countLargePackets(d *direction) (count int) {
	for _, packet := range d.transcript {
		if len(packet.Payload) >= minLargeSize {
			count++
		}
	}
	return count
}

func TestLostAcknowledgementsDoNotLookLikeThrottling(t *testing.T) {
	for seed := range uint64(50) {
		if s := newLossySimulator(seed, 0.25, 3); s.client.getStats().IsThrottled {
			t.Errorf("seed %d: IsThrottled is true", seed)
		}
	}
}

func TestFallbackCarriesLittleOnAThrottledUplink(t *testing.T) {
	s := newThrottledSimulator(1, linkProfile{rate: 10 * kilobit, queue: 3 * time.Second}, 1)
	s.addStandby(budgetedFront)
	d := s.startDownload(1<<40, 0)
	s.runFor(10 * time.Second)
	s.losePath(s.paths[0], false)
	s.runFor(2 * time.Second)
	size, readSize := s.getFallbackBytes(), d.readSize
	s.runFor(5 * time.Second)
	if size = s.getFallbackBytes() - size; size > 60e3 || d.readSize == readSize {
		t.Errorf("in 5 s the fallback path carried %d bytes, and %d were read", size, d.readSize-readSize)
	}
}

func TestQueueAtTheRelayDoesNotLimitAcknowledgements(t *testing.T) {
	access := linkProfile{delay: 50 * millisecond}
	s := newAccessSimulator(1, access, access, linkProfile{delay: 10 * millisecond, rate: 5 * megabit, queue: time.Second}, 1)
	s.startDownload(1<<40, 0)
	s.runFor(5 * time.Second)
	s.startCubicFlow(s.paths[0].relayUplink, s.newLink(linkProfile{delay: 30 * millisecond}))
	if s.runUntil(s.now.Add(20*time.Second), func() bool { return s.server.getThrottleMargin() > 0 }) {
		t.Errorf("acknowledgements are limited at %v", s.now)
	}
}
