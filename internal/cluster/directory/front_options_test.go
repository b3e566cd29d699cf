package directory

import (
	"slices"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestFrontOptionsReachTheLinkWithoutOtherOptionalFields(t *testing.T) {
	expected := &Directory{Fronts: []Front{{URL: "https://a.example"}, {URL: "https://b.example", ServerName: NoServerName, IsBehindCDN: true}}}
	signed, err := expected.Sign(newSigner(newKey(1), 1), 1)
	require.NoError(t, err)
	parsed, err := Parse(getPublic(newKey(1)), signed)
	require.NoError(t, err)
	link, err := ParseLink(NewLink(getPublic(newKey(1)), parsed).String())
	require.NoError(t, err)
	if actual := link.Bootstrap; !slices.Equal(actual.Fronts, expected.Fronts) || !actual.IssueDate.IsZero() {
		t.Errorf("the link has %+v, expected %+v", actual, expected)
	}
}
