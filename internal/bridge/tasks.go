package bridge

import (
	"context"
	"runtime"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/path"
)

const (
	// taskQueueSize is a few tenths of a second of work for one core.
	taskQueueSize = 1024
	// A starved node's workers sleep starvedSleepFactor times as long as each handshake
	// took, which leaves nine tenths of their time to the sessions that exist.
	starvedSleepFactor = 9
	maxSleepDuration   = time.Second
)

// taskQueue keeps public-key work and searches off the goroutines that read datagrams.
// Each kind has its own workers, so a resuming session never waits behind new ones.
type taskQueue struct{ searches, handshakes chan func() }

func newTaskQueue() *taskQueue {
	return &taskQueue{make(chan func(), taskQueueSize), make(chan func(), taskQueueSize)}
}

func (q *taskQueue) addTask(task path.Task, run func()) path.Status {
	queue := q.searches
	if task == path.TaskHandshake {
		queue = q.handshakes
	}
	select {
	case queue <- run:
		return path.StatusAccepted
	default:
		return path.StatusOverloaded
	}
}

// run serves each queue with a quarter of the cores at most, until ctx ends.
func (q *taskQueue) run(ctx context.Context, isShortOfCPU func() bool) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range max(runtime.GOMAXPROCS(0)/4, 1) {
		workers.Go(func() { runTasks(ctx, q.searches, func() bool { return false }) })
		workers.Go(func() { runTasks(ctx, q.handshakes, isShortOfCPU) })
	}
}

func runTasks(ctx context.Context, queue <-chan func(), isThrottled func() bool) {
	for {
		select {
		case run := <-queue:
			start := time.Now()
			if run(); isThrottled() {
				_ = backoff.Sleep(ctx, min(starvedSleepFactor*time.Since(start), maxSleepDuration))
			}
		case <-ctx.Done():
			return
		}
	}
}
