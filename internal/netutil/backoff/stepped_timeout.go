package backoff

import (
	"context"
	"runtime"
	"time"
)

// timeoutStep makes a timeout of 400 ms eight passes through the run queue; a
// PING and its reply need about four.
const timeoutStep = 50 * time.Millisecond

// StartTimeout calls onTimeout after timeout, unless stop is called first. Time
// in which this process is paused or waits for a core does not count, so that the
// caller does not take its own delay for a peer's.
func StartTimeout(timeout time.Duration, onTimeout func()) (stop context.CancelFunc) {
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
	for ; timeout > 0 && Sleep(ctx, min(timeout, timeoutStep)) == nil; timeout -= timeoutStep {
		yield()
	}
	return ctx.Err() == nil
}
