// Package clock measures the age of something that expires, across sleeps and steps of the wall clock.
package clock

import "time"

// Timestamp is one instant on both clocks. The monotonic clock stops while some hosts
// sleep, and the wall clock can be set back.
type Timestamp struct {
	Monotonic, Wall time.Time
}

// Now returns the current Timestamp.
func Now() Timestamp {
	now := time.Now()
	return Timestamp{now, now.Round(0)}
}

// GetAge returns the larger of the two clocks' intervals since t.
func (t Timestamp) GetAge() time.Duration { return max(time.Since(t.Monotonic), time.Since(t.Wall)) }
