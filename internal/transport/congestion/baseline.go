package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// Baseline is the least that a session's other paths show, and therefore the most that the
// access link can have caused.
type Baseline struct {
	accessQueue, peakQueue time.Duration
	lossShare              float64
	// congestedCount is the number of those paths whose relay is congested.
	congestedCount int
}

// NewBaseline returns the baseline of a path that has no others.
func NewBaseline() Baseline { return Baseline{time.Hour, time.Hour, 1, 0} }

func (b *Baseline) hasPath() bool { return b.accessQueue < time.Hour }

// AddPath includes path, unless it is idle.
func (b *Baseline) AddPath(now monotime.Time, path *PathLimit, hasPacketsInFlight bool) {
	if path.IsCongested(now) {
		b.congestedCount++
	}
	if now >= path.comparableAt && (hasPacketsInFlight || now.Sub(path.deliveredAt) < path.delay.baseRTT) {
		b.accessQueue, b.peakQueue = min(b.accessQueue, path.getAccessQueue(now)), min(b.peakQueue, path.delay.forward.getPeak())
		if path.kind != CarrierFallback { // Its TCP hides the access link's loss.
			b.lossShare = min(b.lossShare, path.lossShare)
		}
	}
}
