package state

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func openState(t *testing.T, stateDirectory, linkText string) *State {
	t.Helper()
	state, err := Open(stateDirectory, linkText)
	require.NoError(t, err)
	state.saver.Flush() // Open does not wait for a slow disk.
	return state
}

func connectState(t *testing.T, state *State, operator *clustertest.Cluster) {
	t.Helper()
	_, err := state.Update(operator.Manifest.Directory.Signed)
	require.NoError(t, err)
}

func expectDefault(t *testing.T, stateDirectory string, operator *clustertest.Cluster) {
	t.Helper()
	if state := openState(t, stateDirectory, ""); !slices.Equal(state.Current().Signed, operator.Manifest.Directory.Signed) {
		t.Fatalf("the default link has directory version %#x of root key %x, expected that of %x", state.Current().Version, state.GetLink().RootKey, operator.RootKey)
	}
}

func TestOtherOperatorsLinkBecomesTheDefaultOnlyOnceItWorks(t *testing.T) {
	stateDirectory, first, second := t.TempDir(), clustertest.New(t, clustertest.Options{}), clustertest.New(t, clustertest.Options{})
	connectState(t, openState(t, stateDirectory, first.GetLink().String()), first)
	other := openState(t, stateDirectory, second.GetLink().String())
	expectDefault(t, stateDirectory, first)
	connectState(t, other, second)
	expectDefault(t, stateDirectory, second)

	links := ListLinks(stateDirectory)
	if len(links) != 2 || !links[0].IsDefault || links[1].Link != first.GetLink().String() || !links[1].HasWorked || links[1].FrontName != "front.invalid" {
		t.Fatalf("saved links are %+v, expected the second operator's as the default and then the first's", links)
	}
	require.NoError(t, SelectLink(stateDirectory, links[1].ID))
	expectDefault(t, stateDirectory, first)
	if RemoveLink(stateDirectory, links[1].ID) == nil {
		t.Error("the default link was removed")
	}
	require.NoError(t, RemoveLink(stateDirectory, links[0].ID))
	if state := openState(t, stateDirectory, second.GetLink().String()); state.Current().Version != 0 {
		t.Error("the directory of a removed link is still saved")
	}
}

// A link is not signed, so anyone can make one with an operator's key and any version.
func TestNoSequenceOfLinksLosesOneThatWorked(t *testing.T) {
	fulltier.Require(t)
	operators := []*clustertest.Cluster{clustertest.New(t, clustertest.Options{}), clustertest.New(t, clustertest.Options{})}
	rapid.Check(t, func(property *rapid.T) {
		stateDirectory, err := os.MkdirTemp(t.TempDir(), "")
		require.NoError(t, err)
		connected := map[*clustertest.Cluster]bool{}
		for range 5 {
			operator := operators[rapid.IntRange(0, 1).Draw(property, "operator")]
			link := operator.GetLink()
			link.MinVersion += rapid.Uint64Range(0, 1).Draw(property, "forged versions")
			state := openState(t, stateDirectory, link.String())
			if rapid.Bool().Draw(property, "is reachable") {
				_, err := state.Update(operator.Manifest.Directory.Signed)
				connected[operator] = connected[operator] || err == nil
			}
		}
		for operator, hasWorked := range connected {
			index := slices.IndexFunc(ListLinks(stateDirectory), func(saved SavedLink) bool { return saved.Link == operator.GetLink().String() && saved.HasWorked })
			if hasWorked && index < 0 {
				property.Fatalf("a link that worked is not among %+v", ListLinks(stateDirectory))
			}
		}
	})
}

func TestRunningClientKeepsTheUsersChoiceOfLinks(t *testing.T) {
	for name, test := range map[string]struct{ isRemoved, hasWorked bool }{
		"deselected": {false, true}, "removed": {true, true}, "removed before it worked": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			stateDirectory, first, second := t.TempDir(), clustertest.New(t, clustertest.Options{}), clustertest.New(t, clustertest.Options{})
			connectState(t, openState(t, stateDirectory, second.GetLink().String()), second)
			running, runningID := openState(t, stateDirectory, first.GetLink().String()), getLinkID(first.GetLink())
			if test.hasWorked {
				connectState(t, running, first)
			}
			require.NoError(t, SelectLink(stateDirectory, second.GetLink().String()))
			if test.isRemoved {
				require.NoError(t, RemoveLink(stateDirectory, runningID))
			}
			first.Sign(t)
			connectState(t, running, first)
			expectDefault(t, stateDirectory, second)
			_, err := findLink(stateDirectory, runningID)
			if hasDirectory := (files{path: stateDirectory}).findDirectory(first.GetLink()) != nil; (err == nil) == test.isRemoved || hasDirectory == test.isRemoved {
				t.Errorf("the link's lookup returned %v, and its newest directory is saved: %t", err, hasDirectory)
			}
		})
	}
}

func TestRemovedOperatorIsInNoFile(t *testing.T) {
	stateDirectory, removed := t.TempDir(), clustertest.New(t, clustertest.Options{})
	connectState(t, openState(t, stateDirectory, removed.GetLink().String()), removed)
	const keptAddress = "kept.example 192.0.2.2\n"
	for name, content := range map[string]string{
		"addresses.txt": "front.invalid 192.0.2.1\n" + keptAddress, "last-front": "https://front.invalid ", "stun-servers.txt": "stun.invalid:3478\n",
		".link.txt.1.tmp": removed.GetLink().String(), "links/.a.txt.1.tmp": removed.GetLink().String(),
	} {
		require.NoError(t, files{path: stateDirectory}.write(name, []byte(content)))
	}
	require.NoError(t, SelectLink(stateDirectory, formatLink(1, 1, "https://kept.example:8443")))
	require.NoError(t, RemoveLink(stateDirectory, getLinkID(removed.GetLink())))
	require.NoError(t, fs.WalkDir(os.DirFS(stateDirectory), ".", func(name string, _ fs.DirEntry, err error) error {
		content := string(files{path: stateDirectory}.read(name))
		if strings.Contains(content, ".invalid") || strings.Contains(content, removed.GetLink().String()) || (name == "addresses.txt" && content != keptAddress) {
			t.Errorf("%s holds %q", name, content)
		}
		return err
	}))
}

func TestOlderLinkOrDirectoryOfAnotherClientReplacesNothing(t *testing.T) {
	stateDirectory, operator := t.TempDir(), clustertest.New(t, clustertest.Options{})
	stale := openState(t, stateDirectory, operator.GetLink().String())
	operator.Sign(t)
	olderLink, olderSigned := operator.GetLink().String(), operator.Manifest.Directory.Signed
	operator.Sign(t)
	connectState(t, openState(t, stateDirectory, operator.GetLink().String()), operator)
	_, err := stale.ReplaceLink(olderLink)
	require.NoError(t, err)
	_, err = stale.Update(olderSigned)
	require.NoError(t, err)
	expectDefault(t, stateDirectory, operator)
	if saved := ListLinks(stateDirectory)[0]; saved.Link != operator.GetLink().String() {
		t.Errorf("the default is %s, expected the newest link", saved.ID)
	}
}

func TestConcurrentLinksLeaveTheNewest(t *testing.T) {
	const newestVersion = 6
	for range 5 {
		stateDirectory := t.TempDir()
		states := []*State{openState(t, stateDirectory, formatLink(1, 1, "https://front")), openState(t, stateDirectory, "")}
		var callers sync.WaitGroup
		for version := uint64(newestVersion); version > 1; version-- {
			callers.Go(func() {
				if _, err := states[version%2].ReplaceLink(formatLink(1, version, "https://front")); err != nil {
					t.Error(err)
				}
			})
		}
		callers.Wait()
		if saved, used := openState(t, stateDirectory, "").GetLink().MinVersion, states[0].GetLink().MinVersion; saved != newestVersion || used != newestVersion {
			t.Fatalf("version %d is saved and %d in use, expected %d", saved, used, newestVersion)
		}
	}
}

func TestOlderLinkGivesWayToANewerOneThatIsNotTheDefault(t *testing.T) {
	stateDirectory, olderLink, newerLink := t.TempDir(), formatLink(1, 1, "https://first"), formatLink(1, 2, "https://second")
	for _, link := range []string{olderLink, newerLink, formatLink(2, 1, "https://other")} {
		require.NoError(t, SelectLink(stateDirectory, link))
	}
	if used := openState(t, stateDirectory, olderLink).GetLink(); used.String() != newerLink || ListLinks(stateDirectory)[0].Link != newerLink {
		t.Errorf("version %d is in use and the default is %s, expected version 2 for both", used.MinVersion, ListLinks(stateDirectory)[0].FrontName)
	}
}

func TestMessageWithSeveralLinksGivesTheNewestOfItsFirstOperator(t *testing.T) {
	olderLink, newerLink, otherLink := formatLink(1, 1, "https://first"), formatLink(1, 2, "https://second"), formatLink(2, 3, "https://other")
	for _, message := range []string{
		"> " + olderLink + " is blocked\nUse this one: " + newerLink,
		newerLink + "\n\n> " + olderLink + " is blocked",
		olderLink + " " + otherLink + " " + newerLink + " pathfrost://",
	} {
		if used := openState(t, "", message).GetLink(); used.String() != newerLink {
			t.Errorf("%q gives the link of %s, expected that of second", message, used.GetFrontName())
		}
	}
}
