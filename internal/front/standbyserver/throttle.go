package standbyserver

import (
	"time"

	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

const (
	// maxSchedulingDelay is a sixth of the delay at which a front first refuses signaling.
	maxSchedulingDelay = 5 * time.Millisecond
	// The spacing starts at minSpacing. Each tick it grows by 1/spacingGrowthDivisor, which reaches
	// standby.MaxSpacing in 1.6 s, or falls by 1/spacingDecayDivisor, which halves it in 0.7 s.
	minSpacing                                = 20 * time.Millisecond
	spacingGrowthDivisor, spacingDecayDivisor = 20, 50
	// From shortageSpacing on, the front refuses newcomers. A precaution costs it less than the offer for a spare would.
	shortageSpacing = 100 * time.Millisecond
	// A client checks the front once in checkSpacingFactor times the spacing.
	checkSpacingFactor = 15
	// Each carrier in use costs about two requests a second at any spacing, and about ten when its use starts. So the front takes no
	// further one beyond a scheduling delay of maxStartDelay. A client leaves a front after 1.7 s without a response.
	maxStartDelay = 250 * time.Millisecond
	// An attempt to open a carrier is five requests. With a mean hint of retrySpacingFactor times the spacing, a refused client costs a quarter of a served one.
	retrySpacingFactor = 10
	// The request rate is averaged over rateTickCount ticks.
	rateTickCount = 10
)

// throttle leaves the standby only the CPU time that signaling does not need. A request costs about the
// same whatever its size, so the throttle spaces the requests and responses of each carrier. A sparse
// session is not delayed. The zero value is ready.
type throttle struct {
	// spacing is 0 while the front has CPU time to spare.
	spacing time.Duration
	// requestCount is since the last tick, and requestRate per second.
	requestCount int
	requestRate  float64
}

// observeTick is called every budget.TickInterval. Up to freeRate requests a second, the delay has another cause.
func (t *throttle) observeTick(schedulingDelay time.Duration, freeRate float64) {
	t.requestRate += (float64(t.requestCount)/budget.TickInterval.Seconds() - t.requestRate) / rateTickCount
	t.requestCount = 0
	if schedulingDelay > maxSchedulingDelay && t.requestRate > freeRate {
		t.spacing = min(max(t.spacing+t.spacing/spacingGrowthDivisor, minSpacing), standby.MaxSpacing)
	} else if t.spacing -= t.spacing / spacingDecayDivisor; t.spacing < minSpacing/2 {
		t.spacing = 0
	}
}

func (t *throttle) isShortOfCPU() bool { return t.spacing >= shortageSpacing }

// isSaturated reports whether a further carrier in use would delay all others until their clients time out and reopen them.
// A pause adds to schedulingDelay but not to workTime, and its backlog can start the spacing.
func (t *throttle) isSaturated(schedulingDelay, workTime time.Duration) bool {
	return t.spacing > 0 && min(schedulingDelay, workTime) > maxStartDelay
}
