package upstream

import (
	"context"
	"runtime"
	"time"
)

// timeoutStep makes the shortest timeout eight passes through the run queue; a
// PING and its reply need about four.
const timeoutStep = 50 * time.Millisecond

// startTimeout calls onTimeout after timeout, unless stop is called first. Time
// in which this process is paused or waits for a core does not count, so that the
// front does not take its own delay for a node's.
func startTimeout(timeout time.Duration, onTimeout func()) (stop context.CancelFunc) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for ; timeout > 0; timeout -= timeoutStep {
			if !waitDuration(ctx, min(timeout, timeoutStep)) {
				return
			}
			runtime.Gosched()
		}
		if ctx.Err() == nil {
			onTimeout()
		}
	}()
	return stop
}

// waitDuration reports whether the whole duration passed before ctx ended.
func waitDuration(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
