package session

import (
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
