//go:build unix

package generation

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// createLockedFile locks the file under a temporary name, so that List never sees it unlocked.
func createLockedFile(path string) (*os.File, error) {
	file, err := os.CreateTemp(filepath.Dir(path), "new-")
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return file, nil
}

func isFileAtPath(file *os.File, path string) bool {
	opened, openedError := file.Stat()
	named, namedError := os.Stat(path)
	return openedError == nil && namedError == nil && os.SameFile(opened, named)
}

func isFileLocked(file *os.File) (bool, error) {
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return true, nil
	}
	return false, err
}
