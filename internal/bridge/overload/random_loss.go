package overload

import "time"

const (
	// Loss is random if it stays at steadyLossFactor or more from one window of lossWindowDuration to the
	// next, while the link has no queue and delivers under idleLinkFactor of its rate before the cut.
	lossWindowDuration = backlogDuration / 2
	steadyLossFactor   = 0.7
	idleLinkFactor     = 0.6
	// Above maxRandomLossShare, TCP is still resending what congestion has dropped.
	maxRandomLossShare = 0.25
	// Beside random loss, congestion shows as more than randomLossFactor times as much.
	randomLossFactor = 2
)

// lossWindow has the sums over the samples since startTime.
type lossWindow struct {
	startTime                     time.Time
	lossSum, rateSum, sampleCount float64
	isDelayed                     bool
}

// randomLossDetector finds loss that sending less does not reduce. A congested link loses
// packets only while it is full.
type randomLossDetector struct {
	// lossShare is the random loss, or 0.
	lossShare float64
	// fullRate is what the link delivered before the cut, in bytes per second, or 0.
	fullRate float64
	window   lossWindow
	// suspectLossShare is the loss of the last window if that may be random, or 0.
	suspectLossShare float64
}

// recordCut starts a trial. fullRate is the link's rate under loss or delay.
func (d *randomLossDetector) recordCut(now time.Time, fullRate float64) {
	*d = randomLossDetector{lossShare: d.lossShare, fullRate: fullRate, window: lossWindow{startTime: now}}
}

// addSample reports whether the last cut has just proved useless against the loss.
func (d *randomLossDetector) addSample(now time.Time, link linkSummary) (isCutUseless bool) {
	if link.liveCount == 0 {
		return false
	}
	w := d.window
	w = lossWindow{w.startTime, w.lossSum + link.lossShare, w.rateSum + link.deliveredRate, w.sampleCount + 1, w.isDelayed || link.isDelayed}
	if d.window = w; now.Sub(w.startTime) < lossWindowDuration {
		return false
	}
	lossShare, previous := w.lossSum/w.sampleCount, d.suspectLossShare
	d.window, d.suspectLossShare = lossWindow{startTime: now}, 0
	switch {
	case lossShare < maxLossShare/2:
		d.lossShare = 0
	case w.isDelayed, lossShare > maxRandomLossShare, w.rateSum/w.sampleCount >= idleLinkFactor*d.fullRate:
	case previous == 0, lossShare < steadyLossFactor*previous:
		d.suspectLossShare = lossShare
	default:
		d.lossShare, d.fullRate = (lossShare+previous)/2, 0
		return true
	}
	return false
}
