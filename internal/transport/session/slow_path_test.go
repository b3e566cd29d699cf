package session

import (
	"testing"
	"time"
)

// startSlowChat returns a session that has been fast, and whose only path has had a round trip of 8 s for 30 s.
func startSlowChat() *simulator {
	s := newConnectedSimulator(1, goodLink)
	s.timeDownload(1 << 20)
	s.startChat(500 * time.Millisecond)
	s.paths[0].relayUplink.delay, s.paths[0].up.route[1].delay = 4*time.Second, 4*time.Second
	s.runFor(30 * time.Second)
	return s
}

func TestUnansweredHellosDoNotFillAQueue(t *testing.T) {
	s := newConnectedSimulator(1, goodLink)
	s.timeDownload(1 << 20)
	s.paths[0].dropSilently()
	s.runFor(maxRecentAge + time.Second)
	sentBytes, duration := s.server.counters.FrameBytesSent, 20*time.Second
	for range 3 {
		s.addPath(goodLink).dropSilently()
	}
	s.runFor(duration)
	// A TCP connection with a round trip of 8 s and 3% loss carries about this much.
	if rate := float64(s.server.counters.FrameBytesSent-sentBytes) / duration.Seconds(); rate > 1300 {
		t.Fatalf("the server sent %.0f bytes per second, expected at most 1300", rate)
	}
}

func TestSlowPathIsNotLateBeforeItsUsualReply(t *testing.T) {
	s := startSlowChat()
	path := s.paths[0].up.senderPath
	if s.runUntil(s.now.Add(30*time.Second), func() bool { return path.health != healthResponsive }) {
		t.Fatalf("the path has health %d although its replies take a constant %v", path.health, path.replyDelay)
	}
}

func TestNewPathOfASlowSessionOutlastsAStall(t *testing.T) {
	s := startSlowChat()
	added := s.addPath(goodLink)
	added.up.frozenUntil, added.down.frozenUntil = s.now.Add(40*time.Second), s.now.Add(40*time.Second)
	s.runFor(45 * time.Second)
	if path := added.up.senderPath; path.err != nil || !path.isConfirmed() {
		t.Fatalf("the new path has error %v and isConfirmed %t, expected nil and true", path.err, path.isConfirmed())
	}
}
