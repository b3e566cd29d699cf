package overdns

import (
	"cmp"
	"context"
	"errors"
	"time"
)

var errNoAttempt = errors.New("no name server is listed")

// raceAttempts starts the next of attemptCount attempts when one fails, or the newest has run for
// delay. It returns the first success, and cancels the others; or else the first error.
func raceAttempts[T any](ctx context.Context, attemptCount int, delay time.Duration, attempt func(ctx context.Context, index int) (T, error)) (zero T, firstErr error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, nextStart := make(chan result, attemptCount), time.NewTimer(delay)
	defer nextStart.Stop()
	for startedCount, failedCount := 0, 0; failedCount < attemptCount && ctx.Err() == nil; {
		if index := startedCount; index < attemptCount {
			go func() {
				value, err := attempt(ctx, index)
				results <- result{value, err}
			}()
			startedCount++
			nextStart.Reset(delay)
		}
		select {
		case ended := <-results:
			if ended.err == nil {
				return ended.value, nil
			}
			failedCount, firstErr = failedCount+1, cmp.Or(firstErr, ended.err)
		case <-nextStart.C:
		case <-ctx.Done():
		}
	}
	return zero, cmp.Or(firstErr, ctx.Err(), errNoAttempt)
}
