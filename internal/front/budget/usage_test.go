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

func TestRestartKeepsTheShortageOfAFrontThatIsAheadOfItsPace(t *testing.T) {
	const elapsedDayCount = 15
	now := time.Date(2027, 1, 1+elapsedDayCount, 0, 0, 0, 0, time.UTC)
	limits := newLimits()
	limits.MonthlyBytes = 1000e9
	dailyBytes := float64(limits.MonthlyBytes) * pacePercent / 100 / daysPerMonth
	for _, test := range []struct {
		daysAhead                     float64
		needsSpare, admitsPrecautions bool
	}{{-5, false, true}, {0, false, true}, {0.5, true, true}, {3, true, false}} {
		restarted := New(limits, []Usage{{GetMonth(now), int64((elapsedDayCount + test.daysAhead) * dailyBytes)}}, now)
		if needsSpare, admits := restarted.GetAdvice(now).NeedsSpare, restarted.HasRoomForPrecaution(now); needsSpare != test.needsSpare || admits != test.admitsPrecautions {
			t.Errorf("%v days ahead: NeedsSpare is %v and HasRoomForPrecaution %v, expected %v and %v", test.daysAhead, needsSpare, admits, test.needsSpare, test.admitsPrecautions)
		}
		if later := now.Add(24 * time.Hour); restarted.GetAdvice(later).NeedsSpare {
			t.Errorf("%v days ahead: NeedsSpare is true after a day without traffic", test.daysAhead)
		}
	}
}
