package bridge

import (
	"context"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/test/testutil/faketime"
)

func TestHandshakesAreThrottledByCPUTime(t *testing.T) {
	const duration = 10 * time.Second
	for name, test := range map[string]struct {
		isThrottled        bool
		cpuPercent         int
		minCount, maxCount int
	}{
		"not throttled": {false, 0, taskQueueSize, taskQueueSize},
		// 200 ms and 2 s of CPU time admit 50 and 500 handshakes.
		"2% of a core":  {true, 2, throttledBurst + 48, throttledBurst + 52},
		"20% of a core": {true, 20, throttledBurst + 498, throttledBurst + 502},
		// Each wait ends after about half of maxThrottleDuration.
		"no CPU time": {true, 0, throttledBurst + 10, throttledBurst + 21},
	} {
		faketime.RunTest(t, func(t *testing.T) {
			queue, count := newTaskQueue(), 0
			for range taskQueueSize {
				queue.addTask(path.TaskHandshake, func() { count++ })
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			startTime := time.Now()
			go runTasks(ctx, queue.handshakes, func() bool { return test.isThrottled }, func() time.Duration {
				return time.Hour + time.Since(startTime)*time.Duration(test.cpuPercent)/100
			})
			time.Sleep(duration)
			faketime.WaitUntilBlocked()
			if count < test.minCount || count > test.maxCount {
				t.Errorf("%s: %d handshakes ran in %v, expected %d to %d", name, count, duration, test.minCount, test.maxCount)
			}
		})
	}
}

func TestFullHandshakeQueueRefusesHandshakesButNotSearches(t *testing.T) {
	queue := newTaskQueue()
	for range taskQueueSize {
		queue.addTask(path.TaskHandshake, func() {})
	}
	if handshake, search := queue.addTask(path.TaskHandshake, func() {}), queue.addTask(path.TaskSearch, func() {}); handshake != path.StatusOverloaded || search != path.StatusAccepted {
		t.Errorf("a handshake has status %v and a search %v", handshake, search)
	}
}

func TestOnlyAStarvedNodeWithUnderACoreThrottlesHandshakes(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		for _, usesOverOneCore := range []bool{false, true} {
			state := &nodeState{loop: new(eventloop.Loop), isStarved: func(time.Duration) bool { return isStarved }}
			if state.usesOverOneCore.Store(usesOverOneCore); state.throttlesHandshakes() != (isStarved && !usesOverOneCore) {
				t.Errorf("with isStarved %t and usesOverOneCore %t, throttlesHandshakes is %t", isStarved, usesOverOneCore, state.throttlesHandshakes())
			}
		}
	}
}
