package session

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestSlowRendezvousAfterAnOutageOfJustUnderAMinute(t *testing.T) {
	knownbug.ExpectFailure(t, "resume-grace-too-short", func() error { return resumeAfterOutage(59*time.Second, 6*time.Second) })
}

func TestQueueOfOverAMinuteBreaksNoSession(t *testing.T) {
	s := newSimulator(1, Limits{})
	s.downlink.linkProfile = linkProfile{rate: 8 * megabit, queue: 500 * time.Millisecond}
	s.connect(linkProfile{delay: 200 * time.Millisecond})
	s.startDownload(1<<30, 2e6)
	s.runFor(10 * time.Second)
	s.downlink.rate, s.downlink.queue = 0.032*megabit, 100*time.Second
	s.runFor(90 * time.Second)
	knownbug.ExpectFailure(t, "resume-window-edges", func() error { return cmp.Or(s.client.err, s.server.err) })
}

func TestBusyClientOnASlowLinkReportsWithin65Seconds(t *testing.T) {
	slowLink := goodLink
	slowLink.delay = 700 * time.Millisecond
	s := newConnectedSimulator(1, slowLink)
	s.startChat(200 * time.Millisecond)
	s.runFor(20 * time.Second)
	s.paths[0].dropSilently()
	s.runFor(65 * time.Second)
	knownbug.ExpectFailure(t, "resume-grace-too-short", func() error {
		if s.client.err == nil {
			return errors.New("the client has reported no break after 65 s")
		}
		return nil
	})
}
