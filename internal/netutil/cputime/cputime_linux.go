package cputime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Read returns the user and system time of this process.
func Read() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // Every kernel has this clock.
	return time.Duration(now.Nano())
}
