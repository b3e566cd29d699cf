package overload

import "time"

const (
	// maxLateDuration ends a starvation after two seconds of timely probes at most.
	maxLateDuration = 3 * MinStallDuration
	// A late probe counts lowCPUWeight times if the process had under 1/lowCPUCoreDivisor of a
	// core meanwhile. No work of its own explains that, and under a CPU quota many probes are timely.
	lowCPUWeight, lowCPUCoreDivisor = 6, 4
)

// StarvationDetector tells a lasting shortage of CPU from a burst of work. Holding new work back
// helps only once clients suspect their paths, and before that leaves cores idle. The zero value
// has seen no late probe. It is not safe for concurrent use.
type StarvationDetector struct{ lateDuration time.Duration }

// AddProbe takes the result of IsStarved for a probe that ended elapsed after the previous one.
// The process used cpuTime in between.
func (d *StarvationDetector) AddProbe(elapsed, cpuTime time.Duration, isLate bool) {
	change := elapsed
	if !isLate {
		change = -elapsed
	} else if cpuTime < elapsed/lowCPUCoreDivisor {
		change *= lowCPUWeight
	}
	d.lateDuration = min(max(d.lateDuration+change, 0), maxLateDuration)
}

// GetAllowedDelay returns how late the next probe may be before the node is short of CPU. It is
// negative if the node already is.
func (d *StarvationDetector) GetAllowedDelay() time.Duration {
	return MinStallDuration - d.lateDuration
}
