package relay

import (
	"fmt"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// MaxCapacity is the most matches that any relay serves at a time (P4).
	MaxCapacity = signaling.MaxSlots
	// MinBitsPerSecond gives each of four matches several datagrams a second.
	// Clients treat a slower relay as lost.
	MinBitsPerSecond = 200_000

	// maxDrainReserveBytes bounds the part of the daily limit that is kept for
	// clients to move away: five seconds at 13 Mbit/s.
	maxDrainReserveBytes = 8 << 20
	// minUsageStepBytes bounds the rate of saves under a small daily limit.
	minUsageStepBytes = 1e6
)

// Limits are the volunteer's choices. Both directions of all matches count
// towards the bandwidth and the daily limit, each forwarded byte once.
type Limits struct {
	// Capacity is the number of matches at a time, from 1 to MaxCapacity.
	Capacity int
	// BitsPerSecond is 0 for no limit.
	BitsPerSecond int64
	// DailyBytes applies to a local calendar day, and is 0 for no limit.
	DailyBytes int64
	Hours      Hours
}

// Validate returns an error that names the invalid limit.
func (l Limits) Validate() error {
	switch {
	case l.Capacity < 1 || l.Capacity > MaxCapacity:
		return fmt.Errorf("capacity: %d is outside the range 1 to %d", l.Capacity, MaxCapacity)
	case l.BitsPerSecond != 0 && l.BitsPerSecond < MinBitsPerSecond:
		return fmt.Errorf("bandwidth limit: %d bit/s is below the minimum of %d; 0 means no limit", l.BitsPerSecond, MinBitsPerSecond)
	case l.DailyBytes < 0:
		return fmt.Errorf("daily data limit: %d bytes is negative; 0 means no limit", l.DailyBytes)
	}
	return l.Hours.validate()
}

// findExceededLimit returns the state of a relay that has to drain and pause, or "".
func (l Limits) findExceededLimit(usage Usage, now time.Time) State {
	switch {
	case l.isDailyLimitNear(usage):
		return StateDailyLimit
	case !l.Hours.contains(now):
		return StateOutsideHours
	}
	return ""
}

// isDailyLimitNear reports whether the relay has to drain to stay within DailyBytes.
func (l Limits) isDailyLimitNear(usage Usage) bool {
	return l.DailyBytes > 0 && usage.Bytes >= l.DailyBytes-min(l.DailyBytes/20, maxDrainReserveBytes)
}

// getUsageStep returns how many bytes of the daily count a crash may lose, or 0 without a daily limit.
func (l Limits) getUsageStep() int64 {
	if l.DailyBytes == 0 {
		return 0
	}
	return max(l.DailyBytes/100, minUsageStepBytes)
}

// Usage is the data relayed on one day, and the guesses of the last hour. A host saves it across restarts.
type Usage struct {
	// Day is the local date as the number YYYYMMDD.
	Day   int
	Bytes int64
	// ReturnDay is the latest date that Bytes covers, while the clock is set back from it. It is otherwise 0.
	ReturnDay int `json:",omitempty"`
	// Guesses must be saved whenever Config.OnChange finds it changed.
	Guesses GuessUsage
}

// advanceTo starts a new byte count if now is on a later day. The count stays if the clock
// is set back, and if it then returns to the date that it had.
func (u *Usage) advanceTo(now time.Time) {
	year, month, day := now.Date()
	today := year*10000 + int(month)*100 + day
	switch {
	case today < u.Day:
		u.ReturnDay = max(u.ReturnDay, u.Day)
	case today == u.ReturnDay:
		u.ReturnDay = 0
	case today > u.Day:
		u.Bytes, u.ReturnDay = 0, 0
	}
	u.Day = today
}
