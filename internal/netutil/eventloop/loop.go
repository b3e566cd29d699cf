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
	"sync/atomic"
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
	// maxDelayStep exceeds the gaps in the work of a process that shares its core with many others.
	maxDelayStep = 250 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// Loop runs the tasks of each Class in the order in which they became ready. One goroutine runs them while
// it keeps up, and up to GOMAXPROCS otherwise. It is safe for concurrent use.
type Loop struct {
	// startTime is the origin of all times in the loop and its tasks.
	startTime      time.Time
	maxWorkerCount int
	// A receive from workerStarts gives an extra worker its next run. closed ends those that wait.
	workerStarts, closed chan struct{}
	closeOnce            sync.Once
	// transportDelay is a time.Duration, as of delayTime.
	transportDelay atomic.Int64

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
	mutex                                sync.Mutex
	ready                                readyQueues
	workerCount                          int
	pollTime, workerStartTime, delayTime time.Duration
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

// runTimeSlice runs at least the tasks of ClassTransport that are ready now, so that in an overloaded process such a
// task has as many turns as a goroutine, unless it gives a goroutine its turn first. It releases the mutex around each.
func (l *Loop) runTimeSlice() (hasReadyTasks bool) {
	now := l.getTime()
	for startTime := now; l.ready.getReadyTime() != never; {
		if l.ready.queues[ClassTransport].getReadyTime() > startTime && now-startTime >= timeSlice {
			return true
		}
		l.ready.updateBurst(now)
		task, class := l.ready.popTask()
		l.updateTransportDelay(now)
		l.addWorkerIfLate(now)
		l.mutex.Unlock()
		task.run()
		duration := l.getTime() - now
		now += duration
		l.mutex.Lock()
		l.ready.chargeClass(class, duration)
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
			l.ready.pushTask(task, now)
		}
		if class.runsOnGoroutine() {
			// Its goroutine runs before the next has its turn, so a backlog stays in the loop, which has priorities.
			return l.ready.getReadyTime() != never
		}
	}
	return false
}

// updateTransportDelay counts a pause between two tasks as maxDelayStep at most.
func (l *Loop) updateTransportDelay(now time.Duration) {
	delay := max(now-l.ready.queues[ClassTransport].getReadyTime(), 0)
	l.transportDelay.Store(int64(min(delay, l.GetTransportDelay()+min(max(now-l.delayTime, 0), maxDelayStep))))
	l.delayTime = now
}

// GetTransportDelay returns how far behind ClassTransport is, and so how old unread input may be. A pause of the process does not count.
func (l *Loop) GetTransportDelay() time.Duration { return time.Duration(l.transportDelay.Load()) }

// SetDeferral gives most of the share of ClassInteractive, ClassBulk and the dials to the other classes, or returns it. A burst keeps its own weights.
func (l *Loop) SetDeferral(isDeferring bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ready.isDeferring = isDeferring
}

// GetMaxDelay returns how long the oldest ready task of any class has waited.
func (l *Loop) GetMaxDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.getTime()-l.ready.getReadyTime(), 0)
}

// addWorkerIfLate also covers workers that are stuck in a task, since they do not poll.
func (l *Loop) addWorkerIfLate(now time.Duration) {
	readyTime := l.ready.getReadyTime()
	if readyTime == never || l.workerCount >= l.maxWorkerCount {
		return
	}
	if l.workerCount > 0 && now-max(min(readyTime, l.pollTime), l.workerStartTime) < maxQueueDelay {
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
