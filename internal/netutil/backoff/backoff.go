// Package backoff provides the waits of retry loops: a sleep that a context ends,
// and a jittered exponential delay.
package backoff

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep waits for duration, which may be zero or negative. It returns the cause of
// ctx if ctx ends first or has already ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return context.Cause(ctx)
}

// Exponential is a sequence of delays that doubles from Initial up to Limit.
type Exponential struct {
	Initial, Limit time.Duration
}

// GetDelay returns the delay before retry number retryIndex, which counts from 0.
// It is shortened by a random part of up to half, so that peers that failed
// together do not retry together.
func (e Exponential) GetDelay(retryIndex int) time.Duration {
	return e.GetDelayWithJitter(retryIndex, rand.Float64())
}

// GetDelayWithJitter is GetDelay for callers that must be deterministic. jitter is
// from 0, for the full delay, to 1, for half of it.
func (e Exponential) GetDelayWithJitter(retryIndex int, jitter float64) time.Duration {
	delay, shift := e.Limit, max(retryIndex, 0)
	if e.Initial <= e.Limit>>shift {
		delay = e.Initial << shift
	}
	return delay - time.Duration(jitter*float64(delay/2))
}
