//go:build !linux && !darwin

package batch

func setUnsentLimit(int) {}
