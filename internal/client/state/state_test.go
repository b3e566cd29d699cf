package state

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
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

func expectFronts(t *testing.T, state *State, expected ...string) {
	t.Helper()
	var urls []string
	for _, front := range state.Current().Fronts {
		urls = append(urls, front.URL)
	}
	if !slices.Equal(urls, expected) {
		t.Errorf("the fronts are %q, expected %q", urls, expected)
	}
}

// testWithEachWayToAddALink passes test a function that returns the state after link was given.
func testWithEachWayToAddALink(t *testing.T, test func(t *testing.T, stateDirectory string, addLink func(link string) *State)) {
	t.Run("argument", func(t *testing.T) {
		stateDirectory := t.TempDir()
		test(t, stateDirectory, func(link string) *State { return openState(t, stateDirectory, link) })
	})
	t.Run("paste", func(t *testing.T) {
		stateDirectory := t.TempDir()
		test(t, stateDirectory, func(link string) *State {
			state := openState(t, stateDirectory, "")
			if isNewer, err := state.ReplaceLink(link); !isNewer || err != nil {
				t.Errorf("ReplaceLink = %t, %v; expected true", isNewer, err)
			}
			return state
		})
	})
}

func TestOlderLinkAddsItsFrontsToANewerOneThatHasNotWorked(t *testing.T) {
	testWithEachWayToAddALink(t, func(t *testing.T, stateDirectory string, addLink func(string) *State) {
		openState(t, stateDirectory, formatLink(1, 2, "https://blocked"))
		expectFronts(t, addLink(formatLink(1, 1, "https://working")), "https://blocked", "https://working")
		expectFronts(t, openState(t, stateDirectory, ""), "https://blocked", "https://working")
		expectFronts(t, openState(t, stateDirectory, formatLink(2, 1, "https://other")), "https://other")
	})
}

func TestKnownFrontsStayBehindANewerLinkUntilADirectoryArrives(t *testing.T) {
	testWithEachWayToAddALink(t, func(t *testing.T, stateDirectory string, addLink func(string) *State) {
		operator := clustertest.New(t, clustertest.Options{})
		signFronts := func(urls ...string) {
			operator.EditDirectory = func(public *directory.Directory) {
				public.Fronts = nil
				for _, url := range urls {
					public.Fronts = append(public.Fronts, directory.Front{URL: url, RelayURL: url})
				}
			}
			operator.Sign(t)
		}
		signFronts("https://first")
		firstLink := operator.GetLink().String()
		signFronts("https://first", "https://learned")
		connectState(t, openState(t, stateDirectory, firstLink), operator)
		signFronts("https://blocked")
		expectFronts(t, addLink(operator.GetLink().String()), "https://blocked", "https://first", "https://learned")
		restarted := openState(t, stateDirectory, "")
		expectFronts(t, restarted, "https://blocked", "https://first", "https://learned")
		connectState(t, restarted, operator)
		expectFronts(t, restarted, "https://blocked")
		expectFronts(t, openState(t, stateDirectory, firstLink), "https://blocked")
	})
}
