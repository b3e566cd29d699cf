package directory

import (
	"fmt"
	"hash/maphash"
	"slices"
	"testing"
)

func TestBrowserRelaysSpreadOverTheListedFrontsOfALargeDeployment(t *testing.T) {
	const listedCount, relayCount = 6, 6000
	d := &Directory{InheritedFrontCount: 1}
	for index := range listedCount + 1 {
		d.Fronts = append(d.Fronts, Front{URL: fmt.Sprintf("https://front-%d.example", index)})
	}
	// The second front is where a relay goes when its first fails.
	countsByPair := map[[2]string]int{}
	for range relayCount {
		seed := maphash.MakeSeed()
		fronts := d.ListRelayFronts(seed)
		if !slices.Equal(fronts, d.ListRelayFronts(seed)) || len(fronts) != len(d.Fronts) || fronts[listedCount] != d.Fronts[listedCount] {
			t.Fatalf("the order %v is not stable, or does not end with the inherited front", fronts)
		}
		countsByPair[[2]string{fronts[0].URL, fronts[1].URL}]++
	}
	const pairCount = listedCount * (listedCount - 1)
	for pair, count := range countsByPair {
		if count > 2*relayCount/pairCount {
			t.Errorf("%d relays start with %v, expected about %d", count, pair, relayCount/pairCount)
		}
	}
	small := &Directory{Fronts: d.Fronts[:MaxLinkFronts]}
	if fronts := small.ListRelayFronts(maphash.MakeSeed()); !slices.Equal(fronts, small.Fronts) {
		t.Errorf("a small deployment has the order %v, expected %v", fronts, small.Fronts)
	}
}
