package budget

import "time"

// A precaution is a flow whose session has a working relay. It only polls, but thousands of them would
// spend the volume that sessions without a relay need.

// precautionVolumeDivisor gives precautions a quarter of the monthly volume.
const precautionVolumeDivisor = 4

// maxCheckInterval makes a busy client's pings cost about as much as its polls, instead of 13 times that.
const maxCheckInterval = 10 * time.Second

// GetCheckInterval returns how far apart the clients must keep their checks of the front. It grows from 0
// to maxCheckInterval while the precautions' bucket falls from full to where no further one is admitted.
func (b *Budget) GetCheckInterval(now time.Time) time.Duration {
	spentShare := 1 - b.precautions.refill(now)/b.precautions.capacity
	return time.Duration(min(2*spentShare, 1) * float64(maxCheckInterval))
}

// HasRoomForPrecaution reports whether another may be admitted. It turns false well before
// KeepPrecaution does, so that new ones do not displace those that exist.
func (b *Budget) HasRoomForPrecaution(now time.Time) bool {
	return b.GetStage() == StageOpen && b.flowCount <= b.limits.MaxFlows/2 && b.precautions.refill(now) > b.precautions.capacity/2
}

// KeepPrecaution counts byteCount, which the caller charges to the flow too, and reports whether that flow may stay.
func (b *Budget) KeepPrecaution(byteCount int, now time.Time) bool {
	if b.GetStage() != StageOpen || b.isShortOfFlows() || b.precautions.refill(now) < float64(byteCount) {
		return false
	}
	b.precautions.tokens -= float64(byteCount)
	return true
}
