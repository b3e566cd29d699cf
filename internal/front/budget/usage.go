package budget

import (
	"slices"
	"time"
)

// MaxOtherUsageCount covers the dates through which a clock passes before it is corrected.
const MaxOtherUsageCount = 3

// Usage is the state that outlives a restart.
type Usage struct {
	// Month counts calendar months in UTC from year 0.
	Month     int
	ByteCount int64
}

// GetMonth returns the Usage.Month of now.
func GetMonth(now time.Time) int { return 12*now.UTC().Year() + int(now.UTC().Month()) - 1 }

// updateMonth keeps the count of the month that it leaves, since the clock may be wrong and return to it.
// A step back to an unknown previous month gives no new volume.
func (b *Budget) updateMonth(now time.Time) {
	next := Usage{Month: GetMonth(now)}
	if next.Month == b.usage.Month {
		return
	}
	if index := slices.IndexFunc(b.otherUsages, func(other Usage) bool { return other.Month == next.Month }); index >= 0 {
		next = b.otherUsages[index]
		b.otherUsages = slices.Delete(b.otherUsages, index, index+1)
	} else if next.Month == b.usage.Month-1 {
		next.ByteCount = b.usage.ByteCount
	}
	if b.usage.ByteCount > 0 {
		b.otherUsages = append([]Usage{b.usage}, b.otherUsages[:min(len(b.otherUsages), MaxOtherUsageCount-1)]...)
	}
	b.usage = next
}

// restorePace takes from b.pace the bytes by which the month's usage is ahead of it.
func (b *Budget) restorePace(now time.Time) {
	monthStart := time.Date(now.UTC().Year(), now.UTC().Month(), 1, 0, 0, 0, 0, time.UTC)
	excess := float64(b.usage.ByteCount) - b.pace.rate*now.Sub(monthStart).Seconds()
	b.pace.tokens -= min(max(excess, 0), b.pace.capacity)
}

// GetUsage returns that of the current month.
func (b *Budget) GetUsage() Usage { return b.usage }

// ListUsages returns what New needs after a restart: GetUsage, and then the months that the clock showed last.
func (b *Budget) ListUsages() []Usage { return append([]Usage{b.usage}, b.otherUsages...) }
