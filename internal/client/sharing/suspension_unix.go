//go:build linux || darwin

package sharing

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSleepClock advances only while the computer sleeps. Steps of the wall clock and pauses of this process do not affect it.
func readSleepClock() time.Duration {
	var total, awake unix.Timespec
	_, _ = unix.ClockGettime(clockWithSleep, &total), unix.ClockGettime(clockWithoutSleep, &awake) // Both clocks always exist.
	return time.Duration(total.Nano() - awake.Nano())
}
