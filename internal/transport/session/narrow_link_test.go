package session

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyLossWithoutAQueueIsReportedAsAPolicer(t *testing.T) {
	t.Parallel()
	const delay = 60 * millisecond
	for name, test := range map[string]struct {
		access    linkProfile
		isPoliced bool
	}{
		"narrow policer": {linkProfile{delay: delay, policerRate: 0.256 * megabit, bucketSize: 4500}, true},
		"large bucket":   {linkProfile{delay: delay, policerRate: 0.128 * megabit, bucketSize: 16e3}, true},
		"megabit":        {linkProfile{delay: delay, policerRate: megabit, bucketSize: 30e3}, true},
		"queue":          {linkProfile{delay: delay, rate: 0.128 * megabit, queue: time.Second}, false},
		"queue and loss": {linkProfile{delay: delay, jitter: 40 * millisecond, rate: 0.3 * megabit, queue: 900 * millisecond, lossShare: 0.02, burst: 30 * millisecond}, false},
	} {
		for _, isUpload := range []bool{false, true} {
			const seedCount, sampleCount = 4, 30
			reportCount := 0
			for seed := range uint64(seedCount) {
				s := newAccessSimulator(seed, test.access, test.access, wideRelay, 2)
				s.startTransfer(1<<40, 0, isUpload)
				s.runFor(2 * time.Second)
				for range sampleCount {
					if s.runFor(time.Second); s.client.getStats().IsPoliced {
						reportCount++
					}
				}
			}
			if percentage := 100 * reportCount / (seedCount * sampleCount); (test.isPoliced && percentage < 90) || (!test.isPoliced && percentage > 0) {
				t.Errorf("%s, upload %t: IsPoliced is set in %d%% of the samples, expected %t", name, isUpload, percentage, test.isPoliced)
			}
		}
	}
}

// batchedDirection delivers the packets of each write together, as a front's message does.
type batchedDirection struct{ *direction }

func (d batchedDirection) WritePackets(packets []Packet) {
	var batch []Packet
	size := 0
	for _, packet := range packets {
		packet.Payload = slices.Clone(packet.Payload)
		batch, size = append(batch, packet), size+len(packet.Payload)+packetOverhead
	}
	sendOver(d.route, size, func() {
		for _, packet := range batch {
			d.deliver(packet)
		}
	})
}

// A launch starts on the standby, which may carry it for seconds. The link holds about 15 kB in a round trip.
func TestUploadOnTheStandbyDoesNotOverrunANarrowUplink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newNarrowSimulator(seed, 0)
		s.uplink.lossShare = 0
		standby := s.addPathWithTraits(wideRelay, PathTraits{IsFallback: true, IsReliable: true})
		standby.up.senderPath.writer = batchedDirection{standby.up}
		s.runFor(time.Second)
		s.startTransfer(1<<40, 0, true)
		s.runFor(500 * millisecond)
		// The first relay redials the owner, so the upload returns to the standby.
		relay := s.addPath(wideRelay)
		s.scheduleAfter(1500*millisecond, func() { s.losePath(relay, false) })
		peakBytes := 0
		for range 50 {
			s.runFor(100 * millisecond)
			peakBytes = max(peakBytes, standby.up.senderPath.history.GetBytesInFlight())
		}
		if peakBytes > 45e3 {
			t.Errorf("seed %d: the standby has %d bytes in flight, expected at most 45 kB", seed, peakBytes)
		}
	}
}
