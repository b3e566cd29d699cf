// Package timing holds the broker's monotonic clock type and the tables whose entries
// depend on it. Nothing here reads a clock or is safe for concurrent use.
package timing

import "time"

// Instant is a reading of one process's monotonic clock, from its start.
type Instant int64

// Add returns the instant that is duration later.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }
