//go:build unix

package bridge

import (
	"math"
	"syscall"
)

// getOpenFileLimit returns the soft limit, which Go raises to the hard limit at start.
func getOpenFileLimit() (int64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, math.MaxInt32)), err
}
