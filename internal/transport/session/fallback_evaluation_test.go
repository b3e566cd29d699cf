package session

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// budgetedFront has a front's default rate for one session.
var budgetedFront = linkProfile{delay: 16 * millisecond, rate: 2 * megabit, queue: 250 * millisecond}

// drawStandbyRelay returns a relay that can carry half of the downlink. A narrower one can be a stall by itself.
func (s *simulator) drawStandbyRelay() linkProfile {
	rate := max(s.drawLogUniform(2, 20)*megabit, s.downlink.rate/2)
	return linkProfile{delay: s.drawMilliseconds(12, 33), queue: 200 * millisecond, rate: rate, lossShare: 0.001}
}

// measureRelayLoss silently ends the only relay, adds a like one after the usual rendezvous, and
// returns the stall of d. Without isLost it gives the control.
func (s *simulator) measureRelayLoss(d *download, isLost bool) time.Duration {
	before := d.readSize
	s.runFor(8*time.Second + s.drawDuration(time.Second))
	lostAt, rate := s.now, float64(d.readSize-before)/8.5
	if relay := s.paths[len(s.paths)-1]; isLost {
		relay.dropSilently()
		s.scheduleAfter(7*relay.up.senderPath.rtt.Min, func() { s.addPath(s.drawStandbyRelay()) })
	}
	s.runFor(14 * time.Second)
	return d.getStall(lostAt, lostAt.Add(10*time.Second), s.now, rate)
}

// BenchmarkFallback prints the stalls of a session on a mobile link with one relay and a standby,
// and the standby's share of the bytes between losses.
func BenchmarkFallback(b *testing.B) {
	cases := []struct {
		name      string
		rate      float64
		isUpload  bool
		seedCount uint64
		line      string
	}{{name: "audio", rate: audioRate, seedCount: 300}, {name: "video", rate: 30e3, seedCount: 150}, {name: "download", seedCount: 100}, {name: "upload", isUpload: true, seedCount: 100}}
	var group sync.WaitGroup
	for index := range cases {
		test := &cases[index]
		group.Go(func() {
			var stalls, controls []time.Duration
			var fallbackBytes, frameBytes uint64
			for seed := range iterateSeeds(test.seedCount) {
				s := newMobileSimulator(seed, 0)
				s.addStandby(budgetedFront)
				s.connect(s.drawStandbyRelay())
				d := s.startTransfer(1<<40, test.rate, test.isUpload)
				for range 3 {
					fallbackBytes, frameBytes = fallbackBytes-s.getFallbackBytes(), frameBytes-s.getFrameBytes()
					controls = append(controls, s.measureRelayLoss(d, false))
					fallbackBytes, frameBytes = fallbackBytes+s.getFallbackBytes(), frameBytes+s.getFrameBytes()
					stalls = append(stalls, s.measureRelayLoss(d, true))
				}
			}
			test.line = fmt.Sprintf("%-9s %s  control %s  share %.2f%%", test.name, formatPercentiles(stalls), formatPercentiles(controls), 100*float64(fallbackBytes)/float64(frameBytes))
		})
	}
	group.Wait()
	for _, test := range cases {
		fmt.Println(test.line)
	}
}
