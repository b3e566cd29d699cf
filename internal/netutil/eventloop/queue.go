package eventloop

import (
	"cmp"
	"time"
)

// Class selects a task's queue. The queues that have ready tasks divide the loop's time by fixed weights, so the
// backlog of one class does not delay a class that needs less than its share. journal/bridge-shedding.md has the measurements.
type Class uint32

const (
	// ClassTransport, the default, is for work whose delay peers take for a fault, and answer with more work.
	ClassTransport Class = iota
	// ClassInteractive is for work whose delay only a user notices.
	ClassInteractive
	// ClassBulk is for work that costs less per byte the longer it has waited.
	ClassBulk
	// classPriority is for a few tasks that must not wait behind those of ClassTransport.
	classPriority
	// The other classes are for work on goroutines, which calls WaitForShare or StartWithShare.

	// ClassDial is for the outgoing connections of known peers.
	ClassDial
	// ClassSearch is for finding out which known peer has sent a message.
	ClassSearch
	// ClassHandshake is for new peers.
	ClassHandshake
	// ClassAccept is for incoming connections, most of which are further routes to known peers.
	ClassAccept
	// ClassExtraDial is for the dials of a peer that has many waiting already. They delay no other dial, and are no burst.
	ClassExtraDial
	classCount
)

// Tasks of ClassDial and ClassHandshake count as a burst until they have waited for maxBurstDuration. It takes
// burstRecoveryFactor times as long without such tasks to restore that, so a lasting overload is no burst.
// journal/bridge-setup-bursts.md has the measurements.
const (
	maxBurstDuration    = 3 * time.Second
	burstRecoveryFactor = 8
)

// getCostFactor returns the inverse of the class's weight, or 0 if the class is suspended.
func (c Class) getCostFactor(isBurst bool) int {
	if isBurst {
		// A new peer has more round trips ahead of it than a dial, so its handshake goes first.
		return [classCount]int{ClassTransport: 1, ClassInteractive: 2, classPriority: 2, ClassDial: 3, ClassSearch: 3, ClassHandshake: 1}[c]
	}
	return [classCount]int{ClassTransport: 1, ClassInteractive: 2, ClassBulk: 3, classPriority: 4, ClassDial: 3, ClassSearch: 6, ClassHandshake: 8, ClassAccept: 6, ClassExtraDial: 6}[c]
}

// deferralFactor divides the weights of the classes that Loop.SetDeferral names.
const deferralFactor = 6

func (c Class) isDeferrable() bool {
	return c == ClassInteractive || c == ClassBulk || c == ClassDial || c == ClassExtraDial
}

func (c Class) runsOnGoroutine() bool { return c >= ClassDial }

// taskQueue is a FIFO of ready tasks.
type taskQueue struct {
	// last is valid only while first is not nil.
	first, last *Task
	// virtualTime is the weighted time that the class has used.
	virtualTime time.Duration
}

// getReadyTime returns that of the first task, or never.
func (q *taskQueue) getReadyTime() time.Duration {
	if q.first == nil {
		return never
	}
	return q.first.readyTime
}

// readyQueues is a weighted fair queue of tasks. The zero value is empty.
type readyQueues struct {
	queues [classCount]taskQueue
	// virtualTime is that of the last queue from which a task was taken.
	virtualTime time.Duration
	// burstDebt is the part of maxBurstDuration that was spent at debtTime.
	burstDebt, debtTime  time.Duration
	isBurst, isDeferring bool
}

// updateBurst precedes each popTask.
func (r *readyQueues) updateBurst(now time.Duration) {
	now = max(now, r.debtTime) // Another worker may have read the clock later.
	readyTime := min(r.queues[ClassDial].getReadyTime(), r.queues[ClassHandshake].getReadyTime())
	waitStart := min(max(readyTime, r.debtTime), now)
	r.burstDebt = min(max(r.burstDebt-(waitStart-r.debtTime)/burstRecoveryFactor, 0)+now-waitStart, maxBurstDuration)
	r.debtTime, r.isBurst = now, readyTime != never && r.burstDebt < maxBurstDuration
}

func (r *readyQueues) pushTask(task *Task, now time.Duration) {
	queue := &r.queues[task.class.Load()]
	task.state, task.readyTime = taskReady, now
	if queue.first == nil {
		queue.first = task
		r.limitCredit(queue)
	} else {
		queue.last.next = task
	}
	queue.last = task
}

// limitCredit lets a class that is idle or suspended save up credit for one time slice at most.
func (r *readyQueues) limitCredit(queue *taskQueue) {
	queue.virtualTime = max(queue.virtualTime, r.virtualTime-timeSlice)
}

// popTask needs a ready task. It takes one from the class that has had the least of its share.
func (r *readyQueues) popTask() (task *Task, class Class) {
	for candidate := range classCount {
		if queue := &r.queues[candidate]; candidate.getCostFactor(r.isBurst) == 0 {
			r.limitCredit(queue)
		} else if queue.first != nil && (task == nil || queue.virtualTime <= r.queues[class].virtualTime) {
			task, class = queue.first, candidate
		}
	}
	queue := &r.queues[class]
	queue.first, task.next, task.state, r.virtualTime = task.next, nil, taskRunning, max(r.virtualTime, queue.virtualTime)
	return task, class
}

// chargeClass counts a task that has run for duration. Beyond timeSlice, its thread was probably preempted.
func (r *readyQueues) chargeClass(class Class, duration time.Duration) {
	// A burst may have begun since the task did.
	factor := cmp.Or(class.getCostFactor(r.isBurst), class.getCostFactor(false))
	if r.isDeferring && !r.isBurst && class.isDeferrable() {
		factor *= deferralFactor
	}
	r.queues[class].virtualTime += min(duration, timeSlice) * time.Duration(factor)
}

// getReadyTime returns that of the oldest task, or never.
func (r *readyQueues) getReadyTime() time.Duration {
	readyTime := never
	for class := range classCount {
		readyTime = min(readyTime, r.queues[class].getReadyTime())
	}
	return readyTime
}
