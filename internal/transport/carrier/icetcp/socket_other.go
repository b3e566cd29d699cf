//go:build !linux

package icetcp

func tuneSocket(int) {}
