package session

import (
	"testing"
	"time"
)

// measureRate returns the bytes per second that d delivers in the next duration.
func (s *simulator) measureRate(d *download, duration time.Duration) float64 {
	readSize := d.readSize
	s.runFor(duration)
	return float64(d.readSize-readSize) / duration.Seconds()
}

func TestFallbackAddsToANarrowReplacementForSomeSeconds(t *testing.T) {
	s, relay := newTakeoverSimulator()
	d := s.startDownload(1<<30, 0)
	s.runFor(5 * time.Second)
	earlierRate := s.measureRate(d, 5*time.Second)
	relay.vanish()
	s.runFor(1500 * millisecond)
	narrow := takeoverRelay
	narrow.rate = 1.5 * megabit
	s.addRelay(narrow)
	s.runFor(time.Second)
	if rate := s.measureRate(d, 4*time.Second); rate < earlierRate/3 {
		t.Errorf("the rate is %.0f bytes per second, expected a third of the earlier %.0f", rate, earlierRate)
	}
	s.runFor(10 * time.Second)
	size := s.getFallbackBytes()
	s.runFor(15 * time.Second)
	if size = s.getFallbackBytes() - size; size > 100 {
		t.Errorf("the fallback path carried %d bytes from 16 s after the loss, expected only a probe", size)
	}
}

func TestFadeOfTheAccessLinkLeavesDataOnTheRelay(t *testing.T) {
	s, _ := newTakeoverSimulator()
	s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	fallbackBytes, frameBytes := s.getFallbackBytes(), s.getFrameBytes()
	s.downlink.rate /= 4
	s.runFor(15 * time.Second)
	if share := float64(s.getFallbackBytes()-fallbackBytes) / float64(s.getFrameBytes()-frameBytes); share > 0.01 {
		t.Errorf("the fallback path carried %.1f%% of the bytes, expected at most 1%%", 100*share)
	}
}

func TestRelayTakesOverFromAFallbackThatDeliversATrickle(t *testing.T) {
	s, relay := newTakeoverSimulator()
	d := s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	relay.vanish()
	front := s.paths[0].relayUplink
	front.rate, front.queue = 20e3, time.Minute
	s.runFor(1500 * millisecond)
	s.addRelay(takeoverRelay)
	if rate := s.measureRate(d, 2*time.Second); rate < 5*front.rate {
		t.Errorf("the rate is %.0f bytes per second, expected five times the front's %.0f", rate, front.rate)
	}
}

func TestReplacementDoesNotInheritTheWaitOfAFallback(t *testing.T) {
	s, relay := newTakeoverSimulator()
	s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	relay.vanish()
	front := s.paths[0].relayUplink
	front.rate, front.queue = 80e3, time.Minute
	s.runFor(3 * time.Second)
	standbyRTT, rtt := s.paths[0].down.senderPath.rtt, s.addRelay(takeoverRelay).down.senderPath.rtt.Smoothed
	if rtt > 2*standbyRTT.Min || rtt >= standbyRTT.Smoothed {
		t.Errorf("the new path starts with a round trip of %v, expected at most twice the least of %+v", rtt, standbyRTT)
	}
}

func TestFallbackAddsToARelayThatIsPolicedInMidUse(t *testing.T) {
	s, relay := newTakeoverSimulator()
	s.downlink.rate /= 2
	d := s.startDownload(1<<30, 0)
	s.runFor(5 * time.Second)
	earlierRate := s.measureRate(d, 5*time.Second)
	relay.relayUplink.policerRate, relay.relayUplink.bucketSize = 256*kilobit, 8000
	s.runFor(2 * time.Second)
	rate, stats := s.measureRate(d, 4*time.Second), s.client.getStats()
	if relayRate := stats.SendRate + stats.ReceiveRate - stats.ShortfallRate; rate < earlierRate/3 || relayRate > 2*relay.relayUplink.policerRate {
		t.Errorf("the rate is %.0f bytes per second and the relay's %.0f, expected a third of the earlier %.0f and the policer's", rate, relayRate, earlierRate)
	}
}

func TestFallbackDoesNotOutrunANarrowRelayThatIsOftenLate(t *testing.T) {
	s := newSimulator(1, Limits{})
	s.downlink.linkProfile = linkProfile{delay: 50 * millisecond, rate: 20 * megabit, queue: 100 * millisecond}
	s.uplink.linkProfile = s.downlink.linkProfile
	// This front has the rate that a carrier saves while it is unused.
	s.addStandby(linkProfile{delay: 16 * millisecond, rate: 10 * megabit, queue: 250 * millisecond})
	relay := s.addPath(linkProfile{delay: 400 * millisecond, rate: 400 * kilobit, queue: 500 * millisecond})
	s.runFor(5 * time.Second)
	s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	fallbackBytes, frameBytes := s.getFallbackBytes(), s.getFrameBytes()
	for range 10 {
		relay.relayUplink.busyUntil = max(relay.relayUplink.busyUntil, s.now).Add(900 * millisecond)
		relay.relayUplink.queue = 2 * time.Second
		s.runFor(6 * time.Second)
	}
	share := float64(s.getFallbackBytes()-fallbackBytes) / float64(s.getFrameBytes()-frameBytes)
	if share == 0 || share > 0.4 {
		t.Errorf("the fallback path carried %.0f%% of the bytes, expected some and at most 40%%", 100*share)
	}
}
