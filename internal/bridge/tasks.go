package bridge

import (
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/transport/path"
)

const (
	// taskQueueSize holds a full node's share of the users of a lost third of the bridges, which is 1.5 s of work for one core.
	taskQueueSize = standbySessionBurst
	// taskCost is the CPU time of a session's handshake, or of a search among the sessions of a full node.
	taskCost = 350 * time.Microsecond
)

// taskQueue keeps public-key work and searches off the goroutines that read datagrams. Each kind has
// its own limit and class, so a resuming session never waits behind new ones. The zero value is empty.
type taskQueue struct{ searchCount, handshakeCount atomic.Int64 }

func (q *taskQueue) addTask(loop *eventloop.Loop, task path.Task, run func()) path.Status {
	count, class := &q.searchCount, eventloop.ClassSearch
	if task == path.TaskHandshake {
		count, class = &q.handshakeCount, eventloop.ClassHandshake
	}
	if count.Add(1) > taskQueueSize {
		count.Add(-1)
		return path.StatusOverloaded
	}
	loop.StartWithShare(class, taskCost, func() {
		defer count.Add(-1)
		run()
	})
	return path.StatusAccepted
}
