package cputime

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read returns the user and system time of this process.
func Read() time.Duration {
	var now unix.Timespec
	// An ordinary system call would wake the runtime's monitor thread. Every kernel has this clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
