package budget

import (
	"testing"
	"time"
)

func TestUsageReturnsWithTheRightDate(t *testing.T) {
	now := time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC)
	for _, wrongMonthOffsets := range [][]int{{-58}, {-1}, {1}, {120}, {-684, -58, 1}} {
		usages := []Usage{{GetMonth(now), 77}}
		for _, offset := range wrongMonthOffsets {
			restarted := New(newLimits(), usages, now.AddDate(0, offset, 0))
			flow, _ := restarted.Admit(1, true, now.AddDate(0, offset, 0))
			flow.TryCharge(1)
			usages = restarted.ListUsages()
		}
		corrected := New(newLimits(), usages, now)
		if actual := corrected.GetUsage().ByteCount; actual != 77 {
			t.Errorf("after dates that were %v months wrong the count is %d, expected 77", wrongMonthOffsets, actual)
		}
		if corrected.Advance(now.AddDate(0, 2, 0)); corrected.GetUsage().ByteCount != 0 || len(corrected.ListUsages()) > 1+MaxOtherUsageCount {
			t.Errorf("a later month starts with %+v", corrected.ListUsages())
		}
	}
}
