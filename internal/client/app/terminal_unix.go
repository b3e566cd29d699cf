//go:build unix

package app

import (
	"os"
	"os/signal"

	"golang.org/x/sys/unix"
)

// isForegroundTerminal also makes a later move to the background end the reading,
// where the default is to stop the whole process.
func isForegroundTerminal(file *os.File) bool {
	foregroundGroup, err := unix.IoctlGetInt(int(file.Fd()), unix.TIOCGPGRP)
	if ownGroup, _ := unix.Getpgid(0); err != nil || foregroundGroup != ownGroup {
		return false
	}
	signal.Ignore(unix.SIGTTIN)
	return true
}
