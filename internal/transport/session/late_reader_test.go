package session

import (
	"errors"
	"io"
	"testing"
	"time"
)

func TestCompleteStreamOutlivesItsSessionForALateReader(t *testing.T) {
	for name, test := range map[string]struct {
		hasFIN, isBudgetShort bool
		cancelledAfter        time.Duration
	}{
		"complete":     {hasFIN: true, cancelledAfter: lateReadTimeout},
		"truncated":    {},
		"short budget": {hasFIN: true, isBudgetShort: true, cancelledAfter: sweepInterval},
	} {
		t.Run(name, func(t *testing.T) {
			const limit = 1 << 20
			budget := NewMemoryBudget(limit)
			runWithPair(t, Config{}, Config{Budget: budget}, func(t *testing.T, pair *sessionPair, _ *Path) {
				client, server := pair.openStream(t)
				requireError(t, "CloseWrite", server.CloseWrite(), nil)
				_, _ = client.Write([]byte("upload"))
				if test.hasFIN {
					requireError(t, "CloseWrite", client.CloseWrite(), nil)
				}
				requireError(t, "Drain", client.Drain(t.Context()), nil)
				pair.client.Abort(nil)
				<-pair.server.Done()
				endedAt := time.Now()
				if test.isBudgetShort {
					budget.usedBytes.Add(limit)
				}
				<-server.Context().Done()
				if elapsed := time.Since(endedAt); elapsed != test.cancelledAfter {
					t.Errorf("the context ended after %v, expected %v", elapsed, test.cancelledAfter)
				}
				if data, err := io.ReadAll(server); string(data) != "upload" || errors.Is(err, ErrBroken) == test.hasFIN {
					t.Errorf("read %q, error %v", data, err)
				}
			})
		})
	}
}
