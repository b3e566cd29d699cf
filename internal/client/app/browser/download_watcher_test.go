//go:build linux

package browser

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fsnotify/fsnotify"

	"pathfrost.org/pathfrost/test/testutil/require"
)

const partName = "uA1W-Rzu.webp.part"

// isKeptAfterFirefoxExits calls writeFile while a mock Firefox runs with umask, for a path in its temporary directory.
func isKeptAfterFirefoxExits(t *testing.T, umask int, writeFile func(path string)) bool {
	t.Helper()
	return isNamedFileKeptAfterFirefoxExits(t, umask, "vacation.webp", writeFile)
}

func isNamedFileKeptAfterFirefoxExits(t *testing.T, umask int, name string, writeFile func(path string)) bool {
	t.Helper()
	executableDirectory := t.TempDir()
	t.Setenv("PATH", executableDirectory)
	require.NoError(t, os.Symlink("/bin/true", filepath.Join(executableDirectory, Firefox)))
	defer syscall.Umask(syscall.Umask(umask))
	process, err := Start(Options{Name: Firefox, StateDirectory: t.TempDir(), Proxy: Proxy{netip.MustParseAddrPort("127.0.0.1:0"), 1080}})
	require.NoError(t, err)
	path := filepath.Join(process.profileDirectory, temporaryDirectoryName, name)
	writeFile(path)
	require.NoError(t, process.Wait())
	entries, err := os.ReadDir(filepath.Dir(path))
	records, recordsError := os.ReadDir(filepath.Join(process.profileDirectory, recordDirectoryName))
	if require.NoError(t, errors.Join(err, recordsError)); len(entries) > 1 || len(records) > 0 {
		t.Errorf("the files %v and the records %v remain", entries, records)
	}
	_, err = os.Stat(path)
	return err == nil
}

// startDownload and finishDownload make the changes that Firefox 153 makes.
func startDownload(t *testing.T, path string) {
	createPart(t, filepath.Join(filepath.Dir(path), partName))
	createFile(t, path, "", 0o600)
}

func createPart(t *testing.T, path string) {
	createFile(t, strings.TrimSuffix(path, ".part"), "", 0o600)
	require.NoError(t, os.Remove(strings.TrimSuffix(path, ".part")))
	createFile(t, path, "a", 0o600)
}

func finishDownload(t *testing.T, path string, mode fs.FileMode) {
	require.NoError(t, errors.Join(os.Rename(filepath.Join(filepath.Dir(path), partName), path), os.Chmod(path, mode)))
}

func waitForRecord(t *testing.T, path string, isExpected bool) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.WaitUntil(t, time.Minute, "the watcher has handled the file", func() bool {
		_, err := os.Stat(filepath.Join(filepath.Dir(path), "..", getRecordPath(info)))
		return (err == nil) == isExpected
	})
}

func TestDownloadIsDeletedUnlessItHasTheModeOfASavedFile(t *testing.T) {
	for _, testCase := range []struct {
		umask  int
		mode   fs.FileMode
		isKept bool
	}{{0o022, 0o400, false}, {0o022, 0o600, false}, {0o077, 0o400, false}, {0o022, 0o644, true}, {0o077, 0o600, true}} {
		if isKeptAfterFirefoxExits(t, testCase.umask, func(path string) {
			startDownload(t, path)
			finishDownload(t, path, testCase.mode)
		}) != testCase.isKept {
			t.Errorf("the cleanup is wrong for %+v", testCase)
		}
	}
	if isKeptAfterFirefoxExits(t, 0o022, func(path string) {
		startDownload(t, path)
		finishDownload(t, path, 0o400)
		waitForRecord(t, path, true)
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)))
	}) {
		t.Error("a download whose time changed as it finished is kept")
	}
	if isKeptAfterFirefoxExits(t, 0o077, func(path string) { startDownload(t, path) }) {
		t.Error("the empty file with the name of an incomplete download is kept")
	}
}

func TestSavedCopyWithOnlyTheModeOfADownloadIsKept(t *testing.T) {
	for _, mode := range []fs.FileMode{0o400, 0o600} {
		for description, writeFile := range map[string]func(path string){
			"a new file": func(path string) { createFile(t, path, "a", mode) },
			"a copy with the download's time": func(path string) {
				original := filepath.Join(filepath.Dir(path), "original.webp")
				startDownload(t, original)
				finishDownload(t, original, 0o400)
				info, err := os.Stat(original)
				createFile(t, path, "a", mode)
				require.NoError(t, errors.Join(err, os.Chtimes(path, time.Time{}, info.ModTime())))
			},
			"a file manager's copy": func(path string) {
				createFile(t, path+".part", "a", mode)
				require.NoError(t, os.Rename(path+".part", path))
			},
			"a file after a download that was saved elsewhere": func(path string) {
				partPath := filepath.Join(filepath.Dir(path), partName)
				createPart(t, partPath)
				require.NoError(t, os.Rename(partPath, filepath.Join(t.TempDir(), partName)))
				createFile(t, path, "a", mode)
			},
			"a download that is edited in place": func(path string) {
				startDownload(t, path)
				finishDownload(t, path, 0o600)
				waitForRecord(t, path, true)
				require.NoError(t, errors.Join(os.WriteFile(path, []byte("edited"), 0), os.Chmod(path, mode)))
			},
			"a saved download whose mode the user changes": func(path string) {
				startDownload(t, path)
				finishDownload(t, path, 0o600)
				waitForRecord(t, path, true)
				require.NoError(t, os.Chmod(path, 0o644))
				waitForRecord(t, path, false)
				require.NoError(t, os.Chmod(path, mode))
			},
		} {
			if !isKeptAfterFirefoxExits(t, 0o022, writeFile) {
				t.Errorf("the cleanup deleted %s with mode %s", description, mode)
			}
		}
	}
}

func TestOnlyFirefoxsIncompleteDownloadsAreDeleted(t *testing.T) {
	for _, testCase := range []struct {
		description string
		isKept      bool
		writeFile   func(path string)
	}{
		{"a download", false, func(path string) { createPart(t, path) }},
		{"a download that got a name", false, func(path string) {
			partPath := filepath.Join(filepath.Dir(path), partName)
			createPart(t, partPath)
			require.NoError(t, os.Rename(partPath, path))
		}},
		{"a new file", true, func(path string) { createFile(t, path, "a", 0o600) }},
		{"a moved file", true, func(path string) {
			original := filepath.Join(t.TempDir(), filepath.Base(path))
			createPart(t, original)
			require.NoError(t, os.Rename(original, path))
		}},
		{"a copy that replaces a file", true, func(path string) {
			createFile(t, strings.TrimSuffix(path, ".part"), "a", 0o600)
			require.NoError(t, os.Remove(strings.TrimSuffix(path, ".part")))
			createFile(t, path, "a", 0o600)
		}},
	} {
		for _, umask := range []int{0o022, 0o077} {
			for _, name := range []string{"abcdefgh.part", "vacation.mp4.part", "image.dWSTSe8n.webp.part"} {
				if isNamedFileKeptAfterFirefoxExits(t, umask, name, testCase.writeFile) != testCase.isKept {
					t.Errorf("%s named %s with umask %o: expected isKept %t", testCase.description, name, umask, testCase.isKept)
				}
			}
		}
	}
}

func TestClientRecordsTheDownloadsOfABrowserThatOutlivesItsParent(t *testing.T) {
	stateDirectory := t.TempDir()
	profileDirectory := filepath.Join(stateDirectory, "browser", "firefox-1080")
	require.NoError(t, prepareTemporaryDirectory(profileDirectory))
	ctx, cancel := context.WithCancel(t.Context())
	var client sync.WaitGroup
	client.Go(func() { WatchDownloads(ctx, stateDirectory, slog.New(slog.DiscardHandler)) })
	// Downloads before the watcher has started stay.
	require.WaitUntil(t, time.Minute, "a download is deleted", func() bool {
		path := filepath.Join(profileDirectory, temporaryDirectoryName, time.Now().Format("150405.000000000")+".webp")
		startDownload(t, path)
		finishDownload(t, path, 0o400)
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, removeTemporaryFiles(profileDirectory))
		_, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	})
	cancel()
	client.Wait()
}

func TestRenameIsFoundByInodeWhereEventsAreNotPaired(t *testing.T) {
	profileDirectory := filepath.Join(t.TempDir(), "firefox-1080")
	require.NoError(t, prepareTemporaryDirectory(profileDirectory))
	profile, err := os.OpenRoot(profileDirectory)
	require.NoError(t, err)
	defer profile.Close()
	watcher := &downloadWatcher{profile: profile, parts: map[string]fs.FileInfo{}, finishing: map[string]finishingDownload{}}
	getPath := func(name string) string { return filepath.Join(profileDirectory, temporaryDirectoryName, name) }
	startDownload(t, getPath("image.webp"))
	watcher.handleEvent(fsnotify.Event{Op: fsnotify.Create, Name: getPath(partName)})
	finishDownload(t, getPath("image.webp"), 0o400)
	createFile(t, getPath("copy.webp"), "a", 0o400)
	for _, name := range []string{"copy.webp", "image.webp"} {
		watcher.handleEvent(fsnotify.Event{Op: fsnotify.Create, Name: getPath(name)})
	}
	require.NoError(t, removeTemporaryFiles(profileDirectory))
	expectExistence(t, "the download", getPath("image.webp"), false)
	expectExistence(t, "the copy", getPath("copy.webp"), true)
}
