//go:build !windows

package browser

import (
	"os"
	"os/exec"
)

// passPipes gives Chromium the ends from which it reads and to which it writes, as descriptors 3 and 4.
func passPipes(command *exec.Cmd, ends [2]*os.File) error {
	command.ExtraFiles = ends[:]
	return nil
}
