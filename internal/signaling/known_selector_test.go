package signaling

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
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
		knownbug.ExpectFailure(t, "stalled-fronts-delay-dns", func() error {
			if delay := time.Since(startTime); delay > maxDelay {
				return fmt.Errorf("the first reply came after %v, expected at most %v", delay, maxDelay)
			}
			return nil
		})
	})
}
