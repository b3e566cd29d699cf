package eventloop

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// BenchmarkSaturatedLoop runs tasks as long as a bridge's, each of which sets a timer and schedules another. Run it with -cpu 1,2,4,8.
func BenchmarkSaturatedLoop(b *testing.B) {
	const taskCount = 10_000
	loop, err := New()
	require.NoError(b, err)
	defer loop.Close()
	var input [16 << 10]byte
	var chains sync.WaitGroup
	var counts [taskCount]struct {
		atomic.Int64
		_ [56]byte // Each has a cache line of its own.
	}
	for index := range taskCount {
		var pair [2]*Task
		timer := loop.NewTask(func() {})
		for side := range pair {
			pair[side] = loop.NewTask(func() {
				timer.Reset(time.Second + time.Duration(sha256.Sum256(input[:])[0]) + time.Duration(index*7919%1000)*time.Millisecond)
				if counts[index].Add(taskCount) < int64(b.N) {
					pair[1-side].Schedule()
				} else {
					chains.Done()
				}
			})
		}
		chains.Add(1)
		pair[0].Schedule()
	}
	chains.Wait()
}
