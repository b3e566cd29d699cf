//go:build !linux

package sockopt

// SelectBBR does nothing, since only Linux has the option.
func SelectBBR(uintptr) error { return nil }
