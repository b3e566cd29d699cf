// Package atomicfile replaces private files so that a crash leaves the old or the new content.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// Write replaces the file at path durably, with mode 0600. The temporary file is in the
// same directory, so a killed process leaves no copy of content anywhere else.
// The next successful Write of path removes that copy.
func Write(path string, content []byte) error { return replaceFile(path, content, func(*os.File) {}) }

// WriteState is Write for a state directory. If root writes, the file belongs to the directory's owner,
// who could otherwise not read it in the next run.
func WriteState(path string, content []byte) error { return replaceFile(path, content, inheritOwner) }

// MakeStateDirectory creates path and its missing parents with mode 0700, and with owners as in WriteState.
func MakeStateDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return os.MkdirAll(path, 0o700)
	}
	if err := MakeStateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	inheritDirectoryOwner(path)
	return nil
}

// CreateLockFile creates an empty file, with an owner as in WriteState. It fails if path exists.
func CreateLockFile(path string, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	inheritOwner(file)
	return file.Close()
}

// WriteHint is WriteState for content that a crash may lose. It does not sync.
func WriteHint(path string, content []byte) error {
	_ = os.Remove(path) // An earlier version may have left a file that belongs to root.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	inheritOwner(file)
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// replaceFile calls prepare with the temporary file.
func replaceFile(path string, content []byte, prepare func(*os.File)) error {
	parent, prefix := filepath.Dir(path), "."+filepath.Base(path)+"."
	for {
		file, err := os.CreateTemp(parent, prefix+"*"+temporarySuffix)
		if err != nil {
			return err
		}
		prepare(file)
		_, err = file.Write(content)
		if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
			err = Rename(file.Name(), path)
		}
		if err == nil {
			removeTemporaryFiles(parent, prefix)
			return nil
		}
		// A concurrent Write that finished first has removed the temporary file, so this one starts again.
		if removeErr := os.Remove(file.Name()); !errors.Is(err, fs.ErrNotExist) || !errors.Is(removeErr, fs.ErrNotExist) {
			return err
		}
	}
}

const temporarySuffix = ".tmp"

// removeTemporaryFiles removes each file in parent whose name is prefix, digits and temporarySuffix.
// It ignores errors, because the write has succeeded.
func removeTemporaryFiles(parent, prefix string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if rest, hasPrefix := strings.CutPrefix(entry.Name(), prefix); hasPrefix && strings.TrimLeft(rest, "0123456789") == temporarySuffix {
			_ = os.Remove(filepath.Join(parent, entry.Name()))
		}
	}
}

// Rename is os.Rename, and returns once the directory entry of newPath is on disk.
func Rename(oldPath, newPath string) error {
	// Windows cannot sync a directory.
	if err := os.Rename(oldPath, newPath); err != nil || runtime.GOOS == "windows" {
		return err
	}
	parent, err := os.Open(filepath.Dir(newPath))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
