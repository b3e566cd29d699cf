package bridge

import (
	"context"
	"runtime"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/cputime"
	"pathfrost.org/pathfrost/internal/transport/path"
)

const (
	// taskQueueSize holds a full node's share of the users of a lost third of the bridges, which is 1.5 s of work for one core.
	taskQueueSize = standbySessionBurst
	// A starved node with under a core uses throttledCPUTime between two handshakes of a worker, which leaves nine
	// tenths of its CPU time to the sessions that exist. The wait ends after maxThrottleDuration.
	throttledCPUTime    = 4 * time.Millisecond
	maxThrottleDuration = time.Second
	// throttledBurst handshakes make up for a wait that a long run queue has extended.
	throttledBurst = 64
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
func (q *taskQueue) run(ctx context.Context, isThrottled func() bool) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range max(runtime.GOMAXPROCS(0)/4, 1) {
		workers.Go(func() { runTasks(ctx, q.searches, func() bool { return false }, cputime.Read) })
		workers.Go(func() { runTasks(ctx, q.handshakes, isThrottled, cputime.Read) })
	}
}

func runTasks(ctx context.Context, queue <-chan func(), isThrottled func() bool, readCPUTime func() time.Duration) {
	var nextCPUTime time.Duration
	for {
		select {
		case run := <-queue:
			run()
			if isThrottled() {
				nextCPUTime = max(nextCPUTime, readCPUTime()-throttledBurst*throttledCPUTime) + throttledCPUTime
				waitForCPUTime(ctx, nextCPUTime, readCPUTime)
			}
		case <-ctx.Done():
			return
		}
	}
}

// waitForCPUTime returns once the process has used cpuTime. Elapsed time would be the wrong
// measure, since a node that is merely busy has far more CPU time to share than a starved one.
func waitForCPUTime(ctx context.Context, cpuTime time.Duration, readCPUTime func() time.Duration) {
	for delay := time.Millisecond; 2*delay < maxThrottleDuration && readCPUTime() < cpuTime; delay *= 2 {
		if backoff.Sleep(ctx, delay) != nil {
			return
		}
	}
}
