package budget

import (
	"testing"
	"time"
)

// The costs are those of a probe every 30 s, and of a ping in each check interval of a busy client.
func TestDefaultVolumeHoldsTwoThousandBusyPrecautionsAllMonth(t *testing.T) {
	const clientCount, probeRate, pingSize, step = 2000, 560.0 / 30, 240, time.Minute
	now := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	b := New(Limits{Rate: 1e7, FlowRate: 1e5, MonthlyBytes: 1e12, MaxFlows: 50_000}, Usage{}, now)
	if interval := b.GetCheckInterval(now); interval != 0 {
		t.Errorf("with a full bucket the check interval is %v, expected 0", interval)
	}
	for endTime := now.AddDate(0, 0, 30); now.Before(endTime); now = now.Add(step) {
		byteCount := clientCount * step.Seconds() * (probeRate + pingSize/max(b.GetCheckInterval(now), time.Second).Seconds())
		if !b.KeepPrecaution(int(byteCount), now) || !b.HasRoomForPrecaution(now) {
			t.Fatalf("precautions are refused on %v, at a check interval of %v", now, b.GetCheckInterval(now))
		}
	}
}
