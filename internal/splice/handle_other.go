//go:build !windows

package splice

type socketHandle = int
