package overload

import (
	"math"
	"slices"
	"time"
)

const (
	// maxSchedulingDelay is far above the delay of a busy node that keeps up.
	maxSchedulingDelay = 40 * time.Millisecond
	// MaxInputDelay, plus maxSchedulingDelay, is about when a client with a short round trip suspects its path.
	MaxInputDelay = 360 * time.Millisecond
	// maxQueueDelay is above what delayed acknowledgements add to TCP's round trip.
	maxQueueDelay = 100 * time.Millisecond
	// A link on which no hop has been acknowledged for minPauseDuration is paused. A full one delivers all the time.
	minPauseDuration = 150 * time.Millisecond
	// maxLossShare bounds the mean over the relays, to which one adds lossShareCap at most.
	maxLossShare = 0.05
	lossShareCap = 0.15
	// MinRelayCount is how many relays it takes to attribute congestion to the link that they share.
	MinRelayCount = 5
)

// IsStarved reports whether work that has waited for schedulingDelay is late.
func IsStarved(schedulingDelay time.Duration) bool { return schedulingDelay > maxSchedulingDelay }

// IsBacklogged reports whether a node has more work than CPU time, if lateCount of probeCount probes have found work
// that was late. A node that is only paused now and then has none between the pauses.
func IsBacklogged(lateCount, probeCount int) bool { return 3*lateCount > 2*probeCount }

// EstimateRecentDelay undoes TCP's smoothing (RFC 6298), which takes ten seconds to follow
// a slow flow. before and after are smoothed delays, and deliveredCount segments were
// acknowledged between them, two at a time.
func EstimateRecentDelay(before, after time.Duration, deliveredCount int) time.Duration {
	gain := 1 - math.Pow(7.0/8, max(float64(deliveredCount)/2, 1))
	return max(before+time.Duration(float64(after-before)/gain), 0)
}

// Hop describes the TCP connection to one busy relay. It does not include the client's
// link, whose queues and losses say nothing about the bridge.
type Hop struct {
	// QueueDelay is the recent round trip less the least one.
	QueueDelay time.Duration
	// AckSilence is the time since the relay's last acknowledgement.
	AckSilence time.Duration
	// LossShare is the share of recent segments that were retransmissions.
	LossShare float64
	// OfferedRate is what sessions wrote lately, and DeliveredRate what the relay acknowledged
	// in this sample, in bytes per second.
	OfferedRate, DeliveredRate float64
}

// linkSummary is what some hops, each to a different relay, say about the link that they share.
type linkSummary struct {
	// liveCount counts the hops that delivered anything. Many relays vanish at once with their site.
	liveCount                  int
	offeredRate, deliveredRate float64
	// lossShare is the mean over the live hops, and cappedLossShare that of at most lossShareCap each.
	lossShare, cappedLossShare float64
	// isDelayed means that most of the live hops are, and that no reference contradicts them.
	isDelayed bool
}

// summarizeHops takes the arguments of AddLinkSample.
func summarizeHops(hops []Hop, referenceDelays []time.Duration) (link linkSummary) {
	if !slices.ContainsFunc(hops, func(hop Hop) bool { return hop.AckSilence < minPauseDuration }) {
		return link // Its retransmissions are no loss.
	}
	delayedCount := 0
	for _, hop := range hops {
		link.offeredRate, link.deliveredRate = link.offeredRate+hop.OfferedRate, link.deliveredRate+hop.DeliveredRate
		if hop.DeliveredRate == 0 {
			continue
		}
		link.liveCount++
		link.lossShare, link.cappedLossShare = link.lossShare+hop.LossShare, link.cappedLossShare+min(hop.LossShare, lossShareCap)
		if hop.QueueDelay > maxQueueDelay {
			delayedCount++
		}
	}
	if link.deliveredRate < link.offeredRate/2 {
		delayedCount *= 2 // The hops that lost whole bursts have no measurement yet.
	}
	divisor := float64(max(link.liveCount, 1))
	link.lossShare, link.cappedLossShare = link.lossShare/divisor, link.cappedLossShare/divisor
	link.isDelayed = 3*delayedCount >= 2*link.liveCount && !isLinkEmpty(referenceDelays)
	return link
}

// isLinkEmpty reports whether most references show no queue. A queue on the bridge's link delays every packet, whereas
// one on a relay's uplink delays only that relay's acknowledgements.
func isLinkEmpty(referenceDelays []time.Duration) bool {
	timelyCount := 0
	for _, delay := range referenceDelays {
		if delay <= maxQueueDelay {
			timelyCount++
		}
	}
	return 2*timelyCount > len(referenceDelays)
}

// isCongested reports whether most hops are delayed at once, or lose more than randomLossShare explains.
func (l linkSummary) isCongested(randomLossShare float64) bool {
	isLossy := l.cappedLossShare > maxLossShare && l.lossShare > maxLossShare+randomLossFactor*randomLossShare
	return l.liveCount >= MinRelayCount && (l.isDelayed || isLossy)
}
