package session

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// budgetedFront has a front's default rate for one session.
var budgetedFront = linkProfile{delay: 16 * millisecond, rate: 2 * megabit, queue: 250 * millisecond}

// drawStandbyRelay returns a relay that can carry half of the downlink. A narrower one can be a stall by itself.
func (s *simulator) drawStandbyRelay() linkProfile {
	rate := max(s.drawLogUniform(2, 20)*megabit, s.downlink.rate/2)
	return linkProfile{delay: s.drawMilliseconds(12, 33), queue: 200 * millisecond, rate: rate, lossShare: 0.001}
}

// runRelayLoss runs a period in which, if isLost, the only relay ends silently and another follows
// after the usual rendezvous. It returns the time of the loss.
func (s *simulator) runRelayLoss(isLost bool) (lostAt monotime.Time) {
	lostAt = s.now
	if relay := s.paths[len(s.paths)-1]; isLost {
		relay.dropSilently()
		s.scheduleAfter(7*relay.up.senderPath.rtt.Min, func() { s.addPath(s.drawStandbyRelay()) })
	}
	s.runFor(14 * time.Second)
	return lostAt
}

// stallMeter measures the stall of one relay loss, or the control.
type stallMeter func(isLost bool) time.Duration

func (s *simulator) startTransferStalls(rate float64, isUpload bool) stallMeter {
	d := s.startTransfer(1<<40, rate, isUpload)
	return func(isLost bool) time.Duration {
		readSize, duration := d.readSize, 8*time.Second+s.drawDuration(time.Second)
		s.runFor(duration)
		rate := float64(d.readSize-readSize) / duration.Seconds()
		lostAt := s.runRelayLoss(isLost)
		return d.getStall(lostAt, lostAt.Add(10*time.Second), s.now, rate)
	}
}

func (s *simulator) startChatStalls() stallMeter {
	roundTrips := s.startChat(time.Second)
	return func(isLost bool) time.Duration {
		s.runFor(8*time.Second + s.drawDuration(time.Second))
		firstIndex, median := len(*roundTrips), getPercentile(*roundTrips, 50)
		s.runRelayLoss(isLost)
		return slices.Max((*roundTrips)[firstIndex:]) - median
	}
}

// BenchmarkFallback prints the stalls of a session on a mobile link with one relay and a standby,
// and the standby's share of the bytes between losses.
func BenchmarkFallback(b *testing.B) {
	cases := []struct {
		name      string
		seedCount uint64
		start     func(*simulator) stallMeter
	}{
		{"chat", 300, (*simulator).startChatStalls},
		{"audio", 300, func(s *simulator) stallMeter { return s.startTransferStalls(audioRate, false) }},
		{"video", 150, func(s *simulator) stallMeter { return s.startTransferStalls(30e3, false) }},
		{"download", 100, func(s *simulator) stallMeter { return s.startTransferStalls(0, false) }},
		{"upload", 100, func(s *simulator) stallMeter { return s.startTransferStalls(0, true) }},
	}
	for _, test := range cases {
		if !regexp.MustCompile(*evaluationPattern).MatchString(test.name) {
			continue
		}
		var stalls, controls []time.Duration
		var fallbackBytes, frameBytes uint64
		for seed := range iterateSeeds(test.seedCount) {
			s := newMobileSimulator(seed, 0)
			s.addStandby(budgetedFront)
			measureStall := test.start(s.connect(s.drawStandbyRelay()))
			for range 3 {
				fallbackBytes, frameBytes = fallbackBytes-s.getFallbackBytes(), frameBytes-s.getFrameBytes()
				controls = append(controls, measureStall(false))
				fallbackBytes, frameBytes = fallbackBytes+s.getFallbackBytes(), frameBytes+s.getFrameBytes()
				stalls = append(stalls, measureStall(true))
			}
		}
		fmt.Printf("%-9s %s  control %s  share %.2f%%\n", test.name, formatPercentiles(stalls), formatPercentiles(controls), 100*float64(fallbackBytes)/float64(frameBytes))
	}
}
