//go:build unix

package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// inheritOwner gives a file that root has created the owner and group of its directory.
func inheritOwner(file *os.File) {
	if os.Geteuid() != 0 {
		return
	}
	if info, err := os.Stat(filepath.Dir(file.Name())); err == nil {
		// A service's system call filter can kill the process at fchown, which root's own directory does not need.
		if parent := info.Sys().(*syscall.Stat_t); parent.Uid != 0 {
			changeOwnerKeepingAccess(file, parent)
		}
	}
}

// changeOwnerKeepingAccess restores the owner of file if this process loses access to it, as root
// without CAP_DAC_OVERRIDE does. It ignores errors, because some file systems have no owners.
func changeOwnerKeepingAccess(file *os.File, owner *syscall.Stat_t) {
	info, err := file.Stat()
	if err != nil || file.Chown(int(owner.Uid), int(owner.Gid)) != nil {
		return
	}
	accessMode := uint32(unix.R_OK) // A file is replaced, and never opened for writing again.
	if info.IsDir() {
		accessMode |= unix.W_OK | unix.X_OK
	}
	if errors.Is(unix.Access(file.Name(), accessMode), unix.EACCES) {
		previous := info.Sys().(*syscall.Stat_t)
		_ = file.Chown(int(previous.Uid), int(previous.Gid))
	}
}

// inheritDirectoryOwner follows no link, because the parent's owner can replace path at any time.
func inheritDirectoryOwner(path string) {
	if created, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0); err == nil {
		inheritOwner(created)
		_ = created.Close()
	}
}
