package session

import (
	"slices"
	"testing"
	"time"
)

// A TCP connection with a long round trip and loss delivers in bursts. A message that waited for the path to
// be responsive would miss one burst in each direction.
func TestPathThatDeliversInRareBurstsTakesDataBetweenThem(t *testing.T) {
	const burstInterval, transitDelay = 28 * time.Second, 4 * time.Second
	s, relay, standby := newStandbySimulator(1, frontLink)
	s.losePath(relay, false)
	roundTrips := s.startChat(2 * time.Second)
	s.runFor(5 * time.Second)
	standby.up.route[1].delay, standby.relayUplink.delay = transitDelay, transitDelay
	for range 8 {
		standby.down.frozenUntil = s.now.Add(burstInterval)
		s.runFor(burstInterval / 2)
		standby.up.frozenUntil = s.now.Add(burstInterval)
		s.runFor(burstInterval / 2)
	}
	requireError(t, "the client", s.client.err, nil)
	if longest, limit := slices.Max((*roundTrips)[len(*roundTrips)/2:]), burstInterval*3/2+2*transitDelay; longest > limit {
		t.Errorf("an echo took %v, expected at most %v", longest, limit)
	}
	if stats := s.client.getStats().Paths[0]; stats.SlowReplyDelay < 2*transitDelay {
		t.Errorf("SlowReplyDelay is %v, expected at least %v", stats.SlowReplyDelay, 2*transitDelay)
	}
}

func TestNewPathIsKeptWhileThePeersPacketsArrive(t *testing.T) {
	s := newConnectedSimulator(1, relayLink)
	s.startChat(time.Second)
	s.losePath(s.paths[0], false)
	s.runFor(time.Second)
	slow := s.addPath(linkProfile{delay: 13500 * time.Millisecond})
	s.runFor(45 * time.Second)
	requireError(t, "the client's path", slow.up.senderPath.err, nil)
	requireError(t, "the server's path", slow.down.senderPath.err, nil)
}
