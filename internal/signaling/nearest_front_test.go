package signaling

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// regionalNetwork has two fronts in each of three regions. A region without a round trip is down.
type regionalNetwork struct {
	mutex                sync.Mutex
	roundTrips           map[uint8]time.Duration
	dialCount, openCount int
	selected             directory.Front
}

func (n *regionalNetwork) dial(front directory.Front) (FrontPoster, func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.dialCount, n.openCount = n.dialCount+1, n.openCount+1
	// The nearer a region is, the longer its name takes to resolve.
	roundTrip := n.roundTrips[front.RegionNumber]
	setupTime := time.Second - 3*roundTrip
	post := func(ctx context.Context, _ directory.Front, _ []byte, _ func([]byte) error) error {
		if roundTrip == 0 {
			return errors.New("connection refused")
		}
		defer func() { setupTime = 0 }()
		return backoff.Sleep(ctx, setupTime+roundTrip)
	}
	return post, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.openCount--
	}
}

func (n *regionalNetwork) newFinder(store *directory.Store) *NearestFrontFinder {
	return NewNearestFrontFinder(store, n.dial, func(front directory.Front) { n.selected = front })
}

func newRegionalCluster(t *testing.T, regionCount int) *clustertest.Cluster {
	return clustertest.New(t, clustertest.Options{Brokers: 1, EditDirectory: func(public *directory.Directory) {
		public.Fronts = nil
		for index := range 2 * regionCount {
			url := fmt.Sprintf("https://front-%d.invalid", index)
			public.Fronts = append(public.Fronts, directory.Front{URL: url, RelayURL: url, RegionNumber: uint8(index/2 + 1)})
		}
	}})
}

func TestRelaysSpreadOverTheFrontsOfTheNearestRegion(t *testing.T) {
	c := newRegionalCluster(t, 3)
	synctest.Test(t, func(t *testing.T) {
		network := &regionalNetwork{roundTrips: map[uint8]time.Duration{1: 250 * time.Millisecond, 2: 25 * time.Millisecond, 3: 100 * time.Millisecond}}
		const relayCount = 60
		selectedURLs := map[string]bool{}
		for range relayCount {
			finder := network.newFinder(c.NewStore())
			finder.PrepareRequest(t.Context(), t.Context())
			selectedURLs[network.selected.URL] = true
			finder.PrepareRequest(t.Context(), t.Context())
		}
		if len(selectedURLs) != 2 || !selectedURLs["https://front-2.invalid"] || !selectedURLs["https://front-3.invalid"] {
			t.Errorf("the relays chose %v, expected both fronts of region 2", selectedURLs)
		}
		if network.dialCount != 3*relayCount || network.openCount != 0 {
			t.Errorf("%d relays opened %d connections and kept %d, expected three each and none", relayCount, network.dialCount, network.openCount)
		}
	})
}

func TestRelayReturnsToItsRegionAfterAnOutage(t *testing.T) {
	c := newRegionalCluster(t, 3)
	synctest.Test(t, func(t *testing.T) {
		network := &regionalNetwork{}
		finder := network.newFinder(c.NewStore())
		for _, step := range []struct {
			delay      time.Duration
			roundTrips map[uint8]time.Duration
			expected   uint8
		}{
			{0, nil, 0}, {measurementRetryDelay, map[uint8]time.Duration{1: 200 * time.Millisecond, 3: 100 * time.Millisecond}, 3},
			{2 * minMeasurementInterval, map[uint8]time.Duration{2: 25 * time.Millisecond, 3: 100 * time.Millisecond}, 2},
		} {
			network.roundTrips = step.roundTrips
			time.Sleep(step.delay)
			startTime := time.Now()
			finder.PrepareRequest(t.Context(), t.Context())
			elapsed := time.Since(startTime)
			time.Sleep(measurementTimeout)
			synctest.Wait()
			if network.selected.RegionNumber != step.expected || elapsed > 0 {
				t.Errorf("the relay is in region %d and a request waited %s, expected region %d and no wait", network.selected.RegionNumber, elapsed, step.expected)
			}
		}
	})
}

func TestRelayMeasuresNothingWithOneRegionOrOnlyALink(t *testing.T) {
	network := &regionalNetwork{}
	for _, store := range []*directory.Store{newRegionalCluster(t, 1).NewStore(), directory.NewStore(newRegionalCluster(t, 2).GetLink(), nil, nil)} {
		network.newFinder(store).PrepareRequest(t.Context(), t.Context())
	}
	if network.dialCount > 0 {
		t.Errorf("the relays opened %d connections", network.dialCount)
	}
}
