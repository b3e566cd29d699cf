package session

import (
	"testing"
	"time"
)

func TestClientAddsFewPacketsToTheQueueAfterAnOutage(t *testing.T) {
	countWrites := func(queueDelay time.Duration) (count int) {
		for seed := range uint64(10) {
			s := newConnectedSimulator(seed, goodLink)
			s.startChat(time.Second)
			s.runFor(5 * time.Second)
			s.uplink.lossShare, s.downlink.lossShare = 1, 1
			s.runFor(10 * time.Second)
			s.uplink.lossShare, s.downlink.lossShare = 0, 0
			s.runFor(1500 * time.Millisecond)
			s.uplink.delay += queueDelay
			startCount := s.paths[0].up.writeCount
			s.runFor(4 * time.Second)
			count += s.paths[0].up.writeCount - startCount
		}
		return count
	}
	if queuedCount, timelyCount := countWrites(700*time.Millisecond), countWrites(0); queuedCount > timelyCount {
		t.Errorf("the clients made %d writes behind a queue of 0.7 s, and %d without it", queuedCount, timelyCount)
	}
}
