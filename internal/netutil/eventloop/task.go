package eventloop

import (
	"container/heap"
	"context"
	"sync/atomic"
	"time"
)

type taskState uint8

const (
	taskIdle taskState = iota
	taskReady
	taskRunning
	// taskRepeating is a running task that was scheduled again.
	taskRepeating
)

// Task is a callback with a timer. The callback never runs concurrently with itself, and
// runs at least once after each event. Its methods never block or call it, and are safe
// for concurrent use.
type Task struct {
	loop  *Loop
	run   func()
	class atomic.Uint32

	// The loop's mutexes guard the fields below.
	state     taskState
	next      *Task
	readyTime time.Duration
	// heapIndex is -1 unless the timer is set.
	heapIndex int
}

// NewTask returns an idle task. run must not block.
func (l *Loop) NewTask(run func()) *Task { return &Task{loop: l, run: run, heapIndex: -1} }

// NewPriorityTask returns a task that runs before those that are ready, as long as such tasks
// together are within their share of the time.
func (l *Loop) NewPriorityTask(run func()) *Task {
	task := l.NewTask(run)
	task.SetClass(classPriority)
	return task
}

// SetClass applies from the next time that the task becomes ready.
func (t *Task) SetClass(class Class) { t.class.Store(uint32(class)) }

// Schedule runs the task after those of its class that are ready now.
func (t *Task) Schedule() {
	now := t.loop.getTime()
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	t.enqueue(now)
	t.loop.addWorkerIfLate(now)
}

// WaitForTurn returns once the tasks of ClassTransport that are ready now have started, or after timeout. A goroutine
// calls it before work that is less urgent than theirs.
func (l *Loop) WaitForTurn(timeout time.Duration) {
	started := make(chan struct{})
	l.NewTask(func() { close(started) }).Schedule()
	select {
	case <-started:
	case <-time.After(timeout):
	}
}

// WaitForShare returns when work that takes cost on the caller's goroutine has its turn in class, or when ctx ends.
// The runtime has no priorities, and would let such work displace the loop. cost counts up to timeSlice.
func (l *Loop) WaitForShare(ctx context.Context, class Class, cost time.Duration) {
	started := make(chan struct{})
	l.scheduleShare(ctx, class, cost, func() { close(started) })
	select {
	case <-started:
	case <-ctx.Done():
	}
}

// StartWithShare is WaitForShare for work that has no goroutine yet.
func (l *Loop) StartWithShare(class Class, cost time.Duration, run func()) {
	l.scheduleShare(context.Background(), class, cost, func() { go run() })
}

func (l *Loop) scheduleShare(ctx context.Context, class Class, cost time.Duration, start func()) {
	task := l.NewTask(func() {
		if ctx.Err() == nil {
			l.mutex.Lock()
			l.ready.chargeClass(class, cost)
			l.mutex.Unlock()
			start()
		}
	})
	task.SetClass(class)
	task.Schedule()
}

func (t *Task) enqueue(now time.Duration) {
	switch t.state {
	case taskIdle:
		t.loop.ready.pushTask(t, now)
	case taskRunning:
		t.state = taskRepeating
	case taskReady, taskRepeating:
	}
}

// Reset schedules the task after delay, as time.Timer.Reset does.
func (t *Task) Reset(delay time.Duration) (wasSet bool) {
	l, now := t.loop, t.loop.getTime()
	l.timerMutex.Lock()
	defer l.timerMutex.Unlock()
	wasSet = t.heapIndex >= 0
	if !wasSet {
		l.timers.Push(t)
	}
	l.timers[t.heapIndex].deadline = now + min(delay, never/2)
	heap.Fix(&l.timers, t.heapIndex)
	l.updateAlarm(now)
	return wasSet
}

// Stop cancels the timer, as time.Timer.Stop does.
func (t *Task) Stop() (wasSet bool) {
	t.loop.timerMutex.Lock()
	defer t.loop.timerMutex.Unlock()
	if t.heapIndex < 0 {
		return false
	}
	heap.Remove(&t.loop.timers, t.heapIndex)
	return true
}

// timerEntry keeps the deadline in the heap's array, so that a comparison reads no Task.
type timerEntry struct {
	deadline time.Duration
	task     *Task
}

// timerHeap implements heap.Interface for *Task values.
type timerHeap []timerEntry

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *timerHeap) Swap(i, j int) {
	entries := *h
	entries[i], entries[j] = entries[j], entries[i]
	entries[i].task.heapIndex, entries[j].task.heapIndex = i, j
}

func (h *timerHeap) Push(value any) {
	task := value.(*Task)
	task.heapIndex = len(*h)
	*h = append(*h, timerEntry{task: task})
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	task := (*h)[lastIndex].task
	(*h)[lastIndex], task.heapIndex = timerEntry{}, -1
	*h = (*h)[:lastIndex]
	return task
}
