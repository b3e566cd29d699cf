//go:build !linux && !darwin

package sharing

import "time"

var processStartTime = time.Now()

// readSleepClock is the monotonic clock, which on Windows also advances while the computer sleeps.
func readSleepClock() time.Duration { return time.Since(processStartTime) }
