package tunnel

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestMovedOpenLeavesASecondOwnerThatIsLost(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		const stepDuration, maxDelay = 8 * time.Second, 10 * time.Second
		first, second := n.bridges[0], n.bridges[1]
		n.runChat(n.openStream(first.name, 5*time.Second), 2*time.Second)
		for _, bridge := range n.bridges {
			bridge.dialDuration.Store(int64(time.Minute))
		}
		time.AfterFunc(stepDuration, func() { first.isFrozen.Store(true) })
		time.AfterFunc(2*stepDuration, func() { first.isFrozen.Store(false) })
		time.AfterFunc(3*stepDuration, func() {
			second.isFrozen.Store(true)
			first.dialDuration.Store(0)
		})
		lossTime := time.Now().Add(3 * stepDuration)
		n.openStream(first.name, 2*time.Minute)
		if count := second.dialCount.Load(); count != 1 {
			t.Fatalf("the second owner dialed %d times, expected once", count)
		}
		knownbug.ExpectFailure(t, "moved-open-waits-for-a-lost-owner", func() error {
			if delay := time.Since(lossTime); delay > maxDelay {
				return fmt.Errorf("the stream opened %v after the loss of its owner, expected at most %v", delay, maxDelay)
			}
			return nil
		})
	})
}
