package processdir

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestRemoveDeletesTheDirectoryAndItsFiles(t *testing.T) {
	directory, remove, err := Create("pathfrost-test-")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o600))
	remove()
	if _, err := os.Stat(directory); !os.IsNotExist(err) {
		t.Errorf("stat %s: error %v, expected that it does not exist", directory, err)
	}
}

func TestDirectoryIsDeletedAfterACrash(t *testing.T) {
	const childVariable = "PATHFROST_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		directory, _, err := Create("pathfrost-test-")
		require.NoError(t, err)
		_, _ = os.Stdout.WriteString(directory)
		os.Exit(2)
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	directory, _ := child.Output()
	if !strings.HasPrefix(string(directory), os.TempDir()) {
		t.Fatalf("the child printed %q, expected its directory", directory)
	}
	require.WaitUntil(t, time.Minute, "the directory is deleted", func() bool {
		_, err := os.Stat(string(directory))
		return os.IsNotExist(err)
	})
}
