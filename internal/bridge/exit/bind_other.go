//go:build !linux

package exit

import "syscall"

// deferPortChoice has an effect only on Linux.
func deferPortChoice(string, string, syscall.RawConn) error { return nil }
