package session

import (
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// simulatedRelay is a path whose relay can vanish with the packets that have not yet passed it.
type simulatedRelay struct {
	*simulatedPath
	lostAt monotime.Time
	// queue is that of the relay's uplink, up to lostAt.
	queue time.Duration
}

func (r *simulatedRelay) updateQueue() {
	r.queue = max(r.relayUplink.busyUntil.Sub(r.relayUplink.simulator.now), 0)
}

type monitoredDirection struct {
	*direction
	getState func() HopState
}

func (d monitoredDirection) GetHopState() HopState { return d.getState() }

// addRelay adds a path whose endpoints know their hops to the relay, as real ones do.
func (s *simulator) addRelay(profile linkProfile) *simulatedRelay {
	s.sharesRelayUplink = true
	relay := &simulatedRelay{simulatedPath: s.addPath(profile), lostAt: monotime.Never}
	relay.up.senderPath.writer = monitoredDirection{relay.up, func() HopState {
		return HopState{RoundTrip: s.uplink.delay + s.downlink.delay + profile.delay}
	}}
	relay.down.senderPath.writer = monitoredDirection{relay.down, func() HopState {
		if s.now < relay.lostAt {
			relay.updateQueue()
		}
		heardAt, roundTrip := min(relay.lostAt.Add(profile.delay), s.now), 2*profile.delay+relay.queue
		return HopState{RoundTrip: roundTrip, AckSilence: s.now.Sub(heardAt), AckTimeout: roundTrip + 60*millisecond}
	}}
	return relay
}

// vanish ends the relay silently.
func (r *simulatedRelay) vanish() {
	r.lostAt = r.relayUplink.simulator.now
	r.updateQueue()
	r.relayUplink.lossShare = 1
	// The packets that are under way share this route.
	r.down.route[1] = r.relayUplink.simulator.newLink(linkProfile{lossShare: 1})
}

// drawBulkRelay draws a relay as the lab's standby/bulk.yaml does.
func (s *simulator) drawBulkRelay() linkProfile {
	return linkProfile{delay: s.drawMilliseconds(12, 40), queue: 200 * millisecond, rate: s.drawLogUniform(2, 20) * megabit, lossShare: 0.001}
}

// replaceRelay adds replacementCount relays, as the client's policy does once it finds relay late, and
// retires all but the widest 4 s later. It returns that one.
func (s *simulator) replaceRelay(relay *simulatedRelay, replacementCount int) *simulatedRelay {
	clientPath := relay.up.senderPath
	s.runUntil(s.now.Add(3*time.Second), func() bool { return clientPath.health != healthResponsive })
	s.runFor(5 * clientPath.rtt.Min / 2)
	relay = s.addRelay(s.drawBulkRelay())
	for range replacementCount - 1 {
		s.runFor(clientPath.rtt.Min)
		other := s.addRelay(s.drawBulkRelay())
		if other.relayUplink.rate > relay.relayUplink.rate {
			relay, other = other, relay
		}
		s.scheduleAfter(4*time.Second, func() { s.client.apply(func() { s.client.retirePath(other.up.senderPath) }) })
	}
	return relay
}

// measureTakeovers returns the stalls of a transfer on a mobile link with one relay and a standby, and the controls.
func measureTakeovers(seed uint64, rate float64, isUpload bool, lossCount int) (stalls, controls []time.Duration) {
	s := newMobileSimulator(seed, 0)
	s.addStandby(budgetedFront)
	relay := s.addRelay(s.drawBulkRelay())
	s.runFor(2 * time.Second)
	d := s.startTransfer(1<<40, rate, isUpload)
	s.runFor(4 * time.Second)
	for index := range 2*lossCount + 1 {
		readSize, startedAt := d.readSize, s.now
		s.runFor(6*time.Second + s.drawDuration(time.Second))
		earlierRate, lostAt := float64(d.readSize-readSize)/s.now.Sub(startedAt).Seconds(), s.now
		results := &controls
		if index%2 == 1 {
			relay.vanish()
			replacementCount := 1
			if earlierRate > 2*megabit {
				replacementCount = 2
			}
			relay, results = s.replaceRelay(relay, replacementCount), &stalls
		}
		s.runFor(lostAt.Add(13 * time.Second).Sub(s.now))
		*results = append(*results, d.getStall(lostAt, lostAt.Add(10*time.Second), s.now, earlierRate))
		d.reads = d.reads[len(d.reads)-1:]
	}
	return stalls, controls
}

// measureThrottledTakeovers returns the stalls of a download that loses its relay every 12 s, beside
// an uplink of 10 kbit/s.
func measureThrottledTakeovers(seed uint64, lossCount int) (stalls []time.Duration) {
	s := newThrottledSimulator(seed, linkProfile{rate: 10 * kilobit, queue: 3 * time.Second}, 2)
	d := s.startDownload(1<<40, 0)
	s.runFor(10*time.Second + s.drawDuration(time.Second))
	type loss struct {
		at   monotime.Time
		rate float64
	}
	var losses []loss
	for range lossCount {
		readSize := d.readSize
		s.runFor(5 * time.Second)
		losses = append(losses, loss{s.now, float64(d.readSize-readSize) / 5})
		for _, path := range s.paths {
			if path.down.senderPath == s.server.primaryPath {
				s.losePath(path, false)
			}
		}
		s.runFor(3 * time.Second)
		s.uplink.send(3000, func() {}) // The rendezvous.
		s.runFor(3 * time.Second)
		s.addPath(s.paths[0].relayUplink.linkProfile)
		s.runFor(time.Second)
	}
	s.runFor(20 * time.Second)
	for _, loss := range losses {
		stalls = append(stalls, d.getStall(loss.at, loss.at.Add(5*time.Second), s.now, loss.rate))
	}
	return stalls
}

// BenchmarkTakeover prints the stalls when the only relay vanishes with the packets that it holds.
func BenchmarkTakeover(*testing.B) {
	measure := func(rate float64, isUpload bool) func(uint64) (stalls, controls []time.Duration) {
		return func(seed uint64) (stalls, controls []time.Duration) { return measureTakeovers(seed, rate, isUpload, 3) }
	}
	for _, test := range []struct {
		name      string
		seedCount uint64
		measure   func(seed uint64) (stalls, controls []time.Duration)
	}{
		{"audio", 300, measure(audioRate, false)},
		{"video", 200, measure(30e3, false)},
		{"download", 150, measure(0, false)},
		{"upload", 100, measure(0, true)},
		{"throttled", 10, func(seed uint64) (stalls, controls []time.Duration) {
			return measureThrottledTakeovers(seed, 4), []time.Duration{0}
		}},
	} {
		if !regexp.MustCompile(*evaluationPattern).MatchString(test.name) {
			continue
		}
		var group sync.WaitGroup
		var mutex sync.Mutex
		var stalls, controls []time.Duration
		for seed := range iterateSeeds(test.seedCount) {
			group.Go(func() {
				newStalls, newControls := test.measure(seed)
				mutex.Lock()
				defer mutex.Unlock()
				stalls, controls = append(stalls, newStalls...), append(controls, newControls...)
			})
		}
		group.Wait()
		fmt.Printf("%-9s %s  control %s\n", test.name, formatPercentiles(stalls), formatPercentiles(controls))
	}
}
