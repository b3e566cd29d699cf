// Package filelimit lowers the open-file limit of a test, which must not be parallel.
package filelimit

import (
	"os"
	"syscall"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// Lower sets the soft limit of the process until the test ends.
func Lower(t *testing.T, limit uint64) {
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: previous.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &previous)) })
}

// CountFree returns how many further files the process can open.
func CountFree() (count int) {
	for ; ; count++ {
		file, err := os.Open(os.DevNull)
		if err != nil {
			return count
		}
		defer file.Close()
	}
}
