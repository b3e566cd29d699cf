package sharing

import "golang.org/x/sys/unix"

// These clocks differ only in that the first advances while the computer sleeps.
const clockWithSleep, clockWithoutSleep = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC
