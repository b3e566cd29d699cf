//go:build !unix

package egress

import "syscall"

// disableBroadcast has an effect only on Unix systems.
func disableBroadcast(string, string, syscall.RawConn) error { return nil }
