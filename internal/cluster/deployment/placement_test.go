package deployment

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func applyChanges(t *testing.T, d *Deployment) *Plan {
	t.Helper()
	plan, err := makePlan(d)
	require.NoError(t, err)
	require.NoError(t, errors.Join(plan.CheckIsApplicable(), d.ApplyPlan(plan)))
	return plan
}

func TestCellIsAddedAndRemovedWithoutAnEditOfAFront(t *testing.T) {
	d := generateDeployment(t)
	if table, err := cluster.ParseBrokerTable(d.RootKey, d.Manifest.SignedBrokerTable); err != nil || len(table.Brokers) > 0 {
		t.Errorf("a deployment with one cell has the broker table %+v (%v), expected an empty one", table, err)
	}
	original := slices.Clone(d.Spec.Brokers)
	added := Node{Name: "broker-3", URL: "http://10.0.0.3:8080/", LinkAddress: "10.0.0.3:7000", Cell: 5, Region: "east"}
	expected := []cluster.Placement{{BrokerURL: original[0].URL}, {BrokerURL: original[1].URL}, {Cell: 5, Region: "east", BrokerURL: "http://10.0.0.3:8080"}}
	for _, brokers := range [][]Node{append(slices.Clone(original), added), original} {
		d.Spec.Brokers = brokers
		expectLines(t, "manual steps", applyChanges(t, d).ManualSteps)
		require.NoError(t, d.CheckFrontBrokers("front-1"))
		table, err := cluster.ParseBrokerTable(d.RootKey, d.Manifest.SignedBrokerTable)
		require.NoError(t, err)
		if table.Version != d.Manifest.Directory.Version || !slices.Equal(table.Brokers, expected[:len(brokers)]) {
			t.Errorf("the broker table is %+v, expected version %d and %+v", table, d.Manifest.Directory.Version, expected[:len(brokers)])
		}
		expectLines(t, "differences of a repeated publish", applyChanges(t, d).Differences)
	}
	d.Spec.Brokers = original[:1]
	applyChanges(t, d)
	expectError(t, d.CheckFrontBrokers("front-1"), "broker-2")
}

func TestMoveOfABrokerToAnotherCellIsPublished(t *testing.T) {
	d := generateDeployment(t)
	d.Spec.SetCellSize(1)
	applyChanges(t, d)
	d.Spec.Brokers[1].Cell, d.Spec.Bridges[0].Region = 2, "west"
	url := d.Spec.Brokers[1].URL
	expectLines(t, "differences", applyChanges(t, d).Differences,
		"remove URL "+url+" of broker-2, in cell 1, for the fronts", "add URL "+url+" of broker-2, in cell 2, for the fronts", "add region west of bridge-1")
	broker, _ := d.Manifest.FindNode("broker-2")
	bridge, _ := d.Manifest.FindNode("bridge-1")
	if broker.Cell != 2 || bridge.Region != "west" {
		t.Errorf("the placements are %+v and %+v, expected cell 2 and region west", broker.Placement, bridge.Placement)
	}
}

func TestInvalidPlacementIsNamed(t *testing.T) {
	for expected, edit := range map[string]func(*Spec){
		"brokers[1].cell: 32 is not from 0 to 31":   func(s *Spec) { s.Brokers[1].Cell = 32 },
		"brokers[1].cell: -1 is not from 0 to 31":   func(s *Spec) { s.Brokers[1].Cell = -1 },
		"bridges[0].cell: only a broker":            func(s *Spec) { s.Bridges[0].Cell = 1 },
		`bridges[0].region: "West 1" must be`:       func(s *Spec) { s.Bridges[0].Region = "West 1" },
		`brokers[1].region: "west" differs from ""`: func(s *Spec) { s.Brokers[1].Region = "west" },
	} {
		spec := newSpec(t)
		edit(&spec)
		expectError(t, spec.Validate(), expected)
	}
}

func TestDirectoryGivesABridgeTheRegionNumberOfItsFronts(t *testing.T) {
	spec := newSpec(t)
	spec.Fronts[0].Region, spec.Bridges[0].Region, spec.Bridges[1].Region = "west", "east", "west"
	d, err := Generate(spec, filepath.Join(t.TempDir(), "deployment"))
	require.NoError(t, err)
	parsed, err := directory.Parse(d.GetLink().RootKey, d.Manifest.Directory.Signed)
	require.NoError(t, err)
	if actual := [...]uint8{parsed.Fronts[0].RegionNumber, parsed.Bridges[0].RegionNumber, parsed.Bridges[1].RegionNumber}; actual != [...]uint8{1, 0, 1} {
		t.Errorf("the front and the bridges have regions %v, expected [1 0 1]", actual)
	}
}
