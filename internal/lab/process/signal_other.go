//go:build !unix

package process

import (
	"os"
	"syscall"
)

// Signals for fault injection. Windows delivers only a kill.
const (
	Terminate = syscall.SIGKILL
	Pause     = syscall.SIGKILL
)

func requestExit(child *os.Process) { _ = child.Kill() }
