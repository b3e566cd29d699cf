package signaling

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// A relay measures again after one to two minMeasurementInterval, and so returns to its region after an outage.
	minMeasurementInterval = 20 * time.Minute
	// measurementRetryDelay follows a measurement in which no front answered.
	measurementRetryDelay = time.Minute
	// measurementTimeout bounds both requests to one front.
	measurementTimeout = 3 * time.Second
)

// FrontDialer returns a function that posts to the RelayURL of front, and one that closes the connection.
type FrontDialer func(front directory.Front) (post FrontPoster, closeConnection func())

// NearestFrontFinder moves a relay to the region with the shortest round trip to a broker. It does
// nothing unless the directory's fronts are in several regions. It is safe for concurrent use.
type NearestFrontFinder struct {
	store       *directory.Store
	dial        FrontDialer
	selectFront func(directory.Front)

	// mutex guards nextTime.
	mutex    sync.Mutex
	nextTime time.Time
}

// NewNearestFrontFinder returns a finder that passes the result of each measurement to selectFront.
func NewNearestFrontFinder(store *directory.Store, dial FrontDialer, selectFront func(directory.Front)) *NearestFrontFinder {
	return &NearestFrontFinder{store: store, dial: dial, selectFront: selectFront}
}

// PrepareRequest precedes each request. It waits for the first measurement, so that no poll is held in
// a distant region. Later ones run on a goroutine, which ends with lifetime at the latest.
func (f *NearestFrontFinder) PrepareRequest(ctx, lifetime context.Context) {
	current := f.store.Current()
	f.mutex.Lock()
	// A link has no version, and only a few of the fronts.
	isFirst, isDue := f.nextTime.IsZero(), current.Version != 0 && !time.Now().Before(f.nextTime)
	if isDue {
		f.nextTime = time.Now().Add(minMeasurementInterval + rand.N(minMeasurementInterval))
	}
	f.mutex.Unlock()
	if isDue && isFirst {
		f.measureFronts(ctx, drawFrontOfEachRegion(current.Fronts))
	} else if isDue {
		go f.measureFronts(lifetime, drawFrontOfEachRegion(current.Fronts))
	}
}

// drawFrontOfEachRegion spreads the relays of a region over its fronts.
func drawFrontOfEachRegion(fronts []directory.Front) (drawn []directory.Front) {
	var isDrawn [directory.MaxRegionNumber + 1]bool
	for _, index := range rand.Perm(len(fronts)) {
		if front := fronts[index]; front.RegionNumber != 0 && !isDrawn[front.RegionNumber] {
			drawn, isDrawn[front.RegionNumber] = append(drawn, front), true
		}
	}
	return drawn
}

func (f *NearestFrontFinder) measureFronts(ctx context.Context, fronts []directory.Front) {
	if len(fronts) < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	roundTrips := make([]time.Duration, len(fronts))
	var workers sync.WaitGroup
	for index, front := range fronts {
		workers.Go(func() { roundTrips[index] = f.measureRoundTrip(ctx, front) })
	}
	workers.Wait()
	if shortest := slices.Min(roundTrips); shortest < measurementTimeout {
		f.selectFront(fronts[slices.Index(roundTrips, shortest)])
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.nextTime = time.Now().Add(measurementRetryDelay)
}

// measureRoundTrip times a second request, since the first may include DNS and a handshake. A
// broker answers both, so a CDN's near edge does not count. It returns measurementTimeout after a failure.
func (f *NearestFrontFinder) measureRoundTrip(ctx context.Context, front directory.Front) (roundTrip time.Duration) {
	post, closeConnection := f.dial(front)
	defer closeConnection()
	for range 2 {
		body, validate := NewDirectoryRequest(f.store)
		startTime := time.Now()
		if post(ctx, front, body, validate) != nil {
			return measurementTimeout
		}
		roundTrip = time.Since(startTime)
	}
	return roundTrip
}
