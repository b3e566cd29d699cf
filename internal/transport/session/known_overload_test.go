package session

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

// countChatWrites returns how often a client that chats every 5 s writes in two minutes to a bridge that reads its
// input once in inputDelay. With an inputDelay of 0 the bridge is not overloaded.
func countChatWrites(inputDelay time.Duration) int {
	s := newConnectedSimulator(1, goodLink)
	s.client.isBridgeOverloaded, s.server.isBridgeOverloaded, s.server.inputDelay = inputDelay > 0, inputDelay > 0, inputDelay
	s.startChat(5 * time.Second)
	s.runFor(5 * time.Second)
	up := s.paths[0].up
	startCount := up.writeCount
	for endTime := s.now.Add(2 * time.Minute); s.now < endTime; s.runFor(max(inputDelay, time.Second)) {
		up.frozenUntil = s.now.Add(inputDelay - 10*time.Millisecond)
	}
	return up.writeCount - startCount
}

// Downloads keep their proportion of a bridge's CPU only if the sessions' other work falls with that CPU.
func TestSessionsFixedCostFallsToAQuarterAtFourTimesABridgesCapacity(t *testing.T) {
	timelyCount, overloadedCount := countChatWrites(0), countChatWrites(4*time.Second)
	knownbug.ExpectFailure(t, "bridge-collapses-past-its-cpu", func() error {
		if overloadedCount > timelyCount/4 {
			return fmt.Errorf("a bridge that is 4 s behind got %d writes, expected a quarter of a timely one's %d", overloadedCount, timelyCount)
		}
		return nil
	})
}
