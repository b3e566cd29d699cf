package sharing

import "golang.org/x/sys/unix"

// These clocks differ only in that the first advances while the computer sleeps.
const clockWithSleep, clockWithoutSleep = unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_UPTIME_RAW
