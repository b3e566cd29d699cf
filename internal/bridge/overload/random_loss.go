package overload

import "time"

const (
	// Loss is random if it lasts through minLossyWindowCount windows of lossWindowDuration, which
	// together cover backlogDuration, while the link delivers under idleLinkFactor of its rate before the cut.
	lossWindowDuration  = backlogDuration / minLossyWindowCount
	minLossyWindowCount = 2
	idleLinkFactor      = 0.6
	// Beside random loss, congestion shows as more than randomLossFactor times as much.
	randomLossFactor = 2
)

// randomLossDetector finds loss that sending less does not reduce. A congested link loses
// packets only while it is full.
type randomLossDetector struct {
	// lossShare is the random loss, or 0.
	lossShare float64
	// fullRate is what the link delivered before the cut, in bytes per second, or 0.
	fullRate         float64
	lossyWindowCount int
	// The sums are over the samples since windowStart.
	windowStart                   time.Time
	lossSum, rateSum, sampleCount float64
}

// recordCut starts a trial. fullRate is the link's rate under loss or delay.
func (d *randomLossDetector) recordCut(now time.Time, fullRate float64) {
	*d = randomLossDetector{lossShare: d.lossShare, fullRate: fullRate, windowStart: now}
}

// addSample reports whether the last cut has just proved useless against the loss.
func (d *randomLossDetector) addSample(now time.Time, link linkSummary) (isCutUseless bool) {
	if link.liveCount > 0 {
		d.lossSum, d.rateSum, d.sampleCount = d.lossSum+link.lossShare, d.rateSum+link.deliveredRate, d.sampleCount+1
	}
	if now.Sub(d.windowStart) < lossWindowDuration || d.sampleCount == 0 {
		return false
	}
	lossShare, rate := d.lossSum/d.sampleCount, d.rateSum/d.sampleCount
	d.windowStart, d.lossSum, d.rateSum, d.sampleCount = now, 0, 0, 0
	if lossShare < maxLossShare/2 {
		d.lossShare, d.lossyWindowCount = 0, 0
		return false
	}
	d.lossyWindowCount++
	if rate >= idleLinkFactor*d.fullRate || link.isDelayed {
		d.lossyWindowCount = 0
	}
	if d.lossyWindowCount < minLossyWindowCount {
		return false
	}
	d.lossShare, d.fullRate = lossShare, 0
	return true
}
