package gcpercent

import (
	"context"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/faketime"
)

func TestCollectorRunsLessOftenWhileCPUTimeIsShort(t *testing.T) {
	const idleGCPercent, busyGCPercent = 25, 50
	faketime.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*checkInterval)
		defer cancel()
		startTime, percents := time.Now(), []int{100}
		isBusy := func() bool { return int(time.Since(startTime)/(3*checkInterval))%2 == 1 }
		adaptPercent(ctx, idleGCPercent, busyGCPercent, isBusy, func(percent int) (previous int) {
			percents = append(percents, percent)
			return percents[len(percents)-2]
		})
		if expected := []int{100, idleGCPercent, busyGCPercent, idleGCPercent, busyGCPercent, 100}; !slices.Equal(percents, expected) {
			t.Errorf("the settings were %v, expected %v", percents, expected)
		}
	})
}
