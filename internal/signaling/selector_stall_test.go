package signaling

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// lastResortRoute takes a request only once the fronts count as blocked, as signaling over DNS does.
type lastResortRoute struct{ scriptedRoute }

func (*lastResortRoute) CanPost(request Request) bool { return request.isCutOff() }

func TestFrontThatStallsAfterItsHandshakeCountsAsBlockedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offerTimeout, maxDelay = 20 * time.Second, maxFailureDuration + 2*minReachTimeout
		stalled, lastResort := &scriptedRoute{reachesServer: true, duration: time.Hour}, &lastResortRoute{scriptedRoute{reachesServer: true}}
		selector, startTime := NewSelector(stalled, func() time.Duration { return scriptedRoundTrip }, lastResort), time.Now()
		for err := errPrimary; err != nil; {
			if time.Since(startTime) > time.Hour {
				t.Fatalf("the alternative is never used: %v", err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), offerTimeout)
			_, err = selector.Post(ctx, Request{})
			cancel()
		}
		if delay := time.Since(startTime); delay > maxDelay {
			t.Errorf("the first reply came after %v, expected at most %v", delay, maxDelay)
		}
	})
}

func TestRequestThatWasCancelledAfterItsReplyWasDueCountsAsAFailure(t *testing.T) {
	for duration, isFailure := range map[time.Duration]bool{time.Second: false, ClientHedgeDelay: true} {
		synctest.Test(t, func(t *testing.T) {
			stalled, lastResort := &scriptedRoute{reachesServer: true, duration: time.Hour}, &lastResortRoute{scriptedRoute{reachesServer: true}}
			selector := NewSelector(stalled, func() time.Duration { return scriptedRoundTrip }, lastResort)
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(duration, cancel)
			_, _ = selector.Post(ctx, Request{})
			time.Sleep(maxFailureDuration)
			startTime := time.Now()
			if _, err := selector.Post(t.Context(), Request{}); err != nil || (time.Since(startTime) < maxFailureDuration) != isFailure {
				t.Errorf("after a request that was cancelled at %v, the next ended after %v with %v", duration, time.Since(startTime), err)
			}
		})
	}
}

func TestStalledPrimaryCountsAsBlockedAfterTheHedgeDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalled, lastResort := &scriptedRoute{reachesServer: true, duration: time.Hour}, &lastResortRoute{scriptedRoute{reachesServer: true}}
		selector, startTime := NewSelector(stalled, func() time.Duration { return scriptedRoundTrip }, lastResort), time.Now()
		selector.HasPrimaryStalledSince = func(time.Time) bool { return true }
		if _, err := selector.Post(t.Context(), Request{}); err != nil || time.Since(startTime) < ClientHedgeDelay || time.Since(startTime) > 2*ClientHedgeDelay {
			t.Errorf("the request ended after %v with %v, expected a reply soon after %v", time.Since(startTime), err, ClientHedgeDelay)
		}
	})
}
