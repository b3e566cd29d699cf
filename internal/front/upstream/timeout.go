package upstream

import (
	"context"
	"runtime"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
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
		if waitInSteps(ctx, timeout, runtime.Gosched) {
			onTimeout()
		}
	}()
	return stop
}

// waitInSteps sleeps for timeout, and calls yield after each step. It returns false if ctx ended.
func waitInSteps(ctx context.Context, timeout time.Duration, yield func()) bool {
	for ; timeout > 0 && backoff.Sleep(ctx, min(timeout, timeoutStep)) == nil; timeout -= timeoutStep {
		yield()
	}
	return ctx.Err() == nil
}
