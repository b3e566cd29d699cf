package tunnel

import (
	"testing"
	"time"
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
		if delay := time.Since(lossTime); delay > maxDelay {
			t.Errorf("the stream opened %v after the loss of its owner, expected at most %v", delay, maxDelay)
		}
	})
}

func TestOpenThatReturnsTakesTheAnswerOfItsEarlierDial(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		const stepDuration = 8 * time.Second
		first, second := n.bridges[0], n.bridges[1]
		n.runChat(n.openStream(first.name, 5*time.Second), 2*time.Second)
		second.dialDuration.Store(int64(time.Minute))
		first.isFrozen.Store(true)
		time.AfterFunc(stepDuration, func() { first.isFrozen.Store(false) })
		time.AfterFunc(2*stepDuration, func() { second.isFrozen.Store(true) })
		n.openStream(first.name, 2*stepDuration+3*time.Second)
		if firstCount, secondCount := first.dialCount.Load()-1, second.dialCount.Load(); firstCount != 1 || secondCount != 1 {
			t.Errorf("the owners dialed %d and %d times, expected once each", firstCount, secondCount)
		}
	})
}
