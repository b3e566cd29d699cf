// Package processdir creates temporary directories that last as long as the test process.
package processdir

import (
	"os"
	"os/exec"
)

// Create is os.MkdirTemp for TestMain. The directory is removed by remove, or when the process
// ends without calling it, as after a panic, a timeout or a signal.
func Create(pattern string) (directory string, remove func(), err error) {
	if directory, err = os.MkdirTemp("", pattern); err != nil {
		return "", nil, err
	}
	// The shell's input ends when this process closes the pipe or exits.
	remover := exec.Command("sh", "-c", `trap '' HUP INT TERM; read -r line; rm -rf "$0"`, directory)
	input, err := remover.StdinPipe()
	if err == nil {
		err = remover.Start()
	}
	if err != nil {
		_ = os.Remove(directory)
		return "", nil, err
	}
	return directory, func() {
		_ = input.Close()
		_ = remover.Wait()
	}, nil
}
