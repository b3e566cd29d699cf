//go:build lab

package state

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestFilesThatRootSavesBelongToTheOwnerOfTheirDirectory(t *testing.T) {
	const userID, groupID = 1234, 2345
	homeDirectory := t.TempDir()
	require.NoError(t, os.Chown(homeDirectory, userID, groupID))
	stateDirectory := filepath.Join(homeDirectory, ".config", "pathfrost")
	openState(t, stateDirectory, formatLink(1, 1, "https://first"))
	openState(t, stateDirectory, formatLink(2, 1, "https://second"))
	if links := ListLinks(stateDirectory); len(links) != 2 {
		t.Fatalf("%d links are saved, expected 2", len(links))
	}
	require.NoError(t, filepath.Walk(homeDirectory, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != userID || owner.Gid != groupID {
			t.Errorf("%s belongs to %d:%d, expected %d:%d", path, owner.Uid, owner.Gid, userID, groupID)
		}
		return nil
	}))
}

// SystemCallFilter=~@privileged kills a process that calls fchown. A call would change the file's group.
func TestRootDoesNotChangeOwnersInItsOwnDirectory(t *testing.T) {
	const groupID = 2345
	stateDirectory := t.TempDir()
	require.NoError(t, os.Chown(stateDirectory, 0, groupID))
	require.NoError(t, os.Chmod(stateDirectory, 0o700)) // Clears an inherited set-group-ID bit.
	openState(t, stateDirectory, formatLink(1, 1, "https://first"))
	info, err := os.Stat(filepath.Join(stateDirectory, linkFileName))
	require.NoError(t, err)
	if info.Sys().(*syscall.Stat_t).Gid == groupID {
		t.Errorf("%s has the directory's group %d, expected the process's group", linkFileName, groupID)
	}
}

func TestRootWithOnlyCapChownReadsWhatItSaves(t *testing.T) {
	const userID = 1234
	for _, subdirectory := range []string{".", "pathfrost"} {
		userDirectory := t.TempDir()
		// Root has access through the group.
		require.NoError(t, os.Chown(userDirectory, userID, os.Getegid()))
		require.NoError(t, os.Chmod(userDirectory, 0o770))
		t.Run(subdirectory, func(t *testing.T) {
			// Capabilities belong to the thread, which exits with this goroutine.
			runtime.LockOSThread()
			capabilities := [2]unix.CapUserData{{Effective: 1 << unix.CAP_CHOWN, Permitted: 1 << unix.CAP_CHOWN}}
			require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
			stateDirectory := filepath.Join(userDirectory, subdirectory)
			openState(t, stateDirectory, formatLink(1, 1, "https://first"))
			openState(t, stateDirectory, formatLink(2, 1, "https://second"))
			openState(t, stateDirectory, "")
			if links := ListLinks(stateDirectory); len(links) != 2 {
				t.Errorf("%d links are readable, expected 2", len(links))
			}
		})
	}
}
