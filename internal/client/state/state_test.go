package state

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func formatLink(operator byte, version uint64, frontURL string) string {
	bootstrap := &directory.Directory{Fronts: []directory.Front{{URL: frontURL}}}
	return (&directory.Link{RootKey: bytes.Repeat([]byte{operator}, 32), MinVersion: version, Bootstrap: bootstrap}).String()
}

func TestNewestLinkOfAnOperatorIsKept(t *testing.T) {
	stateDirectory := filepath.Join(t.TempDir(), "missing")
	if _, err := Open(stateDirectory, ""); !errors.Is(err, ErrNoLink) {
		t.Fatalf("Open without a link returned %v", err)
	}
	for _, step := range []struct {
		open                func(stateDirectory, linkText string) (*State, error)
		link, expectedFront string
	}{
		{Open, formatLink(1, 2, "https://second"), "https://second"},
		{Open, "", "https://second"},
		{Open, formatLink(1, 1, "https://first"), "https://second"},
		{OpenReadOnly, formatLink(1, 3, "https://third"), "https://third"},
		{Open, "", "https://second"},
		{Open, formatLink(2, 1, "https://other"), "https://other"},
		{Open, "", "https://other"},
	} {
		state, err := step.open(stateDirectory, step.link)
		if err != nil {
			t.Fatal(err)
		}
		if front := state.Current().Fronts[0].URL; front != step.expectedFront {
			t.Fatalf("front is %s, expected %s", front, step.expectedFront)
		}
	}
}

func TestDamagedFilesAreReplaced(t *testing.T) {
	stateDirectory := t.TempDir()
	for _, name := range []string{linkFileName, directoryFileName} {
		if err := os.WriteFile(filepath.Join(stateDirectory, name), []byte("damaged"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, link := range []string{formatLink(1, 1, "https://first"), ""} {
		if _, err := Open(stateDirectory, link); err != nil {
			t.Fatal(err)
		}
	}
}

func TestLinkOfTheSameVersionWithOtherFrontsIsAdopted(t *testing.T) {
	stateDirectory := t.TempDir()
	state, err := Open(stateDirectory, formatLink(1, 1, "https://blocked"))
	require.NoError(t, err)
	for _, expected := range []bool{true, false} {
		if isNewer, err := state.ReplaceLink(formatLink(1, 1, "https://other")); isNewer != expected || err != nil {
			t.Errorf("ReplaceLink = %t, %v; expected %t", isNewer, err, expected)
		}
	}
	restarted, err := Open(stateDirectory, "")
	require.NoError(t, err)
	if running, saved := state.Current().Fronts, restarted.Current().Fronts; len(running) != 2 || running[0].URL != "https://other" || saved[0].URL != "https://other" {
		t.Errorf("the fronts are %v, and %v after a restart; expected the added one first", running, saved)
	}
}
