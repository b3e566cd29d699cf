package eventloop

import "time"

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
	// classExternal is for the callers of WaitForShare.
	classExternal
	classCount
)

// getCostFactor returns the inverse of the class's weight.
func (c Class) getCostFactor() int {
	return [classCount]int{ClassTransport: 1, ClassInteractive: 3, ClassBulk: 4, classPriority: 2, classExternal: 3}[c]
}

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
}

func (r *readyQueues) pushTask(task *Task, now time.Duration) {
	queue := &r.queues[task.class.Load()]
	task.state, task.readyTime = taskReady, now
	if queue.first == nil {
		// An idle class saves up credit for one time slice at most.
		queue.first, queue.virtualTime = task, max(queue.virtualTime, r.virtualTime-timeSlice)
	} else {
		queue.last.next = task
	}
	queue.last = task
}

// popTask needs a ready task. It takes one from the class that has had the least of its share.
func (r *readyQueues) popTask() (task *Task, class Class) {
	for candidate := range classCount {
		if queue := &r.queues[candidate]; queue.first != nil && (task == nil || queue.virtualTime <= r.queues[class].virtualTime) {
			task, class = queue.first, candidate
		}
	}
	queue := &r.queues[class]
	queue.first, task.next, task.state, r.virtualTime = task.next, nil, taskRunning, max(r.virtualTime, queue.virtualTime)
	return task, class
}

// chargeClass counts a task that has run for duration. Beyond timeSlice, its thread was probably preempted.
func (r *readyQueues) chargeClass(class Class, duration time.Duration) {
	r.queues[class].virtualTime += min(duration, timeSlice) * time.Duration(class.getCostFactor())
}

// getReadyTime returns that of the oldest task, or never.
func (r *readyQueues) getReadyTime() time.Duration {
	readyTime := never
	for class := range classCount {
		readyTime = min(readyTime, r.queues[class].getReadyTime())
	}
	return readyTime
}
