package session

import (
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/wire"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// newTakeoverSimulator has a lossless link of 8 Mbit/s with a round trip of 400 ms, a standby and one wide relay.
func newTakeoverSimulator() (*simulator, *simulatedRelay) {
	s := newSimulator(1, Limits{})
	s.downlink.linkProfile = linkProfile{delay: 180 * millisecond, rate: 8 * megabit, queue: 300 * millisecond}
	s.uplink.linkProfile = s.downlink.linkProfile
	s.addStandby(budgetedFront)
	relay := s.addRelay(takeoverRelay)
	s.runFor(2 * time.Second)
	return s, relay
}

var takeoverRelay = linkProfile{delay: 20 * millisecond, rate: 20 * megabit, queue: 200 * millisecond}

func TestSilentHopMovesDataWithoutTheMargins(t *testing.T) {
	for _, rate := range []float64{audioRate, 0} {
		s, relay := newTakeoverSimulator()
		d := s.startDownload(1<<30, rate)
		s.runFor(10 * time.Second)
		d.longestGap = 0
		relay.vanish()
		s.runFor(3 * time.Second)
		if d.longestGap > 300*millisecond {
			t.Errorf("rate %v: the longest gap is %v, expected at most 300 ms", rate, d.longestGap)
		}
	}
}

func TestLiveHopKeepsDataOffTheFallbackInABurstOfLoss(t *testing.T) {
	s, _ := newTakeoverSimulator()
	s.startDownload(1<<30, audioRate)
	s.runFor(10 * time.Second)
	size := s.getFallbackBytes()
	s.downlink.lossShare = 1
	s.runFor(150 * millisecond)
	s.downlink.lossShare = 0
	s.runFor(3 * time.Second)
	if size = s.getFallbackBytes() - size; size > 0 {
		t.Errorf("the fallback path carried %d bytes, expected none", size)
	}
}

func TestOverloadedBridgeIgnoresASilentHop(t *testing.T) {
	s, relay := newTakeoverSimulator()
	s.client.isBridgeOverloaded, s.server.isBridgeOverloaded = true, true
	s.startDownload(1<<30, audioRate)
	s.runFor(10 * time.Second)
	size := s.getFallbackBytes()
	relay.vanish()
	s.runFor(2 * time.Second)
	if size = s.getFallbackBytes() - size; size > 0 {
		t.Errorf("the fallback path carried %d bytes, expected none", size)
	}
}

func TestReplacementsCarryATransferInTheirFirstRoundTrip(t *testing.T) {
	s, relay := newTakeoverSimulator()
	s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	relay.vanish()
	s.runFor(1500 * millisecond)
	replacements := []*simulatedRelay{s.addRelay(takeoverRelay), s.addRelay(takeoverRelay)}
	s.runFor(600 * millisecond)
	for index, replacement := range replacements {
		if size := replacement.down.senderPath.sentBytes; size < 80e3 {
			t.Errorf("replacement %d has been sent %d bytes after 0.6 s, expected at least 80,000", index, size)
		}
	}
}

func TestReplacementThatDeliversNothingLosesNoData(t *testing.T) {
	s, relay := newTakeoverSimulator()
	d := s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	relay.vanish()
	s.runFor(1500 * millisecond)
	d.longestGap = 0
	s.addRelay(takeoverRelay).down.remainingPackets = 0
	s.runFor(5 * time.Second)
	if gap := max(d.longestGap, s.now.Sub(d.latestAt)); gap > time.Second {
		t.Errorf("the longest gap is %v, expected at most 1 s", gap)
	}
}

func TestDownloadKeepsItsRateAcrossRelayLossesOnAThrottledUplink(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for seed := range uint64(3) {
		if stalls := measureThrottledTakeovers(seed, 3); slices.Max(stalls) > 5*time.Second {
			t.Errorf("seed %d: the stalls are %v, expected at most 5 s", seed, stalls)
		}
	}
}

func TestReceiverReportsAStoppedPathOfATransferOnAnother(t *testing.T) {
	for seed := range uint64(10) {
		s := newCleanSimulator(seed)
		s.startDownload(1<<30, 0)
		s.runFor(3*time.Second + s.drawDuration(time.Second))
		lostAt, path := s.now, s.paths[0].down.senderPath
		firstLostNumber := path.nextNumber
		s.paths[0].dropSilently()
		s.runUntil(lostAt.Add(time.Second), func() bool { return path.history.GetOldest().Number >= firstLostNumber })
		if delay := s.now.Sub(lostAt); delay > 310*millisecond {
			t.Errorf("seed %d: the packets that arrived were acknowledged %v after the loss, expected at most 310 ms", seed, delay)
		}
	}
}

func TestFallbackForgetsTheLossesOfItsLastUse(t *testing.T) {
	s, relay := newTakeoverSimulator()
	front := s.paths[0].relayUplink
	d := s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	relay.vanish()
	front.lossShare = 0.6
	s.runFor(4 * time.Second)
	relay = s.addRelay(takeoverRelay)
	s.runFor(10 * time.Second)
	front.lossShare = 0
	relay.vanish()
	readSize := d.readSize
	s.runFor(2 * time.Second)
	if size := d.readSize - readSize; float64(size) < budgetedFront.rate {
		t.Errorf("%d bytes were read in 2 s, expected at least half of the front's rate of %.0f", size, budgetedFront.rate)
	}
}

func TestTakeoverSendsNewDataBeforePacketsThatHaveArrived(t *testing.T) {
	s, relay := newTakeoverSimulator()
	s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	resentBytes, flightBytes := s.server.counters.ReinjectedBytes, relay.down.senderPath.history.GetBytesInFlight()
	relay.vanish()
	s.runFor(2 * time.Second)
	if size := int(s.server.counters.ReinjectedBytes - resentBytes); size > flightBytes/4 {
		t.Errorf("%d bytes of a flight of %d were resent, expected at most a quarter", size, flightBytes)
	}
}

func TestBridgeReportsTheSilentHopOfAnUpload(t *testing.T) {
	s, relay := newTakeoverSimulator()
	d := s.startTransfer(1<<30, 0, true)
	s.runFor(10 * time.Second)
	relay.vanish()
	lostAt, standby := s.now, s.paths[0].up.senderPath
	s.runUntil(lostAt.Add(time.Second), func() bool { return !standby.isUnused })
	if delay := s.now.Sub(lostAt); delay > 400*millisecond || d.readSize == 0 {
		t.Errorf("the client moved its upload of %d bytes %v after the loss, expected at most 400 ms", d.readSize, delay)
	}
}

func TestSpareThatVanishesTooCostsNoRoundTrip(t *testing.T) {
	for _, rate := range []float64{audioRate, 0} {
		s, relay := newTakeoverSimulator()
		spareLink := takeoverRelay
		spareLink.delay *= 2
		s.startDownload(1<<30, rate)
		s.runFor(10 * time.Second)
		spare := s.addRelay(spareLink)
		s.runUntil(s.now.Add(time.Second), spare.down.senderPath.isConfirmed)
		relay.vanish()
		spare.vanish()
		lostAt, standby := s.now, s.paths[0].down.senderPath
		s.runUntil(lostAt.Add(time.Second), func() bool { return !standby.isUnused })
		if delay := s.now.Sub(lostAt); delay > 420*millisecond {
			t.Errorf("rate %v: data moved to the fallback path %v after the loss, expected at most 420 ms", rate, delay)
		}
	}
}

func TestReportWithoutNewPacketsResendsTheOldestFirst(t *testing.T) {
	s, relay := newTakeoverSimulator()
	s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	path := relay.down.senderPath
	relay.vanish()
	s.runUntil(s.now.Add(time.Second), func() bool { return path.health == healthLate })
	s.server.apply(func() {
		ack := &wire.Ack{IsForeign: true, Path: path.id, Ranges: []wire.PacketRange{{Start: 0, End: 1}}}
		requireError(t, "the report", s.server.handleAck(s.paths[0].down.senderPath, ack), nil)
	})
	s.runFor(20 * millisecond)
	if oldest := path.history.GetOldest(); !oldest.Content.isRequeued {
		t.Errorf("the oldest packet %d has not been resent, and packet %d is next", oldest.Number, path.resendFrom)
	}
}

func TestUploadUsesAReplacementBeforeItsHelloIsAnswered(t *testing.T) {
	s, relay := newTakeoverSimulator()
	s.startTransfer(1<<30, 0, true)
	s.runFor(10 * time.Second)
	relay.vanish()
	s.runFor(1500 * millisecond)
	path := s.addRelay(takeoverRelay).up.senderPath
	s.runFor(150 * millisecond)
	if path.sentBytes < 20e3 || path.hasHello() {
		t.Errorf("%d bytes were sent and hasHello is %t, expected 20,000 and false", path.sentBytes, path.hasHello())
	}
}

func TestRetiringRelayIsKeptWhileItsReplacementIsLate(t *testing.T) {
	s, retiring := newTakeoverSimulator()
	s.startDownload(1<<30, 0)
	replacement := s.addRelay(takeoverRelay)
	s.runFor(10 * time.Second)
	s.client.apply(func() { s.client.retirePath(retiring.up.senderPath) })
	s.runFor(200 * millisecond)
	replacement.vanish()
	s.runFor(3 * time.Second)
	requireError(t, "the retiring path", retiring.up.senderPath.err, nil)
}

func TestSuspectFallbackIsProbedAtTheLossOfTheRelay(t *testing.T) {
	s, relay := newTakeoverSimulator()
	front, standby := s.paths[0].relayUplink, s.paths[0].down.senderPath
	d := s.startDownload(1<<30, 0)
	front.lossShare = 1
	s.runUntil(s.now.Add(2*time.Minute), func() bool { return standby.health == healthSuspect && standby.retryAt.Sub(s.now) > 3*time.Second })
	front.lossShare, d.longestGap = 0, 0
	relay.vanish()
	s.runFor(3 * time.Second)
	if gap := max(d.longestGap, s.now.Sub(d.latestAt)); gap > 1500*millisecond {
		t.Errorf("the longest gap is %v, expected at most 1.5 s", gap)
	}
}
