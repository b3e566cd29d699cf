//go:build !linux

package sockopt

func setMaxSegmentSize(uintptr, int) error { return nil }
