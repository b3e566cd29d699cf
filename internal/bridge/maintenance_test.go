package bridge

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The nodes of testCluster replace isStarved, so only this test reaches the measurement.
func TestNodeIsShortOfCPUOnlyWhileItsInputWaits(t *testing.T) {
	t.Parallel()
	const taskDuration, waitingCount = 10 * time.Millisecond, 80
	loop, err := eventloop.New()
	require.NoError(t, err)
	defer loop.Close()
	state := &nodeState{loop: loop, isStarved: overload.IsStarved}
	if state.isShortOfCPU() {
		t.Error("a node without work is short of CPU")
	}
	results := make(chan bool, waitingCount+runtime.GOMAXPROCS(0))
	// The tasks run one at a time, whatever the number of workers.
	var mutex sync.Mutex
	for range cap(results) {
		loop.NewTask(func() {
			mutex.Lock()
			defer mutex.Unlock()
			time.Sleep(taskDuration)
			results <- state.isShortOfCPU()
		}).Schedule()
	}
	wasShort := false
	for range cap(results) {
		wasShort = <-results || wasShort
	}
	if isShort := state.isShortOfCPU(); !wasShort || isShort {
		t.Errorf("isShortOfCPU is %t during a backlog of %v and %t after it, expected true and false", wasShort, waitingCount*taskDuration, isShort)
	}
}

func TestCollectorAllowsMoreGarbageOnlyDuringAnOverload(t *testing.T) {
	var gcPercent int
	n := &node{
		nodeState: &nodeState{capacity: newCapacity(1000, 1<<30)}, owner: new(sessionOwner),
		setMemoryLimit: func(int64) int64 { return 0 }, setGCPercent: func(percent int) int { gcPercent = percent; return 0 },
	}
	n.otherUsage.Store(new(generation.Usage))
	for _, fairShare := range []int64{0, overload.MinShare, 0} {
		n.owner.fairShare.Store(fairShare)
		if n.adaptCollector(); gcPercent > maxGCPercent != (fairShare > 0) {
			t.Errorf("with a fair share of %d B/s the collector runs at %d%%", fairShare, gcPercent)
		}
	}
}

func TestSessionIsDisconnectedLongBeforeItsSilentPathCloses(t *testing.T) {
	paths := []session.PathStats{{Verified: true}}
	for name, test := range map[string]struct {
		stats    session.Stats
		expected bool
	}{
		"working path":     {session.Stats{Paths: paths}, false},
		"suspect just now": {session.Stats{Paths: paths, ResumeTimeLeft: session.ResumeWindow}, false},
		"suspect for 10 s": {session.Stats{Paths: paths, ResumeTimeLeft: session.ResumeWindow - 10*time.Second}, true},
		"no path":          {session.Stats{ResumeTimeLeft: session.ResumeWindow}, true},
	} {
		if isDisconnected(test.stats) != test.expected {
			t.Errorf("%s: isDisconnected is %t", name, !test.expected)
		}
	}
}
