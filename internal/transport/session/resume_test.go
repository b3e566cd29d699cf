package session

import (
	"testing"
	"time"
)

// startOneWayOutage leaves one direction of the first path working, and then adds paths
// that fail in one direction around the end of their hellos, as congested ones do.
func startOneWayOutage(s *simulator, lastAttachAt instant) {
	cutOneDirection := func(path *simulatedPath, remainingBytes int) {
		link := path.up
		if s.drawBool(0.5) {
			link = path.down
		}
		link.remainingBytes, link.handleCut = remainingBytes, func() {}
	}
	cutOneDirection(s.paths[0], 0)
	for attachAt := s.now + s.drawDuration(30*time.Second); attachAt < lastAttachAt; attachAt += s.drawDuration(30 * time.Second) {
		s.scheduleAt(attachAt, func() {
			if path := s.addPath(goodLink, 0); path != nil {
				cutOneDirection(path, helloSize+s.random.IntN(20))
			}
		})
	}
}

func TestOneWayPathsNeverBreakASessionSoonAfterItsLastByte(t *testing.T) {
	for seed := range uint64(300) {
		s := newConnectedSimulator(seed, goodLink)
		if seed%2 == 0 {
			s.startChat()
		} else {
			s.startDownload(1<<30, 2e3)
		}
		s.runFor(5 * time.Second)
		startOneWayOutage(s, s.now+55*time.Second)
		var receivedBytes uint64
		lastByteAt := s.now
		s.runUntil(time.Hour, func() bool {
			if total := s.client.counters.PayloadBytesReceived + s.server.counters.PayloadBytesReceived; total > receivedBytes {
				receivedBytes, lastByteAt = total, s.now
			}
			return s.client.err != nil && s.server.err != nil
		})
		client, server := s.client.endedAt-lastByteAt, s.server.endedAt-lastByteAt
		if min(client, server) < ResumeWindow-time.Second || client > server+15*time.Second {
			t.Fatalf("seed %d: after the last byte the client broke at %v and the server at %v", seed, client, server)
		}
	}
}

func TestPathThatArrivesAtTheEndOfTheClientsWindowIsAccepted(t *testing.T) {
	s := newConnectedSimulator(1, goodLink)
	d := s.startDownload(5e6, 100e3)
	s.runFor(5 * time.Second)
	s.paths[0].dropSilently()
	s.runFor(10 * time.Second)
	congestedLink := linkProfile{delay: 600 * time.Millisecond, rate: 100e3}
	s.scheduleAt(s.client.getResumeDeadline()-3*congestedLink.delay, func() {
		// The client's acknowledgement arrives 4 s late.
		path := s.addPath(congestedLink, 0)
		s.scheduleAfter(congestedLink.delay+100*time.Millisecond, func() { path.up.frozenUntil = s.now + 4*time.Second })
	})
	if !s.runUntil(time.Hour, d.isComplete) {
		t.Fatalf("the download did not complete: client: %v; server: %v", s.client.err, s.server.err)
	}
}

func TestInputThatWaitedThroughAPauseDoesNotRestartTheWindow(t *testing.T) {
	for _, pause := range []time.Duration{5 * time.Second, 40 * time.Second, 61 * time.Second} {
		s := newConnectedSimulator(1, goodLink)
		s.startDownload(1<<30, 100e3)
		s.runFor(5 * time.Second)
		s.paths[0].dropSilently()
		pausedAt := s.now
		// The server's timers do not run, and a ping waits in its socket.
		s.server.timerDeadline = never
		s.now += pause
		s.events = nil
		s.server.apply(func() { s.server.receive(s.server.paths[0], (&frame{kind: framePing}).appendHeader(nil)) })
		s.runFor(3 * ResumeWindow)
		if elapsed := s.server.endedAt - pausedAt; elapsed < ResumeWindow || elapsed > ResumeWindow+5*time.Second {
			t.Errorf("with a pause of %v the session broke %v after the outage began", pause, elapsed)
		}
	}
}
