//go:build lab

package state

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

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
	const userID, directoryVariable = 1234, "PATHFROST_TEST_STATE_DIRECTORY"
	if stateDirectory := os.Getenv(directoryVariable); stateDirectory != "" {
		openState(t, stateDirectory, formatLink(1, 1, "https://first"))
		openState(t, stateDirectory, formatLink(2, 1, "https://second"))
		openState(t, stateDirectory, "")
		if links := ListLinks(stateDirectory); len(links) != 2 {
			t.Errorf("%d links are readable, expected 2", len(links))
		}
		return
	}
	for _, subdirectory := range []string{".", "pathfrost"} {
		userDirectory := t.TempDir()
		// Root has access through the group.
		require.NoError(t, os.Chown(userDirectory, userID, os.Getegid()))
		require.NoError(t, os.Chmod(userDirectory, 0o770))
		// Capabilities belong to a thread, and a save runs on any thread, so a child process drops them.
		child := exec.CommandContext(t.Context(), "setpriv", "--bounding-set=-all,+chown", "--inh-caps=-all", os.Args[0], "-test.run=^"+t.Name()+"$")
		stateDirectory := filepath.Join(userDirectory, subdirectory)
		child.Env = append(os.Environ(), directoryVariable+"="+stateDirectory)
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("in %q: %v\n%s", subdirectory, err, output)
		}
		_, err := os.Stat(filepath.Join(stateDirectory, linkFileName))
		require.NoError(t, err)
	}
}
