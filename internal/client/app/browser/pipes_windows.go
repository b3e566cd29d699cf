package browser

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// passPipes gives Chromium the ends from which it reads and to which it writes, as inherited handles.
func passPipes(command *exec.Cmd, ends [2]*os.File) error {
	command.SysProcAttr = &syscall.SysProcAttr{}
	for _, end := range ends {
		handle := syscall.Handle(end.Fd())
		if err := syscall.SetHandleInformation(handle, syscall.HANDLE_FLAG_INHERIT, syscall.HANDLE_FLAG_INHERIT); err != nil {
			return os.NewSyscallError("SetHandleInformation", err)
		}
		command.SysProcAttr.AdditionalInheritedHandles = append(command.SysProcAttr.AdditionalInheritedHandles, handle)
	}
	command.Args = append(command.Args, fmt.Sprintf("--remote-debugging-io-pipes=%d,%d", ends[0].Fd(), ends[1].Fd()))
	return nil
}
