package browser

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// temporaryDirectoryName is the profile's directory for downloads that the user has not saved.
	// It must always exist, because Chromium otherwise uses the system's temporary directory.
	temporaryDirectoryName = "tmp"
	// defaultModeFileName is an empty file in the profile with the mode that the browser's umask gives a saved file.
	defaultModeFileName = "default-mode"

	cleanupInterval = 2 * time.Second
)

var (
	profileNamePattern = regexp.MustCompile(`^(` + Firefox + `|` + Chromium + `)-\d+$`)
	// chromiumDownloadPattern matches the names of incomplete downloads, and of unaccepted ones on Unix and on Windows.
	chromiumDownloadPattern = regexp.MustCompile(`\.crdownload$|^\.?(org\.chromium\.Chromium|com\.google\.Chrome|com\.microsoft\.Edge)\.\w{6}$|^[-0-9a-f]{36}\.tmp$`)
)

// prepareTemporaryDirectory creates the temporary directory, and deletes what an earlier browser left there.
func prepareTemporaryDirectory(profileDirectory string) error {
	// An undeletable file must not prevent browsing. Process.Wait retries and reports the error.
	_ = removeTemporaryFiles(profileDirectory)
	for _, name := range []string{recordDirectoryName, temporaryDirectoryName} {
		if err := os.MkdirAll(filepath.Join(profileDirectory, name), 0o700); err != nil {
			return err
		}
	}
	// The umask applies only to a new file.
	defaultModePath := filepath.Join(profileDirectory, defaultModeFileName)
	_ = os.Remove(defaultModePath)
	return os.WriteFile(defaultModePath, nil, 0o666)
}

// RunCleanup deletes the unsaved downloads of every exited browser of stateDirectory: at once, at each
// cleanupInterval, and when ctx ends. It covers browsers whose parent exited before Process.Wait returned.
func RunCleanup(ctx context.Context, stateDirectory string, logger *slog.Logger) {
	var previousErr error
	for {
		isLastPass := ctx.Err() != nil
		var err error
		for _, profileDirectory := range listProfileDirectories(stateDirectory) {
			err = errors.Join(err, removeTemporaryFiles(profileDirectory))
		}
		if err != nil && previousErr == nil {
			logger.Warn("A browser's unsaved downloads are still on the disk.", "error", err)
		}
		if isLastPass {
			return
		}
		previousErr = err
		select {
		case <-ctx.Done():
		case <-time.After(cleanupInterval):
		}
	}
}

func listProfileDirectories(stateDirectory string) (directories []string) {
	parents := map[string]bool{}
	for _, executable := range append(listExecutables(Firefox), listExecutables(Chromium)...) {
		parents[getProfileParent(executable, stateDirectory)] = true
	}
	for parent := range parents {
		entries, _ := os.ReadDir(parent) // It does not exist before the first browser starts.
		for _, entry := range entries {
			if profileNamePattern.MatchString(entry.Name()) {
				directories = append(directories, filepath.Join(parent, entry.Name()))
			}
		}
	}
	return directories
}

// removeTemporaryFiles deletes the profile's unsaved downloads, unless a browser has the profile open.
func removeTemporaryFiles(profileDirectory string) (err error) {
	temporaryDirectory := filepath.Join(profileDirectory, temporaryDirectoryName)
	defer func() {
		// A site chooses the name of a download, so the error must not contain it.
		if pathError, hasPath := errors.AsType[*fs.PathError](err); hasPath {
			err = pathError.Err
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		} else if err != nil {
			err = fmt.Errorf("delete unsaved downloads in %s: %w", temporaryDirectory, err)
		}
	}()
	// A client that runs as root must not follow a symbolic link to another "tmp". os.Root confines
	// it to profileDirectory, and only a directory with defaultModeFileName is a profile.
	profile, err := os.OpenRoot(profileDirectory)
	if err != nil {
		return err
	}
	defer profile.Close()
	defaultModeFile, err := profile.Stat(defaultModeFileName)
	if err != nil {
		return err
	}
	records, _ := fs.ReadDir(profile.FS(), recordDirectoryName) // A profile may lack it until the next start.
	entries, err := fs.ReadDir(profile.FS(), temporaryDirectoryName)
	// The user can also save files in this directory, and a program that opened a download proposes it.
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		if !entry.Type().IsRegular() {
			return true
		}
		if !isFirefoxProfile(profileDirectory) {
			return !chromiumDownloadPattern.MatchString(entry.Name())
		}
		info, err := entry.Info()
		return err != nil || !isFirefoxTemporaryFile(profile, info, defaultModeFile.Mode())
	})
	if err != nil || len(entries)+len(records) == 0 {
		return err
	}
	// The listing precedes this check, so entries has no download of a browser that starts after it.
	if isOpen, err := isProfileOpen(profile); isOpen || err != nil {
		return err
	}
	for _, entry := range entries {
		err = errors.Join(err, profile.Remove(filepath.Join(temporaryDirectoryName, entry.Name())))
	}
	if err != nil {
		return err
	}
	for _, record := range records {
		_ = profile.Remove(filepath.Join(recordDirectoryName, record.Name())) // The next cleanup repeats it.
	}
	return nil
}

func isFirefoxProfile(profileDirectory string) bool {
	return strings.HasPrefix(filepath.Base(profileDirectory), Firefox)
}
