package upstream

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A PING needs several passes through the run queue, and here each takes about
// as long as stallTimeout. The timeout must outlast them, and still fire.
func TestTimeoutExcludesSchedulingDelay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var spinners sync.WaitGroup
	defer spinners.Wait()
	ctx, stopSpinners := context.WithCancel(t.Context())
	defer stopSpinners()
	for range 20 {
		spinners.Go(func() {
			for ctx.Err() == nil {
			}
		})
	}
	var hasExpired atomic.Bool
	defer startTimeout(stallTimeout, func() { hasExpired.Store(true) })()
	for range 4 {
		runtime.Gosched()
	}
	if hasExpired.Load() {
		t.Fatal("the timeout expired within four passes through the run queue")
	}
	stopSpinners()
	for !hasExpired.Load() {
		time.Sleep(time.Millisecond)
	}
}
