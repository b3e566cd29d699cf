package session

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestSlowRendezvousAfterAnOutageOfJustUnderAMinute(t *testing.T) {
	knownbug.ExpectFailure(t, "resume-grace-too-short", func() error { return resumeAfterOutage(59*time.Second, 6*time.Second) })
}

// No rule can save the first session and still report the second one's break in time.
func TestQueueOfOverAMinuteLooksLikeACutUplink(t *testing.T) {
	run := func(isUplinkCut bool) *simulatedEndpoint {
		s := newSimulator(1, Limits{})
		s.downlink.linkProfile = linkProfile{rate: 8 * megabit, queue: 500 * time.Millisecond}
		s.connect(linkProfile{delay: 200 * time.Millisecond})
		s.startDownload(1<<30, 2e6)
		s.runFor(10 * time.Second)
		s.downlink.rate, s.downlink.queue = 0.032*megabit, 100*time.Second
		if isUplinkCut {
			s.paths[0].up.remainingPackets = 0
		}
		s.runFor(65 * time.Second)
		requireError(t, "the client", s.client.err, ErrResumeTimeout)
		return s.client
	}
	if queued, cut := run(false), run(true); queued.counters != cut.counters || queued.endedAt != cut.endedAt {
		t.Errorf("behind the queue the client ended at %v with %+v, and with its uplink cut at %v with %+v", queued.endedAt, queued.counters, cut.endedAt, cut.counters)
	}
}
