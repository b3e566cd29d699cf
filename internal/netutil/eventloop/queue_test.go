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
	for class, expected := range [classCount]float64{
		ClassTransport: 0.33, ClassInteractive: 0.16, ClassBulk: 0.11, classPriority: 0.08, ClassDial: 0.11, ClassSearch: 0.05, ClassHandshake: 0.04, ClassAccept: 0.05, ClassExtraDial: 0.05,
	} {
		if math.Abs(shares[class]-expected) > 0.01 {
			t.Errorf("class %d has a share of %.2f, expected %.2f", class, shares[class], expected)
		}
	}
}

func TestDeferralLeavesStreamsATenthOfTheTime(t *testing.T) {
	loop := &Loop{}
	loop.SetDeferral(true)
	classes := []Class{ClassTransport, ClassInteractive, ClassBulk, ClassAccept}
	counts := loop.ready.countTasks(0, time.Second, classes...)
	if share := float64(counts[ClassInteractive]+counts[ClassBulk]) * testTaskDuration.Seconds(); math.Abs(share-0.1) > 0.02 {
		t.Errorf("streams have a share of %.2f, expected 0.1", share)
	}
}

// countTasks keeps the classes backlogged from startTime for duration, and counts the tasks that each runs.
func (r *readyQueues) countTasks(startTime, duration time.Duration, classes ...Class) (counts [classCount]int) {
	for now := startTime; now < startTime+duration; now += testTaskDuration {
		for _, class := range classes {
			for queue := &r.queues[class]; queue.first == nil || queue.first.next == nil; {
				task := new(Task)
				task.SetClass(class)
				r.pushTask(task, now)
			}
		}
		r.updateBurst(now)
		counts[r.runNextTask()]++
	}
	return counts
}

func TestBurstSuspendsDownloadsAndAcceptsForALimitedTime(t *testing.T) {
	const idleDuration, sampleDuration = time.Minute, maxBurstDuration - 10*time.Millisecond
	for _, burstClass := range []Class{ClassDial, ClassHandshake} {
		var ready readyQueues
		classes := []Class{ClassTransport, ClassBulk, ClassAccept, burstClass}
		// The second burst shows that an idle loop recovers.
		for _, startTime := range []time.Duration{0, time.Hour} {
			if counts := ready.countTasks(startTime, sampleDuration, classes...); counts[ClassBulk]+counts[ClassAccept] > 0 || counts[ClassTransport] < counts[burstClass]-20 {
				t.Errorf("a burst of class %d at %v has the task counts %v", burstClass, startTime, counts)
			}
			// The suspended classes get their usual shares, and do not catch up at the expense of ClassTransport.
			counts := ready.countTasks(startTime+sampleDuration, time.Second, classes...)
			if bulkRatio := float64(counts[ClassBulk]) / float64(counts[ClassTransport]); math.Abs(bulkRatio-1.0/3) > 0.02 || counts[ClassAccept] < counts[ClassBulk]/3 {
				t.Errorf("after a burst of class %d at %v the task counts are %v", burstClass, startTime, counts)
			}
			ready.queues = [classCount]taskQueue{}
			ready.updateBurst(startTime + idleDuration)
		}
	}
}

func TestRepeatedBurstsLeaveDownloadsMostOfTheTime(t *testing.T) {
	const period = 2 * time.Second
	var ready readyQueues
	bulkCount, transportCount := 0, 0
	for startTime := time.Duration(0); startTime < time.Minute; startTime += period {
		counts := ready.countTasks(startTime, period/2, ClassTransport, ClassBulk, ClassDial)
		ready.queues[ClassDial].first = nil
		ready.countTasks(startTime+period/2, period/2, ClassTransport, ClassBulk)
		bulkCount, transportCount = bulkCount+counts[ClassBulk], transportCount+counts[ClassTransport]
	}
	if bulkCount < transportCount/5 {
		t.Errorf("beside dials, %d bulk tasks and %d of ClassTransport ran, expected nearly a third as many", bulkCount, transportCount)
	}
}

func TestTimeSliceEndsAfterAGoroutineGetsItsTurn(t *testing.T) {
	// The loop has no worker of its own.
	loop := &Loop{startTime: time.Now(), pollTime: never / 2, workerCount: 1}
	startedCount := 0
	for range 3 {
		loop.scheduleShare(t.Context(), ClassDial, time.Microsecond, func() { startedCount++ })
	}
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	if hasReadyTasks := loop.runTimeSlice(); !hasReadyTasks || startedCount != 1 {
		t.Errorf("one time slice started %d goroutines and returned %t, expected 1 and true", startedCount, hasReadyTasks)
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
		loop.WaitForShare(t.Context(), ClassAccept, cost)
	}
	if elapsed := time.Since(startTime); elapsed < 4*callCount*cost {
		t.Errorf("%d calls that cost %v each passed a busy loop in %v, expected about six times their cost", callCount, cost, elapsed)
	}
}
