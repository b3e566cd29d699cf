package browser

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
)

// recordDirectoryName is the profile's directory with one empty file for each download that Firefox has named in
// temporaryDirectoryName. Another program's copy can have the mode and times of a download, but has no record.
const recordDirectoryName = "download-records"

// firefoxPartPattern matches the name of an incomplete download, which has eight random characters.
var firefoxPartPattern = regexp.MustCompile(`(^|\.)[-\w]{8}(\.[^.]+)*\.part$`)

// getRecordPath identifies a file's name and content without revealing them. A file that the user renames
// or edits therefore loses its record. An inode number would keep it, and passes to a new file after a deletion.
func getRecordPath(info fs.FileInfo) string {
	return filepath.Join(recordDirectoryName, fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %d %d", info.Name(), info.Size(), info.ModTime().UnixNano()))))
}

// getPartRecordPath identifies an incomplete download by its name alone, since it grows until Firefox ends.
func getPartRecordPath(name string) string {
	return filepath.Join(recordDirectoryName, fmt.Sprintf("%x", sha256.Sum256([]byte(name))))
}

func hasRecord(profile *os.Root, recordPath string) bool {
	_, err := profile.Stat(recordPath)
	return err == nil
}

// isFirefoxTemporaryFile reports whether Firefox made the file for a download that the user has not saved. A
// download that Firefox only opens is first empty, then private, and finally read-only. A saved one gets defaultMode.
func isFirefoxTemporaryFile(profile *os.Root, info fs.FileInfo, defaultMode fs.FileMode) bool {
	if firefoxPartPattern.MatchString(info.Name()) {
		return hasRecord(profile, getPartRecordPath(info.Name())) && !hasSharedMode(info)
	}
	return hasRecord(profile, getRecordPath(info)) && (info.Size() == 0 || info.Mode() != defaultMode)
}

// hasSharedMode reports whether other users have access to the file, which Firefox gives to no unsaved download.
// It is false on Windows, which has no such modes.
func hasSharedMode(info fs.FileInfo) bool {
	const groupAndOthers = 0o077
	return runtime.GOOS != "windows" && info.Mode()&groupAndOthers != 0
}
