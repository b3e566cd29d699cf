package bridge

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func startLoop(t *testing.T) *eventloop.Loop {
	loop, err := eventloop.New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

// requireLimitedShare checks that run, whose work has the nominal cost, leaves a backlog of carriers' input about as much of loop.
func requireLimitedShare(t *testing.T, loop *eventloop.Loop, cost time.Duration, run func()) {
	t.Helper()
	// The loop counts at most chargeLimit for a task, and a sleep of that duration is never shorter.
	const chargeLimit = time.Millisecond
	var runCount atomic.Int64
	var isDone atomic.Bool
	var tasks sync.WaitGroup
	for range 2 * runtime.GOMAXPROCS(0) {
		var task *eventloop.Task
		tasks.Add(1)
		task = loop.NewTask(func() {
			if time.Sleep(chargeLimit); isDone.Load() {
				tasks.Done()
				return
			}
			runCount.Add(1)
			task.Schedule()
		})
		task.Schedule()
	}
	run()
	transportTime := time.Duration(runCount.Load()) * chargeLimit
	isDone.Store(true)
	tasks.Wait()
	if transportTime < cost/2 {
		t.Errorf("the carriers had %v of the loop beside work of %v, expected at least half as much", transportTime, cost)
	}
}

func TestHandshakesWaitForTheirShareOfABusyLoop(t *testing.T) {
	const handshakeCount = 1000
	loop := startLoop(t)
	requireLimitedShare(t, loop, handshakeCount*taskCost, func() {
		var queue taskQueue
		var handshakes sync.WaitGroup
		handshakes.Add(handshakeCount)
		for range handshakeCount {
			queue.addTask(loop, path.TaskHandshake, handshakes.Done)
		}
		handshakes.Wait()
	})
}

func TestStreamWaitsForItsTurnAmongTheDials(t *testing.T) {
	c := startCluster(t, 1, nil)
	client, workerCount := c.newClient(), int64(runtime.GOMAXPROCS(0))
	client.addPath("bridge-1")
	startEcho(t, client.openStream(), 1000)()
	var waitingCount atomic.Int64
	for range 300 * workerCount {
		task := c.nodes["bridge-1"].loop.NewTask(func() {
			waitingCount.Add(-1)
			time.Sleep(time.Millisecond)
		})
		task.SetClass(eventloop.ClassDial)
		waitingCount.Add(1)
		task.Schedule()
	}
	// Each worker may have taken a task that has not started yet.
	if client.openStream(); waitingCount.Load() > workerCount {
		t.Errorf("a stream was opened before %d earlier dials", waitingCount.Load())
	}
}

func TestOneSessionsManyDialsDelayNoDownloadAndNoOtherDial(t *testing.T) {
	const dialCount = 1000
	// With one worker, the tasks run in the order of the loop's queue.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	loop := startLoop(t)
	loop.Close() // The poller would be a second worker.
	busy := &ownedSession{owner: &sessionOwner{nodeState: &nodeState{loop: loop}}}
	blocked, released := make(chan struct{}), make(chan struct{})
	loop.NewTask(func() { close(blocked); <-released }).Schedule()
	<-blocked
	var tasks sync.WaitGroup
	for range dialCount {
		tasks.Go(func() { busy.waitForDialShare(t.Context()) })
	}
	for busy.waitingDialCount.Load() < dialCount {
		runtime.Gosched()
	}
	for _, class := range []eventloop.Class{eventloop.ClassBulk, eventloop.ClassDial} {
		tasks.Add(1)
		task := loop.NewTask(func() {
			defer tasks.Done()
			if startedCount := dialCount - busy.waitingDialCount.Load(); startedCount > 2*fairDialCount {
				t.Errorf("a task of class %d ran after %d dials of one session, expected at most %d", class, startedCount, 2*fairDialCount)
			}
		})
		task.SetClass(class)
		task.Schedule()
	}
	close(released)
	tasks.Wait()
}

func TestFullHandshakeQueueRefusesHandshakesButNotSearches(t *testing.T) {
	var queue taskQueue
	loop := startLoop(t)
	waitForEnd := func() { <-t.Context().Done() }
	for range taskQueueSize {
		queue.addTask(loop, path.TaskHandshake, waitForEnd)
	}
	if handshake, search := queue.addTask(loop, path.TaskHandshake, func() {}), queue.addTask(loop, path.TaskSearch, func() {}); handshake != path.StatusOverloaded || search != path.StatusAccepted {
		t.Errorf("a handshake has status %v and a search %v", handshake, search)
	}
}

func TestEndedAndRefusedHandshakesLeaveTheQueue(t *testing.T) {
	var queue taskQueue
	loop, released := startLoop(t), make(chan struct{})
	for range 2 * taskQueueSize {
		queue.addTask(loop, path.TaskHandshake, func() { <-released })
	}
	close(released)
	for deadline := time.Now().Add(time.Minute); queue.handshakeCount.Load() != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("handshakeCount is %d after every handshake has ended, expected 0", queue.handshakeCount.Load())
		}
	}
}
