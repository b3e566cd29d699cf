// Package overload decides whether a bridge node is its sessions' bottleneck, and
// the rate to which each session is then held. It does no I/O and reads no clock.
// journal/bridge-overload.md has the measurements.
package overload

import (
	"math"
	"slices"
	"time"
)

const (
	// entrySampleCount bad samples in a row start an overload or lower the share, so a pause does not.
	entrySampleCount = 2
	// An overload ends after exitDelay without a bad sample or a flow near the share.
	exitDelay = 5 * time.Second
	// A flow is near the share at 1/headroomFactor of it.
	headroomFactor = 2

	// The first share is entryFactor of what the link delivered, since by then sessions have
	// queued their bytes on two carriers each.
	entryFactor = 0.35
	// The share falls by cutFactor at most once in minCutInterval and one queue delay.
	cutFactor      = 0.8
	minCutInterval = 300 * time.Millisecond
	// Queued bytes keep the link full for about backlogDuration, and a share below the
	// first would only starve the streams that wait for them.
	backlogDuration = 5 * time.Second
	// Congested samples less than episodeGap apart form one episode.
	episodeGap = 1500 * time.Millisecond
	// Congestion that outlasts cutDuration is caused by other traffic. The node then stops
	// yielding to it, and tries cutting again once in cutPeriod.
	cutDuration = 15 * time.Second
	cutPeriod   = time.Minute

	// Under a confirmed ceiling, each second without congestion raises the share by
	// recoveryFactor, up to safeFactor of the ceiling. From there it grows by firstProbeStep, and
	// each further step is probeStepFactor times the last, up to maxProbeStep.
	recoveryFactor  = 1.3
	safeFactor      = 0.85
	firstProbeStep  = 0.01
	probeStepFactor = 1.6
	maxProbeStep    = 2

	// A node that competes holds each session to competeFactor times the mean busy one.
	competeFactor = 3
	// Below minStarvedShare, in bytes per second, pacing would cut a session's bursts into
	// single packets, which cost several times the CPU per byte.
	minStarvedShare = 512 << 10
	// MinStallDuration is about when clients suspect their paths.
	MinStallDuration = time.Second
	// MinShare, in bytes per second, keeps every session making progress.
	MinShare = 1500
)

// Flow is one session's download.
type Flow struct {
	// Rate is in acknowledged bytes per second.
	Rate float64
	// IsBacklogged is true if the session has more to send.
	IsBacklogged bool
}

// Limit is a Controller's decision. The zero value means that the node is not overloaded.
type Limit struct {
	// Share caps each session, in bytes per second.
	Share float64
	// IsLink is true if the link has been congested during this overload.
	IsLink bool
	// HasBacklog is true while the bytes that were queued before the overload drain.
	HasBacklog bool
}

// Controller holds a node's output just below its capacity, in max-min fair shares:
// all sessions have one limit, so those that need less are not affected. The zero value
// is not overloaded. It is not safe for concurrent use.
type Controller struct {
	limit Limit
	// The counts are of consecutive samples.
	congestedCount, shortfallCount, starvedCount, probedCount int
	// ceiling is the share at the start of the last episode.
	ceiling                                              float64
	episodeAt, clearAt, congestedAt, cutAt, lastNeededAt time.Time
	// isCeilingConfirmed is true once a share above the ceiling has congested the link again.
	// Until then the share doubles, since a brief fault of the network leaves a far too low ceiling.
	isCeilingConfirmed bool
	// measured holds, newest first, the share at which each sample's hops would have filled the link.
	measured [2 * entrySampleCount]float64
	// maxHopRate is the highest Hop.OfferedRate since the last AddNodeSample.
	maxHopRate float64
	randomLoss randomLossDetector
}

// GetLimit returns the current decision.
func (c *Controller) GetLimit() Limit { return c.limit }

// AddLinkSample takes one Hop for each of some busy relays, and the queue delays of idle connections to
// other nodes, several times a second. It must act within a few round trips: TCP's timeouts double for as long as loss is heavy.
func (c *Controller) AddLinkSample(now time.Time, hops []Hop, referenceDelays []time.Duration) {
	link := summarizeHops(hops, referenceDelays)
	if c.randomLoss.addSample(now, link) {
		c.endOverload()
	}
	var queueDelay time.Duration
	demands := make([]float64, len(hops))
	for index, hop := range hops {
		demands[index] = hop.OfferedRate
		c.maxHopRate, queueDelay = max(c.maxHopRate, hop.OfferedRate), queueDelay+hop.QueueDelay/time.Duration(len(hops))
	}
	if c.clearAt.IsZero() {
		c.clearAt = now
	}
	// Deliveries pause while a queue builds, so one low measurement means little.
	copy(c.measured[1:], c.measured[:])
	c.measured[0] = computeShare(demands, link.deliveredRate)
	measured := slices.Max(c.measured[:entrySampleCount])
	if !link.isCongested(c.randomLoss.lossShare) {
		c.clearAt, c.congestedCount, c.shortfallCount = now, 0, 0
		return
	}
	c.congestedCount++
	c.shortfallCount++
	if link.deliveredRate >= cutFactor*link.offeredRate {
		c.shortfallCount = 0
	}
	// After a pause of the host, delays look long but the link delivers all that is offered.
	isConfirmed := c.shortfallCount >= entrySampleCount || now.Sub(c.clearAt) >= episodeGap
	switch {
	case c.congestedCount < entrySampleCount:
		return
	case isConfirmed && (!c.limit.IsLink || slices.Max(c.measured[:]) < c.limit.Share/headroomFactor && !c.isCompeting(now)):
		c.limit, c.ceiling = Limit{entryFactor * measured, true, true}, measured
		c.episodeAt, c.cutAt, c.isCeilingConfirmed = now, now, false
		c.randomLoss.recordCut(now, link.deliveredRate)
	case !c.limit.IsLink:
		return
	case now.Sub(c.congestedAt) >= episodeGap:
		if !c.isCeilingConfirmed && c.limit.Share > c.ceiling {
			c.isCeilingConfirmed, c.limit.Share = true, max(c.limit.Share/headroomFactor, c.ceiling)
		}
		// Well below the ceiling, the cause is more likely a late retransmission.
		c.episodeAt, c.ceiling = now, max(c.limit.Share, cutFactor*c.ceiling)
	}
	c.congestedAt, c.lastNeededAt, c.probedCount = now, now, 0
	if !c.isCompeting(now) && now.Sub(c.cutAt) >= minCutInterval+queueDelay {
		floor := entryFactor * c.ceiling * math.Pow(cutFactor, max(now.Sub(c.episodeAt)-backlogDuration, 0).Seconds())
		c.limit.Share, c.cutAt = max(cutFactor*c.limit.Share, min(c.limit.Share, floor)), now
	}
	c.limit.Share = max(c.limit.Share, MinShare)
}

// endOverload keeps only the measure of random loss.
func (c *Controller) endOverload() {
	*c = Controller{randomLoss: randomLossDetector{lossShare: c.randomLoss.lossShare}}
}

func (c *Controller) isCompeting(now time.Time) bool {
	return now.Sub(c.congestedAt) < episodeGap && now.Sub(c.episodeAt)%cutPeriod >= cutDuration
}

// AddNodeSample takes the result of IsBacklogged and the node's sessions, about once a second.
func (c *Controller) AddNodeSample(now time.Time, isStarved bool, flows []Flow) {
	maxRate, backloggedSum, backloggedCount := c.maxHopRate, 0.0, 0.0
	for _, flow := range flows {
		maxRate = max(maxRate, flow.Rate)
		if flow.IsBacklogged {
			backloggedSum, backloggedCount = backloggedSum+flow.Rate, backloggedCount+1
		}
	}
	c.maxHopRate, c.starvedCount = 0, c.starvedCount+1
	if !isStarved {
		c.starvedCount = 0
	}
	c.limit.HasBacklog = c.limit.HasBacklog && now.Sub(c.congestedAt) < time.Second && now.Sub(c.episodeAt) < backlogDuration
	share := c.limit.Share
	if share == 0 && c.starvedCount < entrySampleCount {
		return
	}
	isLimiting := headroomFactor*maxRate > share
	if isStarved || isLimiting {
		c.lastNeededAt = now
	}
	switch {
	case now.Sub(c.lastNeededAt) >= exitDelay:
		c.endOverload()
		return
	case share == 0:
		share = headroomFactor * maxRate
	case isStarved && !c.limit.IsLink, c.isCompeting(now):
		// Sending less would not free the resource, so only unequal shares are cut.
		if backloggedCount > 0 {
			share = max(competeFactor*backloggedSum/backloggedCount, cutFactor*share)
		}
	case now.Sub(c.congestedAt) < episodeGap, !isLimiting:
	case !c.isCeilingConfirmed:
		share *= headroomFactor
	case share < safeFactor*c.ceiling:
		share = min(recoveryFactor*share, safeFactor*c.ceiling)
	default:
		share *= 1 + min(firstProbeStep*math.Pow(probeStepFactor, float64(c.probedCount)), maxProbeStep)
		c.probedCount++
	}
	c.limit.Share = max(share, MinShare)
	if !c.limit.IsLink {
		c.limit.Share = max(share, minStarvedShare)
	}
}

// AddStall starts an overload at once, after the node has not run for MinStallDuration or while its input waits for
// over MaxInputDelay. Its clients are about to replace their relays.
func (c *Controller) AddStall(now time.Time) {
	c.lastNeededAt = now
	if c.limit.Share == 0 {
		c.limit.Share = minStarvedShare
	}
}

// computeShare returns the limit at which the demands add up to total. If they add up
// to less, the largest gets the rest. It sorts demands.
func computeShare(demands []float64, total float64) float64 {
	slices.Sort(demands)
	for index, demand := range demands {
		if remainingCount := float64(len(demands) - index); remainingCount == 1 || demand*remainingCount >= total {
			return total / remainingCount
		}
		total -= demand
	}
	return total
}
