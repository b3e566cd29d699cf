// Package eventloop runs short callbacks when a socket becomes readable, a timer expires
// or another callback asks for it. A server of many slow connections then needs no goroutine
// for each, and wakes one thread per event instead of several. journal/bridge-event-loop.md
// has the measurements.
//
// On Linux it uses epoll. Elsewhere, and with the build tag portable, a goroutine reads each socket.
package eventloop

import (
	"container/heap"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// pollInterval is how often a busy loop looks for new events.
	pollInterval = 200 * time.Microsecond
	// maxQueueDelay is how long a task waits before another core joins in. Waking one costs
	// about as much as running a task.
	maxQueueDelay = time.Millisecond
	// timeSlice is how long a worker runs before the process's other goroutines have their turn.
	timeSlice = time.Millisecond
	// maxEventCount bounds the events that are collected under one lock.
	maxEventCount = 32

	never = time.Duration(math.MaxInt64)
)

// Loop runs tasks in the order in which they became ready. One goroutine runs them while
// it keeps up, and up to GOMAXPROCS otherwise. It is safe for concurrent use.
type Loop struct {
	// startTime is the origin of all times in the loop and its tasks.
	startTime      time.Time
	maxWorkerCount int
	// A receive from workerStarts gives an extra worker its next run. closed ends those that wait.
	workerStarts, closed chan struct{}
	closeOnce            sync.Once

	// No callback runs under any of the mutexes. Workers take the last two for nearly every task,
	// so neither is held for long: workers that have to sleep for one form a convoy.

	// pollMutex guards the fields below, except for the poller's alarm.
	pollMutex   sync.Mutex
	poller      poller
	polledTasks [maxEventCount]*Task

	// timerMutex guards the fields below, the poller's alarm and the heapIndex of every Task.
	timerMutex sync.Mutex
	timers     timerHeap
	alarmTime  time.Duration
	pollRate   pollRate

	// mutex guards the fields below, and the other fields of every Task.
	mutex sync.Mutex
	// firstReady and lastReady are the ends of the list of ready tasks.
	firstReady, lastReady     *Task
	workerCount               int
	pollTime, workerStartTime time.Duration
}

// New starts a loop. The caller calls Close.
func New() (*Loop, error) {
	l := &Loop{startTime: time.Now(), maxWorkerCount: runtime.GOMAXPROCS(0), alarmTime: never, workerStarts: make(chan struct{}), closed: make(chan struct{})}
	if err := l.poller.start(l.serveEvents); err != nil {
		return nil, err
	}
	return l, nil
}

// Close ends the events of sockets and timers. Task.Schedule keeps working.
func (l *Loop) Close() {
	l.pollMutex.Lock()
	defer l.pollMutex.Unlock()
	l.timerMutex.Lock()
	defer l.timerMutex.Unlock()
	l.poller.stop()
	l.closeOnce.Do(func() { close(l.closed) })
}

func (l *Loop) getTime() time.Duration { return time.Since(l.startTime) }

// serveEvents is called by the poller when a socket or the alarm may have an event.
func (l *Loop) serveEvents() {
	l.pollMutex.Lock()
	l.pollEvents()
	l.pollMutex.Unlock()
	l.mutex.Lock()
	l.workerCount++
	l.pollTime = l.getTime()
	hasReadyTasks := l.runTimeSlice()
	l.workerCount--
	l.mutex.Unlock()
	if hasReadyTasks {
		// runtime.Gosched would wake a second thread, which every event would then wake again.
		l.pollMutex.Lock()
		defer l.pollMutex.Unlock()
		l.poller.requestCall()
	}
}

// runExtraWorker waits between its runs, since a new goroutine would have to grow its stack each time.
func (l *Loop) runExtraWorker() {
	for {
		l.runReadyTasks()
		select {
		case <-l.workerStarts:
		case <-l.closed:
			return
		}
	}
}

// runReadyTasks ends when no task is ready. workerCount already includes its caller.
func (l *Loop) runReadyTasks() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.runTimeSlice() {
		l.mutex.Unlock()
		runtime.Gosched()
		l.mutex.Lock()
	}
	l.workerCount--
}

// runTimeSlice runs at least the tasks that are ready now, so that in an overloaded process
// a task has as many turns as a goroutine. It releases the mutex around each.
func (l *Loop) runTimeSlice() (hasReadyTasks bool) {
	now := l.getTime()
	for startTime := now; l.firstReady != nil; {
		task := l.firstReady
		if task.readyTime > startTime && now-startTime >= timeSlice {
			return true
		}
		l.firstReady, task.next, task.state = task.next, nil, taskRunning
		l.addWorkerIfLate(now)
		l.mutex.Unlock()
		task.run()
		now = l.getTime()
		l.mutex.Lock()
		if now-l.pollTime >= pollInterval && l.pollMutex.TryLock() {
			l.pollTime = now
			l.mutex.Unlock()
			l.pollEvents()
			l.pollMutex.Unlock()
			l.mutex.Lock()
		}
		isRepeated := task.state == taskRepeating
		task.state = taskIdle
		if isRepeated {
			task.appendToReady(now)
		}
	}
	return false
}

// addWorkerIfLate also covers workers that are stuck in a task, since they do not poll.
func (l *Loop) addWorkerIfLate(now time.Duration) {
	if l.firstReady == nil || l.workerCount >= l.maxWorkerCount {
		return
	}
	if l.workerCount > 0 && now-max(min(l.firstReady.readyTime, l.pollTime), l.workerStartTime) < maxQueueDelay {
		return
	}
	l.workerCount++
	l.workerStartTime = now
	select {
	case l.workerStarts <- struct{}{}:
	default:
		go l.runExtraWorker()
	}
}

// pollEvents needs pollMutex. Its caller runs the tasks that become ready.
func (l *Loop) pollEvents() {
	for _, appendTasks := range []func([]*Task) []*Task{l.poller.appendReadableTasks, l.appendExpiredTasks} {
		for isFull := true; isFull; {
			ready := appendTasks(l.polledTasks[:0])
			isFull = len(ready) == maxEventCount
			l.enqueueTasks(ready)
			clear(ready)
		}
	}
}

// enqueueTasks skips nil.
func (l *Loop) enqueueTasks(tasks []*Task) {
	if len(tasks) == 0 {
		return
	}
	now := l.getTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, task := range tasks {
		if task != nil {
			task.enqueue(now)
		}
	}
}

// appendExpiredTasks appends up to maxEventCount tasks.
func (l *Loop) appendExpiredTasks(tasks []*Task) []*Task {
	l.timerMutex.Lock()
	defer l.timerMutex.Unlock()
	// The poller may just have consumed the alarm's event, so an earlier time could lose it.
	now := l.getTime()
	l.pollRate.addPoll(now)
	for len(tasks) < maxEventCount && len(l.timers) > 0 && l.timers[0].deadline <= now {
		tasks = append(tasks, heap.Pop(&l.timers).(*Task))
	}
	if len(tasks) < maxEventCount && l.alarmTime <= now {
		l.alarmTime = never
		l.updateAlarm(now)
	}
	return tasks
}

// updateAlarm never postpones the alarm: an early one is harmless.
func (l *Loop) updateAlarm(now time.Duration) {
	if len(l.timers) == 0 {
		return
	}
	resolution := l.pollRate.getAlarmResolution()
	if alarmTime := l.timers[0].deadline.Truncate(resolution) + resolution; alarmTime < l.alarmTime {
		l.alarmTime = alarmTime
		l.poller.setAlarm(max(alarmTime-now, 1))
	}
}
