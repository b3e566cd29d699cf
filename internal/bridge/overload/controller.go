// Package overload decides whether a bridge node is its sessions' bottleneck, and
// the rate to which each session is then held. It does no I/O and reads no clock:
// the node passes it one Sample about every second.
package overload

import (
	"math"
	"slices"
)

const (
	// entrySampleCount congested samples in a row start an overload, so one pause does not.
	entrySampleCount = 2
	// exitSampleCount samples in a row without congestion or a limited session end it.
	exitSampleCount = 5
	// drainFactor is the share of the capacity that is sent while queues drain.
	drainFactor = 0.85
	// Congestion that outlasts drainSampleCount samples at the reduced rate has another
	// cause, such as other traffic or processes. The rate then grows by competeFactor.
	drainSampleCount = 10
	competeFactor    = 1.05
	// Without congestion the rate grows by growthStep more with each sample. After
	// probeSampleCount it is well above the old capacity, and grows by recoveryFactor.
	growthStep       = 0.01
	probeSampleCount = 8
	recoveryFactor   = 2
	// A session below shortfallFactor of its share is bounded by something else, and so is
	// a node below saturationFactor of its target.
	shortfallFactor  = 0.8
	saturationFactor = 0.92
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

// Sample is the state of a node over one interval.
type Sample struct {
	// IsCongested is the result of IsStarved or IsLinkCongested.
	IsCongested bool
	Flows       []Flow
}

// Controller holds a node's output just below its capacity, in max-min fair shares:
// all sessions have one limit, so those that need less are not affected. The zero value
// is not overloaded. It is not safe for concurrent use.
type Controller struct {
	// share is 0 unless the node is overloaded, and target is then the sum of all rates.
	share, target, lastDelivered float64
	// The counts are of consecutive samples.
	congestedCount, clearCount, unlimitedCount int
}

// AddSample returns the limit for each session in bytes per second, or 0 if the node
// is not overloaded.
func (c *Controller) AddSample(sample Sample) float64 {
	if sample.IsCongested {
		c.congestedCount, c.clearCount = c.congestedCount+1, 0
	} else {
		c.congestedCount, c.clearCount = 0, c.clearCount+1
	}
	isEntering := c.share == 0
	if isEntering && c.congestedCount < entrySampleCount {
		return 0
	}
	// A session's demand is its rate, unless this node is what holds it back.
	var delivered float64
	demands, isLimiting := make([]float64, len(sample.Flows)), false
	for index, flow := range sample.Flows {
		delivered += flow.Rate
		if demands[index] = flow.Rate; flow.IsBacklogged && flow.Rate >= shortfallFactor*c.share {
			demands[index], isLimiting = math.Inf(1), true
		}
	}
	if c.unlimitedCount++; sample.IsCongested || isLimiting {
		c.unlimitedCount = 0
	}
	// One low sample is noise, and two show that the capacity is below the target.
	higher := max(delivered, c.lastDelivered)
	c.lastDelivered = delivered
	switch {
	case c.unlimitedCount >= exitSampleCount:
		*c = Controller{}
		return 0
	case c.clearCount > probeSampleCount:
		c.target *= recoveryFactor
	case !sample.IsCongested:
		c.target *= 1 + growthStep*float64(c.clearCount)
	case isEntering, c.congestedCount == 1:
		c.target = drainFactor * delivered
	case higher < saturationFactor*c.target:
		c.target, c.congestedCount = drainFactor*higher, 1
	case c.congestedCount > drainSampleCount:
		c.target *= competeFactor
	}
	c.target = max(c.target, MinShare)
	c.share = max(computeShare(demands, c.target), MinShare)
	return c.share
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
