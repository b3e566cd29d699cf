package session

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

func TestServerSendsNoProbesWhileItsInputWaits(t *testing.T) {
	s := newConnectedSimulator(1, goodLink)
	s.startDownload(1<<30, audioRate)
	s.runFor(5 * time.Second)
	s.server.inputDelay = time.Second
	s.paths[0].up.frozenUntil = s.now.Add(time.Second)
	if s.runUntil(s.now.Add(2*time.Second), func() bool { return s.server.paths[0].health != healthResponsive }) {
		t.Error("the server blamed its path for acknowledgements that it had not read")
	}
}

func TestTimerThatWaitedForItsTurnIsNoPause(t *testing.T) {
	for _, inputDelay := range []time.Duration{0, 3 * time.Second} {
		s := newConnectedSimulator(1, goodLink)
		s.runFor(time.Second)
		s.server.inputDelay, s.server.deadline, s.server.timerDeadline = inputDelay, s.now, monotime.LongAgo
		s.paths[0].up.frozenUntil = s.now.Add(4 * time.Second)
		s.runFor(3 * time.Second)
		if s.server.apply(func() {}); s.server.isConfirmed != (inputDelay > 0) {
			t.Errorf("with an inputDelay of %v, isConfirmed is %t after a timer that was 3 s late", inputDelay, s.server.isConfirmed)
		}
	}
}

func TestClientSendsAnOverloadedBridgeAboutAsMuchAsATimelyOne(t *testing.T) {
	countWrites := func(isOverloaded bool) int {
		s := newConnectedSimulator(1, goodLink)
		s.client.isBridgeOverloaded, s.server.isBridgeOverloaded = isOverloaded, isOverloaded
		s.startChat(2 * time.Second)
		s.runFor(5 * time.Second)
		up := s.paths[0].up
		startCount := up.writeCount
		for range 60 {
			if isOverloaded {
				up.frozenUntil = s.now.Add(900 * time.Millisecond)
			}
			s.runFor(time.Second)
		}
		return up.writeCount - startCount
	}
	if overloadedCount, timelyCount := countWrites(true), countWrites(false); overloadedCount > timelyCount*5/4 {
		t.Errorf("a bridge that reads once a second got %d writes, and a timely one %d", overloadedCount, timelyCount)
	}
}
