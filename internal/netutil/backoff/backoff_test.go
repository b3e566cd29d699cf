package backoff

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithDurationOrContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cause, startTime := errors.New("stopped"), time.Now()
		ctx, cancel := context.WithTimeoutCause(t.Context(), 3*time.Second, cause)
		defer cancel()
		for _, step := range []struct {
			duration, expectedElapsed time.Duration
			expectedError             error
		}{{-1, 0, nil}, {time.Second, time.Second, nil}, {time.Hour, 3 * time.Second, cause}, {0, 3 * time.Second, cause}} {
			if err := Sleep(ctx, step.duration); !errors.Is(err, step.expectedError) || time.Since(startTime) != step.expectedElapsed {
				t.Errorf("Sleep(%v) = %v at %v, expected %v at %v", step.duration, err, time.Since(startTime), step.expectedError, step.expectedElapsed)
			}
		}
	})
}

func TestDelayDoublesUpToLimit(t *testing.T) {
	delays := Exponential{Initial: time.Second, Limit: 5 * time.Second}
	for retryIndex, bound := range map[int]time.Duration{
		-1: time.Second, 0: time.Second, 1: 2 * time.Second, 2: 4 * time.Second, 3: 5 * time.Second, 64: 5 * time.Second, math.MaxInt: 5 * time.Second,
	} {
		if longest, shortest := delays.GetDelayWithJitter(retryIndex, 0), delays.GetDelayWithJitter(retryIndex, 1); longest != bound || shortest != bound/2 {
			t.Errorf("retryIndex %d: delays from %v to %v, expected %v to %v", retryIndex, shortest, longest, bound/2, bound)
		}
		if delay := delays.GetDelay(retryIndex); delay < bound/2 || delay > bound {
			t.Errorf("GetDelay(%d) = %v, expected %v to %v", retryIndex, delay, bound/2, bound)
		}
	}
}
