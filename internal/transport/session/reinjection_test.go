package session

import (
	"testing"
	"time"
)

// Audio frames are interactive and may exceed a path's cap, so on a slow path
// they can keep it full indefinitely.
func TestInteractiveFramesDoNotStarveTheirOwnReinjection(t *testing.T) {
	s := newConnectedSimulator(1, goodLink, goodLink)
	d := s.startDownload(1<<30, 12e3)
	s.runFor(3 * time.Second)
	s.paths[1].down.delay = 1200 * time.Millisecond
	s.paths[1].down.rate = 13e3
	s.runFor(2 * time.Second)
	s.paths[0].dropSilently()
	d.longestGap = 0
	s.runFor(7 * time.Second)
	if gap := max(d.longestGap, s.now-d.latestAt); gap > 2500*time.Millisecond {
		t.Errorf("longest gap is %v, expected at most 2.5 s", gap)
	}
}

func TestSaturatedSessionLimitsReinjection(t *testing.T) {
	const size = 3e6
	link := linkProfile{delay: goodLink.delay, rate: 50e3, lossRate: 0.02, recoveryTime: 600 * time.Millisecond}
	s := newConnectedSimulator(1, link, link, link)
	d := s.startDownload(size, 0)
	if !s.runUntil(time.Hour, d.isComplete) {
		t.Fatalf("%d of %v bytes arrived", d.readSize, size)
	}
	if share := float64(s.server.counters.ReinjectedBytes) / size; share > 2*reinjectionShare {
		t.Errorf("%.3f of the payload was reinjected, expected at most %v", share, 2*reinjectionShare)
	}
}

func TestPathIsNotRefilledAfterACarrierTimeout(t *testing.T) {
	s := newConnectedSimulator(1, goodLink, goodLink)
	s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	link := s.paths[0].down
	link.frozenUntil, link.rate = s.now+700*time.Millisecond, 30e3
	s.runFor(700 * time.Millisecond)
	position := link.senderPath.sentPosition
	s.runFor(500 * time.Millisecond)
	if size := link.senderPath.sentPosition - position; size > 2*initialCap {
		t.Errorf("%d bytes were sent in the 500 ms after the timeout, expected at most %d", size, 2*initialCap)
	}
}

func TestRetiringPathDeliversItsOwnData(t *testing.T) {
	s := newConnectedSimulator(1, goodLink, goodLink)
	d := s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	reinjectedBytes := s.server.counters.ReinjectedBytes
	d.longestGap = 0
	s.client.apply(func() { s.client.retirePath(s.paths[0].up.senderPath) })
	s.runFor(3 * time.Second)
	if size := s.server.counters.ReinjectedBytes - reinjectedBytes; size != 0 || len(s.server.paths) != 1 || d.longestGap > 150*time.Millisecond {
		t.Errorf("%d bytes reinjected, %d paths and a gap of %v; expected 0, 1 and at most 150 ms", size, len(s.server.paths), d.longestGap)
	}
}
