package state

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// createBlockedDirectory returns a state directory that not even root can write until unblock is called.
func createBlockedDirectory(t *testing.T) (stateDirectory string, unblock func()) {
	parent := filepath.Join(t.TempDir(), "parent")
	require.NoError(t, os.WriteFile(parent, nil, 0o600))
	return filepath.Join(parent, "state"), func() { require.NoError(t, os.Remove(parent)) }
}

func TestFailedSaveIsReportedAndRetried(t *testing.T) {
	operator := clustertest.New(t, clustertest.Options{})
	for _, isStoppedAtOnce := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			stateDirectory, unblock := createBlockedDirectory(t)
			state := openState(t, stateDirectory, operator.GetLink().String())
			if isChanged, err := state.Update(operator.Manifest.Directory.Signed); !isChanged || err == nil {
				t.Fatalf("Update returned %t and %v, expected true and the error of the save", isChanged, err)
			}
			var log strings.Builder
			var retries sync.WaitGroup
			ctx, stop := context.WithCancel(t.Context())
			retries.Go(func() { state.RetrySaves(ctx, slog.New(slog.NewTextHandler(&log, nil))) })
			time.Sleep(time.Minute + time.Second)
			unblock()
			if !isStoppedAtOnce {
				time.Sleep(saveRetryInterval)
				expectDefault(t, stateDirectory, operator)
			}
			stop()
			retries.Wait()
			expectDefault(t, stateDirectory, operator)
			if strings.Count(log.String(), "level=WARN") != 1 {
				t.Errorf("expected one warning, logged:\n%s", &log)
			}
		})
	}
}

func TestUnsavedLinkIsSavedWhenItIsPastedAgain(t *testing.T) {
	stateDirectory, unblock := createBlockedDirectory(t)
	state, freshLink := openState(t, stateDirectory, formatLink(1, 1, "https://first")), formatLink(1, 2, "https://second")
	if isNewer, err := state.ReplaceLink(freshLink); !isNewer || !errors.Is(err, ErrNotSaved) {
		t.Fatalf("ReplaceLink returned %t and %v, expected true and ErrNotSaved", isNewer, err)
	}
	unblock()
	_, err := state.ReplaceLink(freshLink)
	require.NoError(t, err)
	if saved := openState(t, stateDirectory, "").GetLink(); saved.String() != freshLink {
		t.Errorf("version %d is saved, expected 2", saved.MinVersion)
	}
}

func TestSaveCreatesNoFileInTheTemporaryDirectory(t *testing.T) {
	stateDirectory, temporaryDirectory, oldTime := t.TempDir(), t.TempDir(), time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(temporaryDirectory, oldTime, oldTime))
	t.Setenv("TMPDIR", temporaryDirectory)
	openState(t, stateDirectory, formatLink(1, 1, "https://first"))
	if info, err := os.Stat(temporaryDirectory); err != nil || !info.ModTime().Equal(oldTime) || len(ListLinks(stateDirectory)) != 1 {
		t.Errorf("TMPDIR was modified or the link is not saved; Stat returned %v", err)
	}
}

func TestRetrySavesReturnsAfterAPendingWrite(t *testing.T) {
	operator := clustertest.New(t, clustertest.Options{})
	synctest.Test(t, func(t *testing.T) {
		stateDirectory := t.TempDir()
		state := openState(t, stateDirectory, operator.GetLink().String())
		lock := flock.New(filepath.Join(stateDirectory, lockFileName))
		require.NoError(t, lock.Lock())
		time.AfterFunc(3*time.Second, func() { _ = lock.Close() })
		if _, err := state.Update(operator.Manifest.Directory.Signed); err == nil {
			t.Fatal("Update returned nil while the state directory was locked")
		}
		ctx, stop := context.WithCancel(t.Context())
		stop()
		state.RetrySaves(ctx, slog.New(slog.DiscardHandler))
		expectDefault(t, stateDirectory, operator)
	})
}

func TestHintsAreSavedOnlyWhileTheOperatorHasALink(t *testing.T) {
	stateDirectory := t.TempDir()
	running, writeCount := openState(t, stateDirectory, formatLink(1, 1, "https://removed")), 0
	write := func() error {
		writeCount++
		return nil
	}
	require.NoError(t, SelectLink(stateDirectory, formatLink(2, 1, "https://kept")))
	require.NoError(t, running.GuardHintSave(write))
	require.NoError(t, RemoveLink(stateDirectory, getLinkID(running.GetLink())))
	require.NoError(t, running.GuardHintSave(write))
	if writeCount != 1 {
		t.Errorf("%d writes ran, expected only the one before the removal", writeCount)
	}
}

func TestOtherUsersCanOpenTheLockFile(t *testing.T) {
	stateDirectory := t.TempDir()
	openState(t, stateDirectory, formatLink(1, 1, "https://first"))
	// The reference file shows the effect of the umask.
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "reference"), nil, 0o644))
	expected, referenceError := os.Stat(filepath.Join(stateDirectory, "reference"))
	actual, err := os.Stat(filepath.Join(stateDirectory, lockFileName))
	require.NoError(t, errors.Join(err, referenceError))
	if actual.Mode() != expected.Mode() {
		t.Errorf("the lock file has mode %v, expected %v", actual.Mode(), expected.Mode())
	}
}

func TestUnreadableDefaultLinkIsReportedAndNotReplaced(t *testing.T) {
	stateDirectory := t.TempDir()
	path := filepath.Join(stateDirectory, linkFileName)
	require.NoError(t, os.Symlink(path, path)) // Not even root can read it, and a rename replaces it.
	if _, err := Open(stateDirectory, ""); !errors.Is(err, ErrNoLink) || !strings.Contains(err.Error(), path) {
		t.Errorf("Open returned %v, expected ErrNoLink and the name %s", err, path)
	}
	link := formatLink(2, 1, "https://other")
	if _, err := openState(t, stateDirectory, link).ReplaceLink(link); !errors.Is(err, ErrNotSaved) {
		t.Errorf("ReplaceLink returned %v, expected ErrNotSaved", err)
	}
	_, err := os.Readlink(path)
	require.NoError(t, err)
}

func TestFirstStartDoesNotWaitForAStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stateDirectory := t.TempDir()
		link := &directory.Link{RootKey: make([]byte, 32), MinVersion: 1, Bootstrap: &directory.Directory{Fronts: []directory.Front{{URL: "https://front.invalid"}}}}
		// A write waits for this lock as it would for the disk.
		lock := NewLock(filepath.Join(stateDirectory, "links.lock"))
		require.NoError(t, lock.Lock())
		startTime := time.Now()
		_, err := Open(stateDirectory, link.String())
		if delay := time.Since(startTime); err != nil || delay > time.Second {
			t.Errorf("Open took %v and returned %v, expected at most 1 s", delay, err)
		}
		require.NoError(t, lock.Close())
		time.Sleep(time.Second)
		if links := ListLinks(stateDirectory); len(links) != 1 {
			t.Errorf("the links are %v once the disk works, expected one", links)
		}
	})
}
