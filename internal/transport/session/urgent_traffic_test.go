package session

import (
	"testing"
	"time"
)

// startDatagramFlows makes the server send 172 bytes every 20 ms on each of flowCount streams
// for duration. It returns the count of bytes that the client has read.
func (s *simulator) startDatagramFlows(flowCount int, duration time.Duration) *int {
	readSize, payload, endAt := new(int), make([]byte, 172), s.now.Add(duration)
	read := func(state *streamState) {
		for size, _ := s.client.readDatagram(state, payload); size > 0; size, _ = s.client.readDatagram(state, payload) {
			*readSize += size
		}
	}
	for range flowCount {
		var source *streamState
		s.openStream(read, func(state *streamState) { source = state })
		for sendAt := s.now.Add(s.drawDuration(20 * millisecond)); sendAt < endAt; sendAt = sendAt.Add(20 * millisecond) {
			s.scheduleAt(sendAt, func() {
				if source != nil {
					s.server.apply(func() { _ = s.server.writeDatagram(source, payload) })
				}
			})
		}
	}
	return readSize
}

func TestTransferRecoversAfterAPolicerDuringACall(t *testing.T) {
	t.Parallel()
	const maxDuration = 15 * time.Second
	for seed := range uint64(6) {
		s := newConnectedSimulator(seed, goodLink, goodLink)
		s.startDatagramFlows(1, 2*time.Minute)
		s.startDownload(300e3, 6e3)
		s.runFor(5 * time.Second)
		s.downlink.linkProfile = linkProfile{policerRate: 8000, bucketSize: 8000}
		for range 50 {
			s.runFor(time.Second)
			if len(s.client.paths) < 2 {
				s.addPath(goodLink)
			}
		}
		s.downlink.linkProfile = linkProfile{}
		s.runFor(10 * time.Second)
		if duration := s.timeDownload(30e3); duration > maxDuration {
			t.Errorf("seed %d: 30 kB took %v after the policer, expected at most %v", seed, duration, maxDuration)
		}
	}
}

func TestTransferKeepsAShareBesideUrgentTraffic(t *testing.T) {
	t.Parallel()
	const rate, seconds = 16e3, 60
	for name, applyLimit := range map[string]func(*simulator){
		"access link": func(s *simulator) { s.downlink.linkProfile = linkProfile{rate: rate, queue: 300 * millisecond} },
		"relay":       func(s *simulator) { s.paths[0].relayUplink.rate = rate },
		"rate limit":  func(s *simulator) { s.server.setRateLimit(rate) },
	} {
		for _, flowCount := range []int{1, 2, 20} {
			s := newConnectedSimulator(1, goodLink)
			applyLimit(s)
			datagramSize := s.startDatagramFlows(flowCount, (5+seconds)*time.Second)
			s.runFor(5 * time.Second)
			*datagramSize = 0
			transfer := s.startDownload(1<<30, 0)
			s.runFor(seconds * time.Second)
			transferShare, datagramShare := float64(transfer.readSize)/rate/seconds, float64(*datagramSize)/rate/seconds
			if transferShare < 0.05 || datagramShare < 0.35 || transferShare+datagramShare > 1.01 {
				t.Errorf("%s, %d flows: the transfer has %.2f of the rate and the datagrams %.2f, expected at least 0.05 and 0.35, and at most 1.01 in total",
					name, flowCount, transferShare, datagramShare)
			}
			previousSize := transfer.readSize
			s.runFor(10 * time.Second)
			if share := float64(transfer.readSize-previousSize) / rate / 10; share < 0.5 {
				t.Errorf("%s, %d flows: the transfer has %.2f of the rate after the flows, expected at least 0.5", name, flowCount, share)
			}
		}
	}
}
