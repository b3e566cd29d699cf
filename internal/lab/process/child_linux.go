package process

import (
	"os/exec"
	"syscall"
)

// configureChild ties the child's life to its parent's, and moves it out of the
// terminal's process group so that Ctrl-C reaches only the parent.
func configureChild(command *exec.Cmd) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	command.SysProcAttr.Setpgid = true
}
