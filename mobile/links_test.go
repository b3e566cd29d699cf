//go:build linux || darwin

package mobile

import (
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func newTestLink(operator byte) string {
	bootstrap := &directory.Directory{Fronts: []directory.Front{{URL: "https://front.invalid"}}}
	return (&directory.Link{RootKey: slices.Repeat([]byte{operator}, 32), MinVersion: 1, Bootstrap: bootstrap}).String()
}

func TestApplicationManagesSavedLinks(t *testing.T) {
	stateDirectory, first, second := t.TempDir(), newTestLink(1), newTestLink(2)
	if link := ParseLink("Try this: " + first); link.Text != first || link.OperatorID == ParseLink(second).OperatorID {
		t.Errorf("ParseLink returned %+v, expected the first link and an operator of its own", link)
	}
	for text, expected := range map[string]string{"hello": "missingLink", first[:len(first)/2]: "incompleteLink"} {
		if problem := ParseLink(text).Problem; problem != expected {
			t.Errorf("the problem of %q is %q, expected %q", text, problem, expected)
		}
	}
	require.NoError(t, SelectLink(stateDirectory, first))
	require.NoError(t, SelectLink(stateDirectory, second))
	links := ListLinks(stateDirectory)
	if links.CountLinks() != 2 || links.GetLink(0).Text != second || !links.GetLink(0).IsDefault || links.GetLink(2) != nil {
		t.Fatalf("the links are %+v, expected the second as the default, and the first", links)
	}
	require.NoError(t, RemoveLink(stateDirectory, links.GetLink(1).ID))
	if count := ListLinks(stateDirectory).CountLinks(); count != 1 || SelectLink("", first) == nil {
		t.Errorf("%d links remain, expected 1, and an error without a state directory", count)
	}
}

func TestBadDirectRouteHasALineNumber(t *testing.T) {
	if bad, good := FindBadDirectRoute("bank.example\nmy bank"), FindBadDirectRoute("bank.example"); bad != 2 || good != 0 {
		t.Errorf("the line numbers are %d and %d, expected 2 and 0", bad, good)
	}
}
