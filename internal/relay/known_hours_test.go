package relay

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestIdleRelayReportsTheEndOfItsHoursInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDelay = 30 * time.Second
		var changeCount atomic.Int64
		hour := time.Now().Hour()
		f := startFixture(t, Config{Limits: Limits{Hours: Hours{hour, (hour + 1) % hoursPerDay}}, OnChange: func() { changeCount.Add(1) }})
		f.advanceTime(time.Duration(60-time.Now().Minute())*time.Minute - time.Second)
		f.expectStatus(StateWaiting, 0)
		previousCount := changeCount.Load()
		f.advanceTime(signaling.MaxPollHold)
		f.replies <- pollReply{}
		f.advanceTime(maxDelay - signaling.MaxPollHold + time.Second)
		f.expectStatus(StateOutsideHours, 0)
		knownbug.ExpectFailure(t, "pages-show-outdated-or-wrong-text", func() error {
			if changeCount.Load() == previousCount {
				return fmt.Errorf("OnChange was not called within %v of the end of the hours", maxDelay)
			}
			return nil
		})
	})
}
