package session

import (
	"slices"
	"testing"
	"time"
)

// Shares in this file are payload over a link's capacity for IP packets, and cannot exceed 0.905.

func TestDownloadFillsNarrowPolicedAndPausingLinks(t *testing.T) {
	t.Parallel()
	const delay = 40 * millisecond
	for name, test := range map[string]struct {
		access                   linkProfile
		duration                 time.Duration
		leastShare, mostOverhead float64
	}{
		"narrow":       {linkProfile{delay: delay, rate: 0.128 * megabit, queue: time.Second}, time.Minute, 0.8, 1.4},
		"policed":      {linkProfile{delay: delay, policerRate: 0.128 * megabit, bucketSize: 16e3}, 3 * time.Minute, 0.8, 1.5},
		"wide policer": {linkProfile{delay: delay, policerRate: 5 * megabit, bucketSize: 50e3}, 20 * time.Second, 0.8, 1.3},
		"half paused":  {linkProfile{delay: delay, rate: 10 * megabit, queue: 200 * millisecond, radioPause: 100 * millisecond, radioPeriod: 200 * millisecond}, 20 * time.Second, 0.8, 1.2},
		"long pauses":  {linkProfile{delay: delay, rate: 25 * megabit, queue: 200 * millisecond, radioPause: 130 * millisecond, radioPeriod: 166 * millisecond}, 20 * time.Second, 0.8, 1.2},
	} {
		var results transferResults
		for seed := range uint64(3) {
			s := newAccessSimulator(seed, test.access, test.access, wideRelay, 2)
			results.measureTransfer(s, s.downlink, false, test.duration)
		}
		if slices.Min(results.shares) < test.leastShare || slices.Max(results.overheads) > test.mostOverhead || results.closedPathCount > 0 {
			t.Errorf("%s: %v; expected a share of %.2f, at most %.2f bytes per byte and no closed path", name, &results, test.leastShare, test.mostOverhead)
		}
	}
}

// At this rate an acknowledgement covers more packets than it has times for, so no packet pair spans a pause.
func TestPausesOfAFastLinkAreNotTakenForAnotherFlow(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 50 * millisecond, rate: 50 * megabit, queue: 200 * millisecond, radioPause: 130 * millisecond, radioPeriod: 166 * millisecond}
	var results transferResults
	for seed := range uint64(2) {
		s := newAccessSimulator(seed, access, access, linkProfile{jitter: millisecond}, 1)
		results.measureTransfer(s, s.downlink, false, 15*time.Second)
	}
	if slices.Min(results.shares) < 0.8 || slices.Max(results.overheads) > 1.15 {
		t.Errorf("%v; expected a share of 0.8 and at most 1.15 bytes per byte", &results)
	}
}

func TestPausesOfALossyLinkAreNotTakenForARelaysQueue(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 45 * millisecond, rate: 50 * megabit, queue: 200 * millisecond, radioPause: 130 * millisecond, radioPeriod: 166 * millisecond, lossShare: 0.02}
	var results transferResults
	for seed := range uint64(3) {
		s := newAccessSimulator(seed, access, access, linkProfile{delay: 4 * millisecond, jitter: millisecond}, 3)
		results.measureTransfer(s, s.downlink, false, 15*time.Second)
	}
	if slices.Min(results.shares) < 0.7 {
		t.Errorf("%v; expected a share of 0.7", &results)
	}
}

func TestPathThatWaitsBehindOthersOnANarrowLinkIsNotLate(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 40 * millisecond, rate: 0.128 * megabit, queue: time.Second}
	var results transferResults
	for seed := range uint64(5) {
		s := newAccessSimulator(seed, access, access, wideRelay, 4)
		results.measureTransfer(s, s.downlink, false, 40*time.Second)
	}
	if getPercentile(results.shares, 50) < 0.8 {
		t.Errorf("%v; expected a median share of 0.8", &results)
	}
}

func TestUploadOnFourPathsDoesNotOverrunANarrowLink(t *testing.T) {
	t.Parallel()
	var results transferResults
	for seed := range uint64(10) {
		s := newNarrowSimulator(seed, 4)
		results.measureTransfer(s, s.uplink, true, time.Minute)
	}
	if slices.Max(results.overheads) > 1.5 || getPercentile(results.roundTrips, 99) > 1500*millisecond || results.closedPathCount > 0 {
		t.Errorf("%v; expected at most 1.5 bytes per byte, a chat p99 of 1.5 s and no closed path", &results)
	}
}

// generateFadingLink returns a link that changes its rate between 0.5 and 10 Mbit/s a few times a second.
func generateFadingLink(seed uint64) linkProfile {
	s := newSimulator(seed, Limits{})
	var trace capacityTrace
	for at := time.Duration(0); at < time.Minute; {
		interval := time.Duration(opportunitySize / (s.drawLogUniform(0.5, 10) * megabit) * float64(time.Second))
		for endAt := at + s.drawMilliseconds(100, 1500); at < endAt; at += interval {
			trace = append(trace, at)
		}
	}
	return newTraceProfile(trace)
}

func TestChatShortensTheQueueOnAFadingLink(t *testing.T) {
	t.Parallel()
	var alone, withChat transferResults
	for seed := range uint64(3) {
		for hasChat, results := range map[bool]*transferResults{false: &alone, true: &withChat} {
			s := newAccessSimulator(seed, generateFadingLink(seed), linkProfile{delay: 50 * millisecond}, wideRelay, 2)
			results.measureTransfer(s, s.downlink, hasChat, 40*time.Second)
		}
	}
	if min(getPercentile(alone.shares, 50), getPercentile(withChat.shares, 50)) < 0.6 || getPercentile(withChat.queues, 50) > getPercentile(alone.queues, 50)*3/4 {
		t.Errorf("alone: %v; with a chat: %v; expected median shares of 0.6, and a median queue that the chat cuts by a quarter", &alone, &withChat)
	}
}

func TestVolunteerKeepsMostOfANarrowUplink(t *testing.T) {
	t.Parallel()
	for _, queue := range []time.Duration{100 * millisecond, 500 * millisecond} {
		for _, headStart := range []time.Duration{-10 * time.Second, 10 * time.Second} {
			relay := linkProfile{delay: 10 * millisecond, jitter: millisecond, rate: megabit, queue: queue}
			if share, rate := measureVolunteer(1, linkProfile{delay: 75 * millisecond}, relay, 1, 1, headStart); share < 0.6 || rate < 0.2 {
				t.Errorf("queue %v, head start %v: the upload keeps %.2f and the download gets %.2f Mbit/s, expected 0.6 and 0.2", queue, headStart, share, rate)
			}
		}
	}
}

func TestVolunteerKeepsMostOfItsUplinkWhileJitterExceedsItsQueue(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 75 * millisecond, jitter: 30 * millisecond}
	relay := linkProfile{delay: 10 * millisecond, jitter: millisecond, rate: 5 * megabit, queue: 25 * millisecond}
	var shares, rates []float64
	for seed := range uint64(10) {
		for _, headStart := range []time.Duration{-10 * time.Second, 10 * time.Second} {
			share, rate := measureVolunteer(seed, access, relay, 1, 1, headStart)
			shares, rates = append(shares, share), append(rates, rate)
		}
	}
	t.Logf("the upload keeps p50 %.2f, least %.2f; the download gets at least %.2f Mbit/s", getPercentile(shares, 50), slices.Min(shares), slices.Min(rates))
	if getPercentile(shares, 50) < 0.6 || slices.Min(rates) < 0.5 {
		t.Error("expected a median of at least 0.6, and 0.5 Mbit/s")
	}
}

// measureShare returns the share of getCapacity that d uses over the next duration.
func (s *simulator) measureShare(d *download, duration time.Duration) float64 {
	before := d.readSize
	s.runFor(duration)
	return float64(d.readSize-before) / duration.Seconds() / s.getCapacity()
}

func TestDownloadRecoversFromABadEpisode(t *testing.T) {
	t.Parallel()
	for name, episode := range map[string]linkProfile{
		"pauses": {pause: 300 * millisecond}, "loss": {lossShare: 0.4}, "reordering": {delay: 100 * millisecond, reorderShare: 0.3},
	} {
		for seed := range uint64(4) {
			s := newAccessSimulator(seed, linkProfile{}, linkProfile{}, goodLink, 1)
			d := s.startDownload(1<<30, 0)
			s.runFor(3 * time.Second)
			s.downlink.linkProfile, s.uplink.linkProfile = episode, episode
			s.runFor(10 * time.Second)
			s.downlink.linkProfile, s.uplink.linkProfile = linkProfile{}, linkProfile{}
			s.runFor(15 * time.Second)
			if share := s.measureShare(d, 5*time.Second); share < 0.9 {
				t.Errorf("seed %d: 15 s after an episode of %s the download uses %.2f of the capacity, expected 0.9", seed, name, share)
			}
		}
	}
}

func TestNewPathEscapesAPolicerOfSingleFlows(t *testing.T) {
	access := linkProfile{delay: 50 * millisecond, rate: 5 * megabit, queue: 100 * millisecond}
	s := newAccessSimulator(1, access, access, linkProfile{delay: wideRelay.delay, policerRate: 0.128 * megabit, bucketSize: 16e3}, 2)
	d := s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	if share := s.connect(wideRelay).measureShare(d, time.Second); share < 0.5 {
		t.Errorf("2 s after the new path was added the download uses %.2f of the capacity, expected 0.5", share)
	}
}

func TestSmallReplyPassesTransfersOnASlowSession(t *testing.T) {
	s := newConnectedSimulator(1, goodLink)
	s.server.setRateLimit(5e3)
	for range 4 {
		s.startDownload(1<<30, 0)
	}
	for range 10 {
		s.runFor(2 * time.Second)
		if elapsed := s.timeDownload(3000); elapsed > 1500*millisecond {
			t.Fatalf("3,000 bytes took %v at 5 kB/s, expected at most 1.5 s", elapsed)
		}
	}
}

func TestChunkLeavesInOneWrite(t *testing.T) {
	const chunkCount, interval = 100, 200 * millisecond
	s := newConnectedSimulator(1, goodLink)
	var source *streamState
	buffer := make([]byte, 6000)
	s.openStream(func(state *streamState) { _, _ = s.client.read(state, buffer) }, func(state *streamState) { source = state })
	s.runFor(interval)
	before := s.paths[0].down.writeCount
	for range chunkCount {
		s.server.apply(func() { _, _ = s.server.write(source, buffer) })
		s.runFor(interval)
	}
	// The others acknowledge window updates.
	if count := s.paths[0].down.writeCount - before; count < chunkCount || count > chunkCount*3/2 {
		t.Errorf("%d chunks took %d writes", chunkCount, count)
	}
}

func TestDeadSpareIsNoticedBeforeItIsNeeded(t *testing.T) {
	for seed := range uint64(10) {
		s := newConnectedSimulator(seed, goodLink, goodLink)
		s.startDownload(1<<30, 30e3)
		s.runFor(20*time.Second + s.drawDuration(5*time.Second))
		s.paths[1].dropSilently()
		if !s.runUntil(s.now.Add(3500*millisecond), func() bool { return s.client.getStats().Paths[1].Suspect }) {
			t.Errorf("seed %d: the spare is not suspect after 3.5 s", seed)
		}
	}
}

func TestFrozenRelayDoesNotDelayTheNextDetection(t *testing.T) {
	s := newConnectedSimulator(1, goodLink)
	s.startChat(100 * millisecond)
	s.runFor(time.Second)
	// The acknowledgements that are under way arrive 20 s late, and are the last.
	s.paths[0].down.frozenUntil = s.now.Add(20 * time.Second)
	s.runFor(500 * millisecond)
	s.paths[0].dropSilently()
	s.runFor(22 * time.Second)
	if !s.client.getStats().NeedsPath {
		t.Error("NeedsPath is false 2.5 s after the last acknowledgement")
	}
}

func TestUploadRecoversFromLongRandomLoss(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 80 * millisecond, rate: 2 * megabit, queue: 300 * millisecond}
	for _, lossShare := range []float64{0.15, 0.4} {
		for seed := range uint64(4) {
			s := newAccessSimulator(seed, access, access, wideRelay, 2)
			d := s.startTransfer(1<<30, 0, true)
			s.runFor(5 * time.Second)
			s.uplink.lossShare, s.downlink.lossShare = lossShare, lossShare
			s.runFor(40 * time.Second)
			s.uplink.lossShare, s.downlink.lossShare = 0, 0
			s.runFor(10 * time.Second)
			if share := s.measureShare(d, 2*time.Second); share < 0.8 {
				t.Errorf("seed %d: 10 s after a loss of %.2f the upload uses %.2f of the capacity, expected 0.8", seed, lossShare, share)
			}
		}
	}
}
