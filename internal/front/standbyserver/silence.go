package standbyserver

import (
	"time"

	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

const (
	// A bridge is silent after minSilence, plus two round trips in which TCP repairs a loss.
	minSilence = 3 * standby.HeartbeatInterval
	// A bridge whose heartbeats have recently come with gaps of up to maxSlowGap is slow, and gets
	// gapFactor times the longest gap. That gap is forgotten by 1/gapDecayDivisor each tick, or half in 28 s.
	maxSlowGap      = 3 * time.Second
	gapFactor       = 2
	gapDecayDivisor = 2000
)

// silenceDetector counts ticks instead of time, so a pause of the front is no silence of the bridge.
// Heartbeats go one way, so a distant bridge has no longer gaps than a near one. The zero value is ready.
type silenceDetector struct{ quietDuration, longestGap time.Duration }

// observeTick is called every budget.TickInterval.
func (d *silenceDetector) observeTick(hasInput bool) {
	d.longestGap -= d.longestGap / gapDecayDivisor
	d.quietDuration += budget.TickInterval
	if !hasInput {
		return
	}
	if d.quietDuration <= maxSlowGap {
		d.longestGap = max(d.longestGap, d.quietDuration)
	}
	d.quietDuration = 0
}

func (d *silenceDetector) isSilent(roundTrip time.Duration) bool {
	return d.quietDuration > max(minSilence+2*roundTrip, gapFactor*d.longestGap)
}

// isFresh reports whether no heartbeat is missing.
func (d *silenceDetector) isFresh() bool { return d.quietDuration < 2*standby.HeartbeatInterval }
