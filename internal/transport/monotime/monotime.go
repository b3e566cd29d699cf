// Package monotime is the time type of the transport's state machines: eight
// bytes, comparable with operators, and distinct from time.Duration.
package monotime

import "time"

// Time is an instant, counted from an origin that its user chooses.
type Time int64

// Both values leave room for adding or subtracting any duration that the transport uses.
const (
	Never   Time = 1 << 61
	LongAgo Time = -Never
)

// Add returns the instant that is duration after t.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// String formats the time since the origin.
func (t Time) String() string { return t.Sub(0).String() }

// ConvertSeconds returns seconds as a duration.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
