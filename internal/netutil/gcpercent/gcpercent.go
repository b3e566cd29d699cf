// Package gcpercent trades memory for CPU time while a process is short of the latter.
package gcpercent

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const checkInterval = time.Second

// Adapt keeps the collector's percentage at busyPercent while isBusy, and at idlePercent otherwise. It
// restores the setting when ctx ends. If GOGC is set, it returns at once.
func Adapt(ctx context.Context, idlePercent, busyPercent int, isBusy func() bool) {
	if os.Getenv("GOGC") == "" {
		adaptPercent(ctx, idlePercent, busyPercent, isBusy, debug.SetGCPercent)
	}
}

func adaptPercent(ctx context.Context, idlePercent, busyPercent int, isBusy func() bool, setPercent func(int) int) {
	current := idlePercent
	defer setPercent(setPercent(current))
	for backoff.Sleep(ctx, checkInterval) == nil {
		next := idlePercent
		if isBusy() {
			next = busyPercent
		}
		if next != current { // Each call stops the world.
			current = next
			setPercent(next)
		}
	}
}
