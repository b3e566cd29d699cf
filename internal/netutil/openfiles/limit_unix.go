//go:build unix

package openfiles

import "syscall"

func getSystemLimit() int {
	limit := syscall.Rlimit{Cur: maxLimit}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource.
	return int(min(limit.Cur, maxLimit))
}
