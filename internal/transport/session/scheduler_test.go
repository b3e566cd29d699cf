package session

import (
	"math"
	"slices"
	"testing"
	"time"
)

// The tests in this file run on the virtual clock, so their results do not
// depend on the host. They bound the scheduler's behaviour on ideal carriers.

// goodLink is 5 Mbit/s with an RTT of 170 ms.
var goodLink = linkProfile{delay: 85 * time.Millisecond, rate: 625e3}

// download is a stream from the server, which the client reads at once.
type download struct {
	size, readSize int
	// longestGap is the longest time between two reads.
	longestGap          time.Duration
	startedAt, latestAt instant
}

func (d *download) isComplete() bool { return d.readSize == d.size }

// openStream opens a stream, and runs the handlers on each event of their end.
func (s *simulator) openStream(handleClient, handleServer func(*streamState)) (client *streamState) {
	s.client.apply(func() { client, _ = s.client.openStream("a:1") })
	s.client.handlers[client] = func() { handleClient(client) }
	previous := s.server.handleNewStream
	s.server.handleNewStream = func(state *streamState) {
		if state.id != client.id {
			previous(state)
			return
		}
		s.server.handlers[state] = func() { handleServer(state) }
	}
	return client
}

// startDownload sends size bytes, at rate bytes per second unless it is zero.
func (s *simulator) startDownload(size int, rate float64) *download {
	const pacingInterval = 20 * time.Millisecond
	d, buffer, writtenSize := &download{size: size, startedAt: s.now}, make([]byte, 32<<10), 0
	var write func(*streamState)
	var nextWriteAt instant
	write = func(state *streamState) {
		limit := size
		if rate > 0 {
			limit = min(size, int(rate*(s.now-d.startedAt).Seconds()))
			if s.now >= nextWriteAt && writtenSize < size {
				nextWriteAt = s.now + pacingInterval
				s.scheduleAt(nextWriteAt, func() { s.server.apply(func() { write(state) }) })
			}
		}
		for accepted := 1; accepted > 0 && writtenSize < limit; writtenSize += accepted {
			accepted, _ = s.server.write(state, buffer[:min(len(buffer), limit-writtenSize)])
		}
	}
	s.openStream(func(state *streamState) {
		for readSize, _ := s.client.read(state, buffer); readSize > 0; readSize, _ = s.client.read(state, buffer) {
			if d.readSize > 0 {
				d.longestGap = max(d.longestGap, s.now-d.latestAt)
			}
			d.readSize, d.latestAt = d.readSize+readSize, s.now
		}
	}, write)
	return d
}

// startChat echoes 100 bytes every 50 ms, and collects the round-trip times.
func (s *simulator) startChat() *[]time.Duration {
	var sentTimes queue[instant]
	roundTrips, message := new([]time.Duration), make([]byte, 100)
	client := s.openStream(func(state *streamState) {
		for size, _ := state.getReadableSize(); size >= len(message); size -= len(message) {
			_, _ = s.client.read(state, message)
			*roundTrips = append(*roundTrips, s.now-sentTimes.pop())
		}
	}, func(state *streamState) {
		for size, _ := s.server.read(state, message); size > 0; size, _ = s.server.read(state, message) {
			_, _ = s.server.write(state, message[:size])
		}
	})
	var send func()
	send = func() {
		sentTimes.push(s.now)
		s.client.apply(func() { _, _ = s.client.write(client, message) })
		s.scheduleAfter(50*time.Millisecond, send)
	}
	send()
	return roundTrips
}

func newConnectedSimulator(seed uint64, profiles ...linkProfile) *simulator {
	s := newSimulator(seed, Limits{})
	for index, profile := range profiles {
		s.addPath(profile, uint64(index+1))
	}
	s.runFor(2 * time.Second)
	return s
}

func getPercentile[T time.Duration | float64](samples []T, percent int) T {
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)*percent/100]
}

func TestSilentLossWithASpareStallsBriefly(t *testing.T) {
	for _, rate := range []float64{8e3, 100e3, 0} {
		var gaps []time.Duration
		for seed := range uint64(40) {
			s := newConnectedSimulator(seed, goodLink, goodLink)
			d := s.startDownload(1<<30, rate)
			s.runFor(3*time.Second + s.drawDuration(time.Second))
			d.longestGap = 0
			s.paths[seed%2].dropSilently()
			s.runFor(3 * time.Second)
			gaps = append(gaps, max(d.longestGap, s.now-d.latestAt))
		}
		t.Logf("rate %v: median gap %v, longest %v", rate, getPercentile(gaps, 50), slices.Max(gaps))
		if gap := slices.Max(gaps); gap > 700*time.Millisecond {
			t.Errorf("rate %v: longest gap is %v, expected at most 700 ms", rate, gap)
		}
	}
}

func TestReceiverDetectsSilence(t *testing.T) {
	for name, limit := range map[string]time.Duration{"download": 1100 * time.Millisecond, "idle": 12 * time.Second} {
		s := newConnectedSimulator(1, goodLink)
		if name == "download" {
			s.startDownload(1<<30, 100e3)
		}
		s.runFor(41 * time.Second)
		s.paths[0].dropSilently()
		lostAt := s.now
		if !s.runUntil(lostAt+limit, func() bool { return s.client.getStats().NeedsPath }) {
			t.Errorf("%s: NeedsPath is false %v after the loss", name, limit)
		}
		t.Logf("%s: detected after %v", name, s.now-lostAt)
		s.runFor(2 * ResumeWindow)
		if client, server := s.client.endedAt-lostAt, s.server.endedAt-lostAt; min(client, server) < ResumeWindow || client > ResumeWindow+limit+resumeGrace || server > client+15*time.Second {
			t.Errorf("%s: the client broke after %v and the server after %v", name, client, server)
		}
	}
}

func TestPathThatPassesOnlySmallFramesDoesNotRestartTheWindow(t *testing.T) {
	s := newSimulator(1, Limits{})
	for s.now < ResumeWindow+5*time.Second {
		if path := s.addPath(goodLink, 0); path != nil {
			path.down.remainingBytes, path.down.handleCut = helloSize/2, func() {}
		}
		s.runFor(3 * time.Second)
	}
	requireError(t, "client", s.client.err, ErrResumeTimeout)
	requireError(t, "server", s.server.err, ErrResumeTimeout)
}

func TestIdleSessionSendsFewFrames(t *testing.T) {
	s := newConnectedSimulator(1, goodLink)
	s.runFor(time.Minute)
	getTotal := func() uint64 { return s.client.counters.FrameBytesSent + s.client.counters.FrameBytesReceived }
	before := getTotal()
	s.runFor(100 * time.Second)
	// A ping is one byte and its acknowledgement three.
	if size := getTotal() - before; size > 10*4 || !s.client.isConnected || !s.server.isConnected {
		t.Fatalf("%d bytes in 100 s, expected at most 10 pings and their acknowledgements", size)
	}
}

func TestChatAvoidsBulkData(t *testing.T) {
	lossyLink := linkProfile{delay: goodLink.delay, rate: 100e3, lossRate: 0.01, recoveryTime: 200 * time.Millisecond}
	s := newConnectedSimulator(1, lossyLink, lossyLink, lossyLink)
	roundTrips := s.startChat()
	s.runFor(time.Second)
	d := s.startDownload(1<<30, 0)
	s.runFor(time.Minute)
	t.Logf("p50 %v, p99 %v, %d bytes", getPercentile(*roundTrips, 50), getPercentile(*roundTrips, 99), d.readSize)
	if median := getPercentile(*roundTrips, 50); median > 180*time.Millisecond || d.readSize < 10e6 {
		t.Fatalf("median round trip is %v with %d bytes downloaded, expected 180 ms and 10 MB", median, d.readSize)
	}
	if stats := s.client.getStats(); !stats.Bulk || !stats.Interactive || stats.DuplicatedBytes == 0 {
		t.Fatalf("expected bulk, interactive and duplicated traffic, got %+v", stats)
	}
}

func TestMeteredClientDisablesDuplicationAtBothEnds(t *testing.T) {
	s := newSimulator(1, Limits{})
	s.client.isMetered = true
	s.addPath(goodLink, 1)
	s.addPath(goodLink, 2)
	roundTrips := s.startChat()
	s.runFor(5 * time.Second)
	if size := s.client.counters.DuplicatedBytes + s.server.counters.DuplicatedBytes; size != 0 || len(*roundTrips) == 0 {
		t.Fatalf("%d bytes duplicated in %d round trips, expected none", size, len(*roundTrips))
	}
}

func TestPacedDownloadIsNotBulk(t *testing.T) {
	s := newConnectedSimulator(1, goodLink, goodLink)
	s.startDownload(1<<30, 100e3)
	if s.runUntil(time.Minute, func() bool { return s.client.isBulk }) {
		t.Fatalf("Bulk became true at %v", s.now)
	}
}

func (s *simulator) drawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, s.random.Float64())
}

// drawLinks returns unequal links: RTT 30-500 ms, 0.2-100 Mbit/s, with jitter and loss.
func drawLinks(seed uint64) (profiles []linkProfile) {
	s := newSimulator(seed, Limits{})
	for range 2 + s.random.IntN(3) {
		delay := time.Duration(s.drawLogUniform(15e6, 250e6))
		profile := linkProfile{delay: delay, jitter: s.drawDuration(delay / 4), rate: s.drawLogUniform(25e3, 12.5e6), recoveryTime: 2 * delay}
		// A loss-based carrier reaches a rate only below this loss rate (Mathis et al.).
		profile.lossRate = s.random.Float64() * min(0.02, math.Pow(simulatedPacketSize/(2*delay.Seconds()*profile.rate), 2))
		profiles = append(profiles, profile)
	}
	return profiles
}

// timeDownload returns the duration of a download and the frame bytes per payload byte.
func timeDownload(seed uint64, size int, profiles ...linkProfile) (time.Duration, float64) {
	s := newConnectedSimulator(seed, profiles...)
	d := s.startDownload(size, 0)
	s.runUntil(time.Hour, d.isComplete)
	return s.now - d.startedAt, float64(s.server.counters.FrameBytesSent) / float64(size)
}

func TestSeveralPathsKeepUpWithTheBestOne(t *testing.T) {
	for _, size := range []int{20e3, 300e3, 5e6} {
		var ratios, overheads []float64
		for seed := range uint64(min(*scheduleCount/30, 1000)) {
			profiles := drawLinks(seed)
			best := never
			for _, profile := range profiles {
				duration, _ := timeDownload(seed, size, profile)
				best = min(best, duration)
			}
			duration, overhead := timeDownload(seed, size, profiles...)
			ratios, overheads = append(ratios, float64(duration)/float64(best)), append(overheads, overhead)
		}
		t.Logf("size %d: time against the best path: p50 %.2f, p90 %.2f, p99 %.2f, max %.2f; bytes per payload byte: p50 %.3f, max %.3f",
			size, getPercentile(ratios, 50), getPercentile(ratios, 90), getPercentile(ratios, 99), slices.Max(ratios), getPercentile(overheads, 50), slices.Max(overheads))
		if ratio := getPercentile(ratios, 90); ratio > 1.15 {
			t.Errorf("size %d: the 90th percentile of the ratio is %.2f, expected at most 1.15", size, ratio)
		}
	}
}

func TestLongDownloadUsesAWidePathWithALongRoundTrip(t *testing.T) {
	wide, short := linkProfile{delay: 220 * time.Millisecond, rate: 5e6}, linkProfile{delay: 17 * time.Millisecond, rate: 200e3}
	alone, _ := timeDownload(1, 5e6, wide)
	if together, _ := timeDownload(1, 5e6, wide, short); together > alone*5/4 {
		t.Errorf("both paths took %v and the wide one alone %v, expected at most 1.25 times that", together, alone)
	}
}

func TestPauseCountsAgainstTheResumeWindow(t *testing.T) {
	for pause, expected := range map[time.Duration]error{55 * time.Second: nil, 75 * time.Second: ErrResumeTimeout} {
		s := newConnectedSimulator(1, goodLink)
		s.server.now = s.now + pause
		s.server.advance()
		requireError(t, "session paused for "+pause.String(), s.server.err, expected)
	}
}
