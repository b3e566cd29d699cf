package eventloop

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startLoop(t *testing.T, maxWorkerCount int) *Loop {
	loop, err := New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	loop.maxWorkerCount = maxWorkerCount
	return loop
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(time.Minute):
		t.Fatal("no value within a minute")
	}
	return value
}

func connectPair(t *testing.T) (*net.TCPConn, *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := Listener{listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = peer.Close(), accepted.Close() })
	return peer.(*net.TCPConn), accepted.(*Conn)
}

// copyOnLoop returns the result of copying conn to output, which is nil after a FIN.
func copyOnLoop(loop *Loop, output io.Writer, conn *Conn) <-chan error {
	result, hasEnded := make(chan error, 1), false
	conn.Attach(loop.NewTask(func() {
		if hasEnded {
			return
		}
		if _, err := io.Copy(output, conn); !errors.Is(err, ErrWouldBlock) {
			hasEnded = true
			result <- err
		}
	}))
	return result
}

func TestTaskRunsAloneAndAfterEverySchedule(t *testing.T) {
	const senderCount, scheduleCount = 8, 500
	var requests [senderCount]atomic.Pointer[chan struct{}]
	var isRunning atomic.Bool
	task := startLoop(t, 4).NewTask(func() {
		if isRunning.Swap(true) {
			t.Error("the task ran concurrently with itself")
		}
		defer isRunning.Store(false)
		for index := range requests {
			if request := requests[index].Swap(nil); request != nil {
				close(*request)
			}
		}
	})
	var senders sync.WaitGroup
	for index := range senderCount {
		senders.Go(func() {
			for range scheduleCount {
				served := make(chan struct{})
				requests[index].Store(&served)
				task.Schedule()
				<-served
			}
		})
	}
	senders.Wait()
}

func TestTimersExpireInOrderAndNeverEarly(t *testing.T) {
	const timerCount = 50
	loop, expired := startLoop(t, 1), make(chan int, timerCount)
	stopped := loop.NewTask(func() { t.Error("a stopped timer expired") })
	stopped.Reset(time.Hour)
	for index := range timerCount {
		delay, startTime := time.Duration(index)*700*time.Microsecond, time.Now()
		task := loop.NewTask(func() {
			if elapsed := time.Since(startTime); elapsed < delay {
				t.Errorf("a timer of %v expired after %v", delay, elapsed)
			}
			expired <- index
		})
		task.Reset(never)
		task.Reset(delay)
	}
	if wasSet, wasSetAgain := stopped.Stop(), stopped.Stop(); !wasSet || wasSetAgain {
		t.Errorf("Stop returned %v and then %v", wasSet, wasSetAgain)
	}
	for expected := range timerCount {
		if index := receiveValue(t, expired); index != expected {
			t.Fatalf("timer %d expired, expected %d", index, expected)
		}
	}
}

func TestAnotherWorkerTakesOverFromAStuckOne(t *testing.T) {
	loop, started, released := startLoop(t, 3), make(chan struct{}), make(chan struct{})
	loop.NewTask(func() {
		close(started)
		<-released
	}).Schedule()
	receiveValue(t, started)
	release := loop.NewTask(sync.OnceFunc(func() { close(released) }))
	for range 2 {
		time.Sleep(2 * maxQueueDelay)
		release.Schedule()
	}
	receiveValue(t, released)
}

// The smallest input arrives together with its FIN, which then raises no event of its own.
func TestInputArrivesWholeAndThenEOF(t *testing.T) {
	loop := startLoop(t, 4)
	for _, size := range []int{1, 8 << 20} {
		peer, conn := connectPair(t)
		expected, sent := make([]byte, size), make(chan error, 1)
		rand.Read(expected)
		go func() {
			_, err := peer.Write(expected)
			sent <- errors.Join(err, peer.CloseWrite())
		}()
		if size == 1 {
			require.NoError(t, <-sent)
		}
		var received bytes.Buffer
		if err := receiveValue(t, copyOnLoop(loop, &received, conn)); err != nil || !bytes.Equal(received.Bytes(), expected) {
			t.Errorf("received %d of %d bytes and error %v", received.Len(), size, err)
		}
	}
}

func TestCloseEndsTheReader(t *testing.T) {
	loop := startLoop(t, 4)
	for _, isClosedFirst := range []bool{false, true} {
		_, conn := connectPair(t)
		if isClosedFirst {
			_ = conn.Close()
		}
		result := copyOnLoop(loop, io.Discard, conn)
		_ = conn.Close()
		if err := receiveValue(t, result); !errors.Is(err, net.ErrClosed) {
			t.Errorf("error is %v, expected net.ErrClosed", err)
		}
	}
}

// slowWriter lets a peer keep the socket readable. It signals its first write.
type slowWriter struct{ signalWrite func() }

func (w slowWriter) Write(data []byte) (int, error) {
	w.signalWrite()
	time.Sleep(time.Millisecond)
	return len(data), nil
}

func TestEndlessInputLeavesOtherTasksTheirTurn(t *testing.T) {
	loop, hasRun := startLoop(t, 1), make(chan struct{})
	peer, conn := connectPair(t)
	go func() { _, _ = io.Copy(peer, rand.Reader) }()
	other := loop.NewTask(func() { close(hasRun) })
	copyOnLoop(loop, slowWriter{sync.OnceFunc(func() { other.Reset(50 * time.Millisecond) })}, conn)
	receiveValue(t, hasRun)
}

func TestBacklogKeepsTheOrderAndIsBounded(t *testing.T) {
	peer, conn := connectPair(t)
	result := copyOnLoop(startLoop(t, 4), io.Discard, conn)
	expected := make([]byte, 16<<20)
	rand.Read(expected)
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for offset := 0; offset < len(expected); offset += 32 << 10 {
			_, _ = conn.Write(expected[offset : offset+32<<10])
			if offset%(64<<10) == 0 {
				conn.WaitForBacklog()
			}
		}
	}()
	time.Sleep(50 * time.Millisecond) // The kernel's buffers fill meanwhile.
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(peer, received); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("the peer received other bytes, with error %v", err)
	}
	receiveValue(t, sent)
	var err error
	for count := 0; err == nil && count < 10_000; count++ {
		_, err = conn.Write(expected[:32<<10])
	}
	if !errors.Is(err, errBacklogFull) || !errors.Is(receiveValue(t, result), net.ErrClosed) {
		t.Errorf("writing to a peer that does not read gave %v, expected errBacklogFull and a closed connection", err)
	}
}

func TestAlarmIsCoarseOnlyWhilePollsAreFrequent(t *testing.T) {
	var rate pollRate
	var now time.Duration
	for _, step := range []struct {
		pollCount     int
		gap, expected time.Duration
	}{
		{1, time.Second, timerResolution},
		{200, 100 * time.Microsecond, busyTimerResolution},
		{1, busyTimerResolution, timerResolution},
		{200, timerResolution, timerResolution},
	} {
		for range step.pollCount {
			now += step.gap
			rate.addPoll(now)
		}
		if resolution := rate.getAlarmResolution(); resolution != step.expected {
			t.Errorf("after %d polls %v apart the resolution is %v, expected %v", step.pollCount, step.gap, resolution, step.expected)
		}
	}
}

func TestWaitForTurnFollowsReadyTasksUntilItsTimeout(t *testing.T) {
	loop, release := startLoop(t, 1), make(chan struct{})
	var hasRun atomic.Bool
	loop.NewTask(func() { <-release }).Schedule()
	loop.NewTask(func() { hasRun.Store(true) }).Schedule()
	loop.WaitForTurn(time.Millisecond)
	time.AfterFunc(10*time.Millisecond, func() { close(release) })
	loop.WaitForTurn(time.Minute)
	if !hasRun.Load() {
		t.Error("WaitForTurn returned before a task that was ready")
	}
}

func TestPriorityTaskRunsFirstButCannotStarveOthers(t *testing.T) {
	loop := &Loop{startTime: time.Now()}
	var order []string
	var prioritized *Task
	prioritized = loop.NewPriorityTask(func() {
		if order = append(order, "priority"); !slices.Contains(order, "second") {
			prioritized.Schedule()
		}
	})
	loop.NewTask(func() { order = append(order, "first") }).Schedule()
	loop.NewTask(func() { order = append(order, "second") }).Schedule()
	prioritized.Schedule()
	// The loop has no poller and starts no worker, so this goroutine runs every task.
	loop.pollMutex.Lock()
	defer loop.pollMutex.Unlock()
	loop.runReadyTasks()
	if order[0] != "priority" || slices.Index(order, "first") > slices.Index(order, "second") {
		t.Errorf("the tasks ran in the order %v, expected the priority task first and the others in their order", slices.Compact(order))
	}
}
