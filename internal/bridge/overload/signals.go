package overload

import "time"

const (
	// maxSchedulingDelay is far above the delay of a busy node that keeps up.
	maxSchedulingDelay = 40 * time.Millisecond
	// maxQueueDelay is above what delayed acknowledgements add to TCP's round trip.
	maxQueueDelay = 100 * time.Millisecond
	// maxLossShare bounds the mean over the relays, to which one adds lossShareCap at most.
	maxLossShare = 0.05
	lossShareCap = 0.15
	// minRelayCount is how many relays it takes to blame the link that they share.
	minRelayCount = 5
)

// IsStarved reports whether a node is short of CPU, from the mean time that a
// runnable goroutine waited.
func IsStarved(schedulingDelay time.Duration) bool { return schedulingDelay > maxSchedulingDelay }

// Hop describes the TCP connection to one busy relay. It does not include the client's
// link, whose queues and losses say nothing about the bridge.
type Hop struct {
	// QueueDelay is the smoothed round trip less the least one.
	QueueDelay time.Duration
	// LossShare is the share of recent segments that were retransmissions.
	LossShare float64
	// IsSilent is true if the relay acknowledged nothing. Many vanish at once with their site.
	IsSilent bool
}

// IsLinkCongested reports whether most of hops, each to a different relay, are delayed
// or lossy at once.
func IsLinkCongested(hops []Hop) bool {
	liveCount, delayedCount, lossSum := 0, 0, 0.0
	for _, hop := range hops {
		if hop.IsSilent {
			continue
		}
		liveCount++
		if lossSum += min(hop.LossShare, lossShareCap); hop.QueueDelay > maxQueueDelay {
			delayedCount++
		}
	}
	return liveCount >= minRelayCount && (3*delayedCount >= 2*liveCount || lossSum > maxLossShare*float64(liveCount))
}
