package matching

import (
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/signaling"
)

func TestRelaysInTheStandbysRegionComeLast(t *testing.T) {
	engine := New(Config{Name: "west"}, Cluster{
		Brokers: []string{"west", "east", "south"}, Cells: map[string]cell.Number{"east": 1, "south": 2},
		Regions: map[string]string{"west": "west", "east": "east", "south": "south", "owner": "east"}, RegionsByNumber: map[uint8]string{1: "west", 3: "south"},
	})
	west, east, south := cell.NewSet(0), cell.NewSet(1), cell.NewSet(2)
	for _, test := range []struct {
		standbyRegion, failureCount uint8
		expected                    []cell.Set
	}{
		{0, 0, []cell.Set{east, west, south}},
		{1, 0, []cell.Set{east, south, west}},
		{1, regionFailureLimit, []cell.Set{south, west, east}},
		{3, regionFailureLimit, []cell.Set{west, south, east}},
		{255, regionFailureLimit, []cell.Set{west, south, east}},
	} {
		request := &signaling.OfferRequest{Offer: signaling.Offer{StandbyRegion: test.standbyRegion}, ConsecutiveFailureCount: test.failureCount}
		if actual := engine.appendScopes(nil, &activeOffer{Offer: &Offer{Request: request}, bridge: "owner"}); !slices.Equal(actual, test.expected) {
			t.Errorf("with the standby in region %d and %d failures, the scopes are %v, expected %v", test.standbyRegion, test.failureCount, actual, test.expected)
		}
	}
}
