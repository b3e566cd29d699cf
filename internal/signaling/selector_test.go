package signaling

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	scriptedRoundTrip = 100 * time.Millisecond
	// frontTimeout is when a silent scriptedRoute fails.
	frontTimeout = 15 * time.Second
)

var errPrimary, errAlternative = errors.New("the primary transport failed"), errors.New("the alternative transport failed")

// scriptedRoute returns err after duration.
type scriptedRoute struct {
	reachesServer bool
	duration      time.Duration
	err           error
	availableTime time.Time
}

func (r *scriptedRoute) CanPost(Request) bool { return !time.Now().Before(r.availableTime) }

func (r *scriptedRoute) Post(ctx context.Context, request Request) (PostResult, error) {
	if r.reachesServer {
		request.ReportReached()
	}
	if err := backoff.Sleep(ctx, r.duration); err != nil {
		return PostResult{CopyCount: 1}, err
	}
	return PostResult{CopyCount: 1}, r.err
}

func newScriptedSelector(primary, alternative *scriptedRoute) *Selector {
	return NewSelector(primary, func() time.Duration { return scriptedRoundTrip }, alternative)
}

func expectPost(t *testing.T, selector *Selector, expectedDuration time.Duration, expectedCopyCount int, expectedErr error) {
	t.Helper()
	startTime := time.Now()
	result, err := selector.Post(t.Context(), Request{})
	if duration := time.Since(startTime); duration != expectedDuration || result.CopyCount != expectedCopyCount || !errors.Is(err, expectedErr) {
		t.Fatalf("Post returned %d copies and %v after %v, expected %d and %v after %v", result.CopyCount, err, duration, expectedCopyCount, expectedErr, expectedDuration)
	}
}

func TestSelectorStartsTheAlternativeOnlyWhenThePrimaryIsOverdue(t *testing.T) {
	working, blocked := scriptedRoute{reachesServer: true, duration: scriptedRoundTrip}, scriptedRoute{duration: frontTimeout, err: errPrimary}
	for name, test := range map[string]struct {
		primary, alternative scriptedRoute
		availabilityDelay    time.Duration
		expectedDuration     time.Duration
		expectedCopyCount    int
		expectedErr          error
	}{
		"held offer":          {scriptedRoute{reachesServer: true, duration: SearchTimeout}, working, 0, SearchTimeout, 1, nil},
		"suspect front":       {scriptedRoute{err: ErrSuspectFront}, working, 0, 0, 1, ErrSuspectFront},
		"blocked":             {blocked, working, 0, minReachTimeout + scriptedRoundTrip, 2, nil},
		"reset":               {scriptedRoute{err: errPrimary}, working, 0, scriptedRoundTrip, 2, nil},
		"silent after reach":  {scriptedRoute{reachesServer: true, duration: frontTimeout}, working, 0, ClientHedgeDelay + (HedgeRoundTripCount+1)*scriptedRoundTrip, 2, nil},
		"slow primary":        {scriptedRoute{duration: 5 * time.Second}, scriptedRoute{err: errAlternative}, 0, 5 * time.Second, 2, nil},
		"both fail":           {scriptedRoute{err: errPrimary}, scriptedRoute{err: errAlternative}, 0, 0, 2, errPrimary},
		"no alternative":      {scriptedRoute{err: errPrimary}, working, time.Hour, 0, 1, errPrimary},
		"delayed alternative": {blocked, working, 2500 * time.Millisecond, 3*minReachTimeout + scriptedRoundTrip, 2, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test.alternative.availableTime = time.Now().Add(test.availabilityDelay)
				expectPost(t, newScriptedSelector(&test.primary, &test.alternative), test.expectedDuration, test.expectedCopyCount, test.expectedErr)
			})
		})
	}
}

func TestSelectorWaitsForABlockedPrimaryOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, alternative := &scriptedRoute{duration: frontTimeout}, &scriptedRoute{reachesServer: true, duration: scriptedRoundTrip}
		selector := newScriptedSelector(primary, alternative)
		expectPost(t, selector, minReachTimeout+scriptedRoundTrip, 2, nil)
		expectPost(t, selector, scriptedRoundTrip, 2, nil)

		alternative.err = ErrSuspectFront
		expectPost(t, selector, scriptedRoundTrip, 2, ErrSuspectFront)
		alternative.err = nil
		expectPost(t, selector, minReachTimeout+scriptedRoundTrip, 2, nil)

		*primary = scriptedRoute{reachesServer: true, duration: 2 * scriptedRoundTrip}
		expectPost(t, selector, scriptedRoundTrip, 2, nil)
		expectPost(t, selector, 2*scriptedRoundTrip, 1, nil)
	})
}

func TestCancelledSelectorStartsNoAlternative(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), scriptedRoundTrip)
		defer cancel()
		result, err := newScriptedSelector(&scriptedRoute{duration: frontTimeout}, &scriptedRoute{}).Post(ctx, Request{})
		if result.CopyCount != 1 || !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Post returned %d copies and %v, expected 1 and the context's error", result.CopyCount, err)
		}
	})
}
