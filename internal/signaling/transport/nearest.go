package transport

import (
	"context"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
)

// dialForMeasurement is a signaling.FrontDialer. Its connection is apart from those of the polls.
func (t *Transport) dialForMeasurement(entry directory.Front) (_ signaling.FrontPoster, closeConnection func()) {
	target := &front{route: t.getRoute(entry), transport: t}
	return func(ctx context.Context, _ directory.Front, body []byte, validate func(reply []byte) error) error {
		result := t.runAttempt(ctx, &attempt{front: target}, &message{Request: signaling.Request{Path: signaling.RelayPath, Body: body}}, func(event) {})
		if result.err != nil {
			return result.err
		}
		return validate(result.reply)
	}, target.closeConnections
}

// moveToFront has the next request try entry first. The connections to other fronts close once their polls have ended.
func (t *Transport) moveToFront(entry directory.Front) {
	fronts := t.getFronts()
	index := slices.IndexFunc(fronts, func(f *front) bool { return f.route == t.getRoute(entry) })
	if index <= 0 {
		return
	}
	t.setLateFront(fronts[index])
	for _, other := range slices.Delete(fronts, index, index+1) {
		other.retireConnections()
	}
}

// sortByRegion returns fronts with the first one of a region moved to the start. That is the region of the front
// which draw selects. A client's front decides the region of its relays, so clients must not all start in one.
func sortByRegion(fronts []directory.Front, draw uint32) []directory.Front {
	if len(fronts) == 0 {
		return nil
	}
	region := fronts[draw%uint32(len(fronts))].RegionNumber
	index := slices.IndexFunc(fronts, func(entry directory.Front) bool { return entry.RegionNumber == region })
	return slices.Concat(fronts[index:index+1], fronts[:index], fronts[index+1:])
}

// sortAwayFromBridge returns fronts with those in the named bridge's region last. A session's relays
// are in the region of its owner, so a standby there would be lost with them.
func (t *Transport) sortAwayFromBridge(fronts []*front, bridgeName string) []*front {
	bridge, _ := t.store.Current().FindBridge(bridgeName)
	var distant, near []*front
	for _, target := range fronts {
		if bridge.RegionNumber != 0 && t.getRegion(target) == bridge.RegionNumber {
			near = append(near, target)
		} else {
			distant = append(distant, target)
		}
	}
	return append(distant, near...)
}

// GetStandbyRegion returns the value of signaling.Offer.StandbyRegion, which is 0 before the first standby.
func (t *Transport) GetStandbyRegion() uint8 {
	if last := t.standbyFront.Load(); last != nil {
		return t.getRegion(last.front)
	}
	return 0
}

// getRegion returns the directory.Front.RegionNumber of target, or 0 if that is no longer listed.
func (t *Transport) getRegion(target *front) uint8 {
	for _, entry := range t.store.Current().Fronts {
		if t.getRoute(entry) == target.route {
			return entry.RegionNumber
		}
	}
	return 0
}
