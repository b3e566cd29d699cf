// Package budget decides which standby carriers a front admits, and how fast each may go. It has
// no clock, lock or socket.
//
// A carrier is a Flow. It transfers on credit, up to a small quantum in each direction, and Advance repays
// the debts from the front's rate, smallest first. A sparse flow therefore never waits, and the busy ones get
// equal shares, first by prefix and then within it. No share is below the floor that keeps a session alive.
package budget

import (
	"slices"
	"time"
)

const (
	// TickInterval is how often Advance must be called.
	TickInterval = 20 * time.Millisecond
	// ReservePercent of the monthly volume keeps existing sessions alive, each at up to reserveFlowRate bytes a second.
	ReservePercent  = 20
	reserveFlowRate = 16_000
	// A flow's quantum is its part of burstDuration at the front's rate, within these bounds. The least holds two datagrams.
	minQuantum, maxQuantum = 2400, 32 << 10
	burstDuration          = 250 * time.Millisecond
	// A flow saves its unused rate for up to flowBurstDuration, which carries a fast download until it has a new relay.
	flowBurstDuration = 4 * time.Second
	// Once the flows are nearly a day ahead of the pace, they get the rate at which the monthly volume lasts a day, and at least 1/lastingRateDivisor.
	lastingRateDivisor = 4
	// While established flows could use the whole rate, newcomers get 1/newcomerRateDivisor of it.
	newcomerRateDivisor = 8
	// In a month, newcomers together may use 1/newcomerVolumeDivisor of the volume, and one prefix
	// 1/prefixVolumeDivisor. Each may be a day's part ahead, and at least minVolumeBurst.
	newcomerVolumeDivisor, prefixVolumeDivisor = 4, 10
	minVolumeBurst                             = 64 << 20
	daysPerMonth                               = 30
)

// Limits are the operator's settings. All must be positive.
type Limits struct {
	// Rate and FlowRate are in bytes per second, and count both directions.
	Rate, FlowRate float64
	MonthlyBytes   int64
	MaxFlows       int
}

// Stage is how much of the monthly volume is left.
type Stage int

const (
	// StageOpen admits new sessions.
	StageOpen Stage = iota
	// StageReserve admits only existing sessions, at a rate for chat.
	StageReserve
	// StageSpent admits and carries nothing.
	StageSpent
)

// Budget is one front's state. It is not safe for concurrent use.
type Budget struct {
	limits Limits
	usage  Usage
	// otherUsages are those of other months, the most recent first.
	otherUsages []Usage
	// front has the rate. newcomers has the volume of the flows that are not established.
	front               bucket
	newcomers           volume
	newSessions, claims bucket
	// precautions has the volume for flows that wait while a relay works.
	precautions bucket
	// pace counts all volume.
	pace      bucket
	prefixes  map[PrefixKey]*prefix
	sweepTime time.Time
	// debtors are the flows with a debt, closed ones included, and the overdrawn ones.
	debtors                  []*Flow
	flowCount, unprovenCount int
	// contentionTime is when the debts last exceeded the rate, and floorShortageTime when one floor for each
	// prefix with an established flow did. unpaidFloorTime is when any flow last lacked its floor.
	contentionTime, floorShortageTime, unpaidFloorTime time.Time
}

// New continues from usages, the result of ListUsages or empty.
func New(limits Limits, usages []Usage, now time.Time) *Budget {
	b := &Budget{
		limits: limits, prefixes: map[PrefixKey]*prefix{},
		front: newBucket(limits.Rate, limits.Rate*burstDuration.Seconds(), now), newSessions: newBucket(newSessionRate, newSessionBurst, now),
		claims: newBucket(claimRate, claimBurst, now),
	}
	if len(usages) > 0 {
		b.usage, b.otherUsages = usages[0], slices.Clone(usages[1:])
	}
	b.newcomers = newVolume(b.newVolumeBucket(newcomerVolumeDivisor, now))
	b.precautions = b.newVolumeBucket(100.0/precautionPercent, now)
	b.pace = b.newVolumeBucket(100.0/pacePercent, now)
	b.updateMonth(now)
	b.restorePace(now)
	return b
}

func (b *Budget) newVolumeBucket(divisor float64, now time.Time) bucket {
	dailyBytes := float64(b.limits.MonthlyBytes) / divisor / daysPerMonth
	return newBucket(dailyBytes/(24*time.Hour).Seconds(), max(dailyBytes, minVolumeBurst), now)
}

// GetStage returns the stage that the month's usage has reached.
func (b *Budget) GetStage() Stage {
	switch remainder := b.limits.MonthlyBytes - b.usage.ByteCount; {
	case remainder <= 0:
		return StageSpent
	case remainder <= b.limits.MonthlyBytes/100*ReservePercent:
		return StageReserve
	}
	return StageOpen
}

// getRate lets a mass loss have the whole rate, but keeps a lasting demand from using up the month within hours.
func (b *Budget) getRate(now time.Time) float64 {
	if b.pace.getSpentShare(now) < maxPaceShortage {
		return b.limits.Rate
	}
	return min(max(float64(b.limits.MonthlyBytes)/(24*time.Hour).Seconds(), b.limits.Rate/lastingRateDivisor), b.limits.Rate)
}

func (b *Budget) getFlowRate() float64 {
	if b.GetStage() == StageOpen {
		return b.limits.FlowRate
	}
	return min(b.limits.FlowRate, reserveFlowRate)
}

// getQuantum shrinks as more flows are in debt, so that a mass loss does not become one burst.
func (b *Budget) getQuantum() float64 {
	rate := min(b.front.rate/float64(len(b.debtors)+1), b.getFlowRate())
	return min(max(rate*burstDuration.Seconds(), minQuantum), maxQuantum)
}

// Advance repays the flows' debts with what has accrued until now. The caller must close each flow that IsStarved.
func (b *Budget) Advance(now time.Time) (hasStarvedFlow bool) {
	b.updateMonth(now)
	b.sweepPrefixes(now)
	b.front.rate = b.getRate(now)
	b.front.refill(now)
	hasStarvedFlow = b.repayFloors(now)
	b.repayClass(false, b.front.tokens/newcomerRateDivisor, now)
	b.repayClass(true, b.front.tokens, now)
	b.repayClass(false, b.front.tokens, now)
	remaining := b.debtors[:0]
	for _, flow := range b.debtors {
		if flow.isDebtor = flow.getDebt() >= 1 || flow.isOverdrawn(); flow.isDebtor {
			remaining = append(remaining, flow)
		} else if flow.isClosed {
			flow.releaseSlot()
		} else {
			flow.starvationTime = time.Time{}
		}
	}
	clear(b.debtors[len(remaining):])
	b.debtors = remaining
	if b.front.tokens < 1 {
		b.contentionTime = now
	}
	return hasStarvedFlow
}

// repayClass divides tokens among the prefixes of the class's debtors, and then within each.
func (b *Budget) repayClass(isEstablished bool, tokens float64, now time.Time) {
	var claims []claim[*prefix]
	for _, flow := range b.debtors {
		if flow.isEstablished != isEstablished {
			continue
		}
		if len(flow.prefix.claims) == 0 {
			claims = append(claims, claim[*prefix]{claimant: flow.prefix})
		}
		flow.prefix.claims = append(flow.prefix.claims, claim[*Flow]{flow, min(flow.getDebt(), flow.bucket.tokens)})
	}
	for index := range claims {
		claims[index].demand = claims[index].claimant.getDemand(now)
	}
	if !isEstablished {
		tokens = min(tokens, b.newcomers.refill(now))
	}
	total := divideFairly(tokens, claims, (*prefix).repayFlows)
	b.front.tokens -= total
	if !isEstablished {
		b.newcomers.tokens -= total
	}
}
