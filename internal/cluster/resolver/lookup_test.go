package resolver

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLostQueryCostsLessThanTheSystemsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lookupCount atomic.Int64
		r := New(Config{AllowPrivate: true, LookupHost: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			if lookupCount.Add(1) == 1 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
		}})
		startTime := time.Now()
		result, failures := Race(t.Context(), r, Request[int]{Host: "front.example", Attempt: func(context.Context, Candidate) (int, error) { return 0, nil }})
		if result == nil || time.Since(startTime) != repeatDelay {
			t.Errorf("the race ended after %v with failures %v, expected an address after %v", time.Since(startTime), failures, repeatDelay)
		}
	})
}
