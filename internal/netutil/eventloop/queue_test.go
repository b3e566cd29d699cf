package eventloop

import (
	"math"
	"testing"
	"time"
)

const testTaskDuration = 100 * time.Microsecond

func (r *readyQueues) pushTasks(class Class, count int) {
	for range count {
		task := new(Task)
		task.SetClass(class)
		r.pushTask(task, 0)
	}
}

func (r *readyQueues) runNextTask() Class {
	_, class := r.popTask()
	r.chargeClass(class, testTaskDuration)
	return class
}

func TestBacklogOfOneClassDoesNotDelayAnother(t *testing.T) {
	for backlogged := range classCount {
		for other := range classCount {
			var ready readyQueues
			ready.pushTasks(backlogged, 1000)
			for index := 0; other != backlogged && index < 500; index++ {
				ready.runNextTask()
				if index%10 == 9 {
					if ready.pushTasks(other, 1); ready.runNextTask() != other {
						t.Fatalf("a task of class %d waited behind the backlog of class %d", other, backlogged)
					}
				}
			}
		}
	}
}

func TestBackloggedClassesShareTheTimeByWeight(t *testing.T) {
	const taskCount = 10_000
	var ready readyQueues
	// The time before the other classes had work earns them no credit.
	ready.pushTasks(ClassTransport, taskCount)
	for range taskCount {
		ready.runNextTask()
	}
	for class := range classCount {
		ready.pushTasks(class, taskCount)
	}
	var shares [classCount]float64
	for range taskCount {
		shares[ready.runNextTask()] += 1.0 / taskCount
	}
	for class, expected := range [classCount]float64{ClassTransport: 0.41, ClassInteractive: 0.14, ClassBulk: 0.1, classPriority: 0.21, classExternal: 0.14} {
		if math.Abs(shares[class]-expected) > 0.01 {
			t.Errorf("class %d has a share of %.2f, expected %.2f", class, shares[class], expected)
		}
	}
}

func TestTransportDelayFollowsABacklogButNotAPause(t *testing.T) {
	for _, test := range []struct{ taskInterval, expected time.Duration }{{100 * time.Millisecond, 5 * time.Second}, {5 * time.Second, maxDelayStep}} {
		loop := &Loop{}
		loop.ready.pushTasks(ClassTransport, 1)
		for now := time.Duration(0); now <= 5*time.Second; now += test.taskInterval {
			loop.updateTransportDelay(now)
		}
		if delay := loop.GetTransportDelay(); delay != test.expected {
			t.Errorf("with a task every %v the delay is %v, expected %v", test.taskInterval, delay, test.expected)
		}
		loop.ready.runNextTask()
		if loop.updateTransportDelay(5 * time.Second); loop.GetTransportDelay() != 0 {
			t.Errorf("an empty queue has a delay of %v", loop.GetTransportDelay())
		}
	}
}

func TestExternalWorkGetsItsShareOfABusyLoop(t *testing.T) {
	const cost, callCount = time.Millisecond, 20
	loop := startLoop(t, 1)
	var busy *Task
	busy = loop.NewTask(func() {
		if t.Context().Err() == nil {
			busy.Schedule()
		}
	})
	busy.Schedule()
	startTime := time.Now()
	for range callCount {
		loop.WaitForShare(t.Context(), cost)
	}
	if elapsed := time.Since(startTime); elapsed < 2*callCount*cost {
		t.Errorf("%d calls that cost %v each passed a busy loop in %v, expected about three times their cost", callCount, cost, elapsed)
	}
}
