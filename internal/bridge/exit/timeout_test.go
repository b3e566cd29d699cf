package exit

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/egress"
)

func TestDialTimeoutIsExactWithoutAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := withDialTimeout(t.Context())
		defer cancel()
		<-ctx.Done()
		if time.Since(start) != dialTimeout || !errors.Is(egress.ClassifyError(context.Cause(ctx)), ErrTimeout) {
			t.Fatalf("the context ended after %v with %v, expected a timeout after %v", time.Since(start), context.Cause(ctx), dialTimeout)
		}
	})
}
