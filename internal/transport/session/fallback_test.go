package session

import (
	"slices"
	"testing"
	"time"
)

// audioRate is in bytes per second.
const audioRate = 10e3

// frontLink is the hop between a front and the owner.
var frontLink = linkProfile{delay: 10 * time.Millisecond}

// addStandby adds a fallback path over TCP, and waits for its handshake.
func (s *simulator) addStandby(profile linkProfile) *simulatedPath {
	path := s.addPathWithTraits(profile, PathTraits{IsFallback: true, IsReliable: true})
	s.runFor(3 * time.Second)
	return path
}

// newStandbySimulator has a lossless access link with a round trip of 200 ms, one relay and a standby.
func newStandbySimulator(seed uint64, front linkProfile) (s *simulator, relay, standby *simulatedPath) {
	s = newSimulator(seed, Limits{})
	s.downlink.linkProfile = linkProfile{delay: 100 * time.Millisecond, rate: 8 * megabit, queue: 300 * time.Millisecond}
	s.uplink.linkProfile = s.downlink.linkProfile
	s.connect(relayLink)
	return s, s.paths[0], s.addStandby(front)
}

var relayLink = linkProfile{delay: 30 * time.Millisecond, rate: 5 * megabit, queue: 100 * time.Millisecond}

func (s *simulator) getFallbackBytes() uint64 {
	return s.client.counters.FallbackBytesSent + s.server.counters.FallbackBytesSent
}

func (s *simulator) getFrameBytes() uint64 {
	return s.client.counters.FrameBytesSent + s.server.counters.FrameBytesSent
}

func TestUnusedFallbackCarriesOnlyRareProbes(t *testing.T) {
	s, _, standby := newStandbySimulator(1, frontLink)
	size, writeCount := s.getFallbackBytes(), standby.up.writeCount+standby.down.writeCount
	s.startChat(time.Second)
	s.startDownload(30<<20, 0)
	s.startTransfer(5<<20, 0, true)
	s.runFor(5 * time.Minute)
	size, writeCount = s.getFallbackBytes()-size, standby.up.writeCount+standby.down.writeCount-writeCount
	if writeCount < 18 || writeCount > 20 || size > 300 {
		t.Errorf("the fallback path carried %d bytes in %d writes, expected one probe and one reply in 30 s", size, writeCount)
	}
	if stats := s.client.getStats(); stats.IsUsingFallback || stats.NeedsPath || !stats.Paths[1].IsFallback || !stats.Paths[1].IsHealthy() {
		t.Errorf("the client's stats are %+v", stats)
	}
}

func TestBurstsOfLossLeaveDataOnTheRelay(t *testing.T) {
	var fallbackBytes, frameBytes uint64
	for seed := range uint64(20) {
		s := newMobileSimulator(seed, 1)
		s.addStandby(frontLink)
		fallbackBytes -= s.getFallbackBytes()
		s.startDownload(1<<30, audioRate)
		s.runFor(time.Minute)
		fallbackBytes, frameBytes = fallbackBytes+s.getFallbackBytes(), frameBytes+s.getFrameBytes()
	}
	if share := float64(fallbackBytes) / float64(frameBytes); share > 0.005 {
		t.Errorf("the fallback path carried %.2f%% of the bytes, expected at most 0.5%%", 100*share)
	}
}

func TestFallbackCarriesDataOnlyUntilARelayDelivers(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		for _, isSilent := range []bool{false, true} {
			s, relay, _ := newStandbySimulator(1, frontLink)
			audio := s.startTransfer(1<<30, audioRate, isUpload)
			s.runFor(10 * time.Second)
			s.losePath(relay, isSilent)
			s.runFor(3 * ResumeWindow)
			if stats := s.client.getStats(); audio.longestGap > 700*time.Millisecond || !stats.IsUsingFallback || !stats.NeedsPath || stats.ResumeTimeLeft != 0 {
				t.Errorf("isUpload %t, isSilent %t: the longest gap is %v, and the stats are %+v", isUpload, isSilent, audio.longestGap, stats)
			}
			s.addPath(relayLink)
			s.runFor(time.Second)
			size := s.getFallbackBytes()
			s.runFor(20 * time.Second)
			if size = s.getFallbackBytes() - size; size > 0 || s.now.Sub(audio.latestAt) > 100*time.Millisecond || s.client.getStats().IsUsingFallback {
				t.Errorf("isUpload %t, isSilent %t: the fallback path carried %d bytes beside a relay; the last read was at %v", isUpload, isSilent, size, audio.latestAt)
			}
		}
	}
}

func TestRetiringRelayIsKeptBesideAFallback(t *testing.T) {
	s, relay, _ := newStandbySimulator(1, frontLink)
	s.startDownload(1<<30, audioRate)
	size := s.getFallbackBytes()
	s.client.apply(func() { s.client.retirePath(relay.up.senderPath) })
	s.runFor(20 * time.Second)
	if size = s.getFallbackBytes() - size; relay.up.senderPath.err != nil || size > 0 {
		t.Errorf("the relay's path ended with %v, and the fallback path carried %d bytes", relay.up.senderPath.err, size)
	}
}

func TestDeadFallbackDoesNotExtendTheResumeWindow(t *testing.T) {
	for _, deadline := range []time.Duration{65 * time.Second, 75 * time.Second} {
		s, relay, standby := newStandbySimulator(1, frontLink)
		if deadline == 65*time.Second {
			s.startChat(200 * time.Millisecond)
		}
		s.runFor(time.Minute)
		relay.dropSilently()
		standby.dropSilently()
		s.runFor(ResumeWindow)
		requireError(t, "the client after the resume window", s.client.err, nil)
		s.runFor(deadline - ResumeWindow)
		requireError(t, "the client at its deadline", s.client.err, ErrResumeTimeout)
	}
}

func TestReliablePathSendsNothingTwice(t *testing.T) {
	for _, isFallback := range []bool{false, true} {
		s := newMobileSimulator(3, 0)
		path := s.addPathWithTraits(frontLink, PathTraits{IsFallback: isFallback, IsReliable: true})
		s.startChat(time.Second)
		s.startDownload(1<<30, 0)
		s.runFor(time.Minute)
		for _, counters := range []Counters{s.client.counters, s.server.counters} {
			if size := counters.DuplicatedBytes + counters.ReinjectedBytes; size > 0 || counters.PayloadBytesReceived == 0 {
				t.Errorf("isFallback %t: the counters are %+v, expected no resent byte", isFallback, counters)
			}
		}
		if size := len(path.up.transcript[0].Payload); size != simulatedOptions.MinPacketSize {
			t.Errorf("isFallback %t: the hello has %d bytes, expected no probe for a larger size", isFallback, size)
		}
	}
}

func TestSessionAdaptsToAFrontsShare(t *testing.T) {
	for _, rate := range []float64{8e3, 30e3, 125e3} {
		front := frontLink
		front.policerRate, front.bucketSize = rate, max(rate/5, 4e3)
		s, relay, standby := newStandbySimulator(1, front)
		roundTrips, d := s.startChat(time.Second), s.startDownload(1<<30, 0)
		s.runFor(10 * time.Second)
		s.losePath(relay, true)
		s.runFor(10 * time.Second)
		readSize, sentBytes, firstIndex := d.readSize, standby.relayUplink.sentBytes, len(*roundTrips)
		s.runFor(time.Minute)
		goodputShare, offeredShare := float64(d.readSize-readSize)/60/rate, float64(standby.relayUplink.sentBytes-sentBytes)/60/rate
		if slowest := slices.Max((*roundTrips)[firstIndex:]); goodputShare < 0.8 || offeredShare > 1.25 || slowest > time.Second {
			t.Errorf("at %v bytes per second: goodput is %.2f of that, %.2f is sent, and the slowest message takes %v", rate, goodputShare, offeredShare, slowest)
		}
	}
}

func TestOverloadedOwnerMovesNoDataToTheFallback(t *testing.T) {
	s, relay, _ := newStandbySimulator(1, frontLink)
	s.client.isBridgeOverloaded, s.server.isBridgeOverloaded = true, true
	s.startDownload(1<<30, audioRate)
	s.runFor(5 * time.Second)
	size := s.getFallbackBytes()
	relay.down.frozenUntil = s.now.Add(2 * time.Second)
	s.runFor(5 * time.Second)
	if size = s.getFallbackBytes() - size; size > 0 {
		t.Errorf("the fallback path carried %d bytes", size)
	}
}

func TestRelayTakesATransferOverAtTheFallbacksRate(t *testing.T) {
	s, relay, _ := newStandbySimulator(1, budgetedFront)
	d := s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	s.losePath(relay, true)
	s.runFor(2 * time.Second)
	path := s.addPath(relayLink)
	s.runUntil(s.now.Add(time.Second), func() bool { return path.down.senderPath.isConfirmed() })
	readSize := d.readSize
	s.runFor(time.Second)
	if rate := float64(d.readSize - readSize); rate < 1.5*budgetedFront.rate {
		t.Errorf("the first second on the relay delivers %.0f bytes, expected 1.5 times the front's %.0f", rate, budgetedFront.rate)
	}
}

func TestReplyFollowsAMessageOntoTheFallback(t *testing.T) {
	s, relay, _ := newStandbySimulator(1, frontLink)
	roundTrips := s.startChat(time.Second)
	s.runFor(10500 * time.Millisecond)
	s.losePath(relay, true)
	s.runFor(5 * time.Second)
	if stall := slices.Max(*roundTrips) - getPercentile(*roundTrips, 50); stall > 700*time.Millisecond {
		t.Errorf("the loss delayed a message by %v, expected one endpoint's detection of at most 0.7 s", stall)
	}
}

func TestReliablePathRepeatsItsHelloOnlyIfThatWasDropped(t *testing.T) {
	for isDropped, expectedCount := range map[bool]int{false: 1, true: 2} {
		s := newSimulator(1, Limits{})
		path := s.addPathWithTraits(frontLink, PathTraits{IsFallback: true, IsReliable: true})
		path.up.frozenUntil = s.now.Add(3 * time.Second)
		if isDropped {
			path.up.sizeLimit = 0
			s.scheduleAfter(time.Millisecond, func() { path.up.sizeLimit = maxPacketSize })
		}
		s.runFor(4 * time.Second)
		if count := countLargePackets(path.up); count != expectedCount || !s.client.isConfirmed {
			t.Errorf("isDropped %t: the client sent %d hellos and isConfirmed is %t, expected %d and true", isDropped, count, s.client.isConfirmed, expectedCount)
		}
	}
}
