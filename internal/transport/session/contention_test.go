package session

import (
	"testing"
	"time"
)

// newLossySimulator has the link and relays of the lab's heavy-loss.yaml.
func newLossySimulator(seed uint64, lossShare float64, pathCount int) *simulator {
	downlink := linkProfile{delay: 70 * millisecond, rate: 20 * megabit, queue: 100 * millisecond, lossShare: lossShare}
	uplink := downlink
	uplink.rate = 5 * megabit
	return newAccessSimulator(seed, downlink, uplink, linkProfile{delay: 35 * millisecond, rate: 10 * megabit, queue: 100 * millisecond}, pathCount)
}

// measureRecovery returns the share of an uplink that an upload uses during 40 s of loss, and the
// time after it until a second has a share of 0.7.
func measureRecovery(seed uint64, lossShare float64) (share float64, duration time.Duration) {
	access := linkProfile{delay: 80 * millisecond, rate: 2 * megabit, queue: 300 * millisecond}
	s := newAccessSimulator(seed, access, access, wideRelay, 2)
	d := s.startTransfer(1<<30, 0, true)
	s.runFor(5 * time.Second)
	s.uplink.lossShare, s.downlink.lossShare = lossShare, lossShare
	share = s.measureShare(d, 40*time.Second)
	s.uplink.lossShare, s.downlink.lossShare = 0, 0
	for duration = time.Second; duration < time.Minute && s.measureShare(d, time.Second) < 0.7; {
		duration += time.Second
	}
	return share, duration
}

// measureContention returns the share of the client's downlink that a download gets beside a TCP download,
// which starts headStart earlier.
func measureContention(s *simulator, isBBR bool, headStart time.Duration) float64 {
	var d *download
	s.scheduleAfter(max(headStart, 0), func() { d = s.startDownload(1<<40, 0) })
	s.scheduleAfter(max(-headStart, 0), func() {
		if returnLink := s.newLink(linkProfile{delay: s.downlink.delay + 20*millisecond}); isBBR {
			s.startBBRFlow(s.downlink, returnLink)
		} else {
			s.startCubicFlow(s.downlink, returnLink)
		}
	})
	s.runFor(10 * time.Second)
	return s.measureShare(d, time.Minute)
}

func TestDownloadFillsALinkWithHeavyRandomLoss(t *testing.T) {
	t.Parallel()
	for seed, lossShare := range []float64{0.15, 0.2, 0.25} {
		s := newLossySimulator(uint64(seed), lossShare, 3)
		d := s.startDownload(1<<40, 0)
		s.runFor(5 * time.Second)
		if share := s.measureShare(d, 5*time.Second); share < 0.8 || s.server.getThrottleMargin() > 0 {
			t.Errorf("at a loss of %.2f the download uses %.2f of the capacity, with a throttle margin of %v; expected 0.8 and none", lossShare, share, s.server.getThrottleMargin())
		}
	}
}

func TestUploadIsAtItsRateSoonAfterHeavyLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		if share, duration := measureRecovery(seed, 0.25); share < 0.7 || duration > 3*time.Second {
			t.Errorf("seed %d: the share during the loss is %.2f and the recovery takes %v, expected 0.7 and 3 s", seed, share, duration)
		}
	}
}

func TestDownloadSharesItsLinkWithTCP(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isBBR    bool
		queue    time.Duration
		minShare float64
	}{{true, 100 * millisecond, 0.3}, {true, 500 * millisecond, 0.4}, {false, 500 * millisecond, 0.4}} {
		const delay = 50 * millisecond
		s := newAccessSimulator(1, linkProfile{delay: delay, jitter: millisecond, rate: 8 * megabit, queue: test.queue}, linkProfile{delay: delay}, wideRelay, 2)
		if share := measureContention(s, test.isBBR, 5*time.Second); share < test.minShare || share > 0.65 {
			t.Errorf("%+v: the download gets %.2f of the link, expected at most 0.65", test, share)
		}
	}
}

// A queue of two packets hardly shows, and the volunteer's upload overflows it at any rate of the download.
func TestOverflowAtARelayIsNotTakenForRandomLoss(t *testing.T) {
	t.Parallel()
	const seedCount = 10
	relay := linkProfile{delay: 10 * millisecond, jitter: millisecond, rate: megabit, queue: 25 * millisecond}
	var meanShare float64
	for seed := range uint64(seedCount) {
		share, _ := measureVolunteer(seed, linkProfile{delay: 75 * millisecond}, relay, 1, 1, 10*time.Second)
		meanShare += share / seedCount
	}
	if meanShare < 0.55 {
		t.Errorf("the volunteer's upload keeps %.2f, expected 0.55", meanShare)
	}
}

func TestPolicerOfUDPDoesNotBoundATCPPath(t *testing.T) {
	access := linkProfile{delay: 50 * millisecond, rate: 5 * megabit, queue: 100 * millisecond}
	s := newAccessSimulator(1, access, access, linkProfile{delay: wideRelay.delay, policerRate: 0.256 * megabit, bucketSize: 16e3}, 1)
	s.addStandby(wideRelay)
	d := s.startDownload(1<<30, 0)
	s.runFor(10 * time.Second)
	s.losePath(s.paths[0], false)
	s.runFor(1500 * millisecond)
	if share := s.measureShare(d, time.Second); share < 0.7 {
		t.Errorf("1.5 s after the move the download uses %.2f of the capacity, expected 0.7", share)
	}
}
