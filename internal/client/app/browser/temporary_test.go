//go:build linux

package browser

import (
	"context"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func createFile(t *testing.T, path, content string, mode fs.FileMode) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), mode|0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), mode))
}

// recordPart does what a watcher does for Firefox's incomplete download at path.
func recordPart(t *testing.T, path string) {
	createFile(t, filepath.Join(filepath.Dir(path), "..", getPartRecordPath(filepath.Base(path))), "", 0o600)
}

func expectExistence(t *testing.T, description, path string, isExpected bool) {
	t.Helper()
	if _, err := os.Stat(path); (err == nil) != isExpected {
		t.Errorf("%s: the existence of %s is %t, expected %t", description, path, err == nil, isExpected)
	}
}

func TestStartAndWaitDeleteOnlyUnsavedDownloads(t *testing.T) {
	executableDirectory := t.TempDir()
	t.Setenv("PATH", executableDirectory)
	for _, name := range []string{Firefox, Chromium} {
		require.NoError(t, os.Symlink("/bin/true", filepath.Join(executableDirectory, name)))
	}
	defer syscall.Umask(syscall.Umask(0o022))
	for _, testCase := range []struct {
		browserName, fileName, content string
		mode                           fs.FileMode
		umask                          int
		isSaved                        bool
	}{
		{Firefox, "uA1W-Rzu.bin.part", "a", 0o600, 0o077, false},
		{Firefox, "image.uA1W-Rzu.webp.part", "a", 0o600, 0o077, false},
		{Firefox, "uA1W-Rzu.bin.part", "a", 0o600, 0o022, false},
		{Firefox, "abcdefgh.part", "a", 0o600, 0o022, true},
		{Firefox, "notes.part", "a", 0o600, 0o022, true},
		{Firefox, "vacation.mp4.part", "a", 0o644, 0o022, true},
		{Firefox, "empty.txt", "", 0o600, 0o022, true},
		{Firefox, "extracted/image.png", "a", 0o600, 0o022, true},
		{Firefox, "saved.webp", "a", 0o644, 0o022, true},
		{Firefox, "saved.webp", "a", 0o600, 0o077, true},
		{Firefox, "page_files/image.png", "a", 0o644, 0o022, true},
		{Chromium, ".org.chromium.Chromium.vK3bf9", "a", 0o600, 0o077, false},
		{Chromium, ".com.google.Chrome.vK3bf9", "a", 0o600, 0o022, false},
		{Chromium, "0b9e6c1e-52f1-4a0c-9d0b-6f6f1f0c2a11.tmp", "a", 0o644, 0o022, false},
		{Chromium, "Unconfirmed 983289.crdownload", "a", 0o644, 0o022, false},
		{Chromium, "saved.tmp", "a", 0o644, 0o022, true},
		{Chromium, "page_files/image.png", "a", 0o600, 0o022, true},
	} {
		syscall.Umask(testCase.umask)
		options := Options{Name: testCase.browserName, StateDirectory: t.TempDir(), Proxy: Proxy{netip.MustParseAddrPort("127.0.0.1:0"), 1080}}
		process, err := Start(options)
		require.NoError(t, err)
		path := filepath.Join(process.profileDirectory, temporaryDirectoryName, testCase.fileName)
		writeFile := func() {
			createFile(t, path, testCase.content, testCase.mode)
			if !testCase.isSaved {
				recordPart(t, path)
			}
		}
		writeFile()
		require.NoError(t, process.Wait())
		expectExistence(t, "after Wait", path, testCase.isSaved)

		writeFile()
		process, err = Start(options)
		require.NoError(t, err)
		expectExistence(t, "after Start", path, testCase.isSaved)
		require.NoError(t, process.Wait())
	}
}

func TestCleanupDeletesDownloadsOnlyAfterTheBrowserHasExited(t *testing.T) {
	for _, testCase := range []struct{ profileName, lockName, downloadName string }{
		{"firefox-1080", ".parentlock", "uA1W-Rzu.bin.part"},
		{"chromium-1080", "Default/History", ".org.chromium.Chromium.vK3bf9"},
		{"chromium-61000", "Default/shared_proto_db/LOCK", ".org.chromium.Chromium.vK3bf9"},
	} {
		synctest.Test(t, func(t *testing.T) {
			stateDirectory := t.TempDir()
			profileDirectory := filepath.Join(stateDirectory, "browser", testCase.profileName)
			require.NoError(t, prepareTemporaryDirectory(profileDirectory))
			downloadPath := filepath.Join(profileDirectory, temporaryDirectoryName, testCase.downloadName)
			lockPath := filepath.Join(profileDirectory, testCase.lockName)
			createFile(t, downloadPath, "a", 0o600)
			recordPart(t, downloadPath)
			createFile(t, lockPath, "", 0o600)
			lockFile, err := os.OpenFile(lockPath, os.O_WRONLY, 0)
			require.NoError(t, err)
			defer lockFile.Close()

			ctx, cancel := context.WithCancel(t.Context())
			var cleanup sync.WaitGroup
			cleanup.Go(func() { RunCleanup(ctx, stateDirectory, slog.New(slog.DiscardHandler)) })
			synctest.Wait()
			expectExistence(t, "after the client's start", downloadPath, false)

			// Unlike a browser's F_SETLK, this lock is also visible to the process that holds it.
			require.NoError(t, unix.FcntlFlock(lockFile.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
			createFile(t, downloadPath, "a", 0o600)
			recordPart(t, downloadPath)
			time.Sleep(cleanupInterval)
			synctest.Wait()
			expectExistence(t, "while the browser runs", downloadPath, true)

			require.NoError(t, unix.FcntlFlock(lockFile.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
			time.Sleep(cleanupInterval)
			synctest.Wait()
			expectExistence(t, "after the browser's exit", downloadPath, false)

			createFile(t, downloadPath, "a", 0o600)
			recordPart(t, downloadPath)
			cancel()
			cleanup.Wait()
			expectExistence(t, "after the client's exit", downloadPath, false)
		})
	}
}

func TestCleanupFollowsNoSymbolicLinkOutOfAProfile(t *testing.T) {
	for _, linkName := range []string{"", temporaryDirectoryName} {
		otherDirectory, profileDirectory := t.TempDir(), filepath.Join(t.TempDir(), "firefox-1080")
		otherPath := filepath.Join(otherDirectory, temporaryDirectoryName, "other.part")
		createFile(t, otherPath, "a", 0o600)
		require.NoError(t, prepareTemporaryDirectory(profileDirectory))
		require.NoError(t, os.RemoveAll(filepath.Join(profileDirectory, linkName)))
		require.NoError(t, os.Symlink(filepath.Join(otherDirectory, linkName), filepath.Join(profileDirectory, linkName)))
		t.Log(removeTemporaryFiles(profileDirectory))
		expectExistence(t, "after the cleanup", otherPath, true)
	}
}

func TestChromiumSaveDialogGetsAnExistingDirectory(t *testing.T) {
	homeDirectory := t.TempDir()
	t.Setenv("HOME", homeDirectory)
	t.Setenv("PATH", homeDirectory)
	createFile(t, filepath.Join(homeDirectory, "xdg-user-dir"), "#!/bin/sh\necho \"$HOME/localized\"\n", 0o700)
	for _, name := range []string{"", "Downloads", "localized", "stored"} {
		expected, profileDirectory := filepath.Join(homeDirectory, name), t.TempDir()
		require.NoError(t, os.MkdirAll(expected, 0o700))
		path := filepath.Join(profileDirectory, "Default", "Preferences")
		require.NoError(t, setPreference(path, "savefile", "default_directory", filepath.Join(homeDirectory, "stored")))
		require.NoError(t, prepareChromiumProfile(profileDirectory))
		_, values, err := readPreferences(path, "savefile")
		require.NoError(t, err)
		if values["default_directory"] != expected {
			t.Errorf("savefile.default_directory is %v, expected %s", values["default_directory"], expected)
		}
	}
}

func TestFirefoxDownloadDirectoryIsInTheProfileAndEscaped(t *testing.T) {
	preferences := string(appendFirefoxDownloadDirectory(nil, `/a "b\c`))
	if expected := `user_pref("browser.download.dir", "/a \"b\\c/tmp");`; !strings.Contains(preferences, expected) {
		t.Errorf("the preferences are %s, expected them to contain %s", preferences, expected)
	}
}

func TestFirefoxProfileForbidsOpenWith(t *testing.T) {
	preferences := string(appendFirefoxDownloadDirectory(nil, "/profile"))
	if expected := `user_pref("browser.download.forbid_open_with", true);`; !strings.Contains(preferences, expected) {
		t.Errorf("the preferences are %s, expected them to contain %s", preferences, expected)
	}
}

func TestProgramThatFirefoxStartsKeepsItsTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("PATH", directory)
	t.Setenv("TMPDIR", directory)
	defer syscall.Umask(syscall.Umask(0o022))
	createFile(t, filepath.Join(directory, Firefox), "#!/bin/sh\n/bin/ln -s \"$(/bin/mktemp -d)\" \"$PATH/link\"\n", 0o700)
	process, err := Start(Options{Name: Firefox, StateDirectory: t.TempDir(), Proxy: Proxy{netip.MustParseAddrPort("127.0.0.1:0"), 1080}})
	require.NoError(t, err)
	require.NoError(t, process.Wait())
	expectExistence(t, "after Wait", filepath.Join(directory, "link"), true)
}
