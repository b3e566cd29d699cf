//go:build unix

package atomicfile

import (
	"os"
	"path/filepath"
	"syscall"
)

// inheritOwner gives a file that root has created the owner and group of its directory.
func inheritOwner(file *os.File) {
	if os.Geteuid() != 0 {
		return
	}
	if info, err := os.Stat(filepath.Dir(file.Name())); err == nil {
		// A service's system call filter can kill the process at fchown, which root's own directory does not need.
		if parent := info.Sys().(*syscall.Stat_t); parent.Uid != 0 {
			_ = file.Chown(int(parent.Uid), int(parent.Gid)) // Some file systems have no owners.
		}
	}
}

// inheritDirectoryOwner follows no link, because the parent's owner can replace path at any time.
func inheritDirectoryOwner(path string) {
	if created, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0); err == nil {
		inheritOwner(created)
		_ = created.Close()
	}
}
