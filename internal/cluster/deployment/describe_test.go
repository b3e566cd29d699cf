package deployment

import (
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// A manifest of 0.3.2 lacks the flag, so the first publish after an upgrade adds it.
func TestCDNFlagIsNotDescribedAsANewOrder(t *testing.T) {
	const url = "https://videos.example.com"
	plan := Plan{public: directory.Directory{Fronts: []directory.Front{{URL: url, IsBehindCDN: true}}}}
	base := &cluster.Manifest{Directory: &directory.Directory{Fronts: []directory.Front{{URL: url}}}}
	if lines, expected := plan.listContentChanges(base, lineGroups{}), []string{"add CDN flag of front " + url}; !slices.Equal(lines, expected) {
		t.Errorf("the changes are %q, expected %q", lines, expected)
	}
}
