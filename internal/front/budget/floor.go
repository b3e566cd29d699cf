package budget

import (
	"cmp"
	"slices"
	"time"
)

// Every flow in debt gets a floor before the fair shares, whatever its prefix or class has used. A flow that
// cannot have it is starved, and must be ended so that its client goes elsewhere.
// journal/bugs/small-standby-share-delivers-nothing.md has the measurements.

const (
	// floorRate, in bytes per second, is a datagram a second. It carries a session's acknowledgements and a chat.
	// If the front's rate is too low for that, the floor falls as far as minFloorRate.
	floorRate, minFloorRate = 1200, 750
	// maxFloorRate applies while the rate has room and half of the overdraft is left. It is the least
	// rate of a session's congestion control, below which a transfer loses packets and has long gaps.
	maxFloorRate = 4800
	// starvationTimeout is how long a flow may lack its floor.
	starvationTimeout = 2 * time.Second
	// A volume's overdraft is overdraftDayCount of its daily parts, and takes a month to refill.
	overdraftDayCount = 10
	// A flow is admitted while the overdraft would last overdraftHorizon for all of its prefix's flows.
	overdraftHorizon = time.Minute
)

// volume limits a prefix or a class. Its bucket holds a day's part. Only floors use the overdraft.
type volume struct {
	bucket
	overdraft bucket
}

func newVolume(daily bucket) volume {
	return volume{daily, newBucket(daily.rate*overdraftDayCount/daysPerMonth, daily.capacity*overdraftDayCount, daily.refillTime)}
}

// getFloorTokens returns the bytes that are left for floors.
func (v *volume) getFloorTokens(now time.Time) float64 {
	return v.refill(now) + v.overdraft.refill(now)
}

func (v *volume) takeFloor(byteCount float64) {
	taken := min(byteCount, max(v.tokens, 0))
	v.tokens -= taken
	v.overdraft.tokens -= byteCount - taken
}

func (p *prefix) hasFloorForFlow(now time.Time) bool {
	return p.volume.getFloorTokens(now) >= float64(p.flowCount+1)*floorRate*overdraftHorizon.Seconds()
}

// isOverdrawn reports whether the flow is an open newcomer while closed ones have overdrawn the class's volume. It then
// gets no credit, which it would gain anew by reopening. Admit cannot refuse it, since only the owner knows a session's class.
func (f *Flow) isOverdrawn() bool {
	newcomers := &f.budget.newcomers
	return f.isProven && !f.isEstablished && !f.isClosed && newcomers.tokens+newcomers.overdraft.tokens < 0
}

// floorPriority orders the floors of one prefix and class. The lowest goes first.
type floorPriority int

const (
	prioritySparse floorPriority = iota
	priorityBusy
	priorityClosed
)

// getFloorPriority takes a flow for sparse while it owes less than a datagram.
func (f *Flow) getFloorPriority() floorPriority {
	switch {
	case f.isClosed:
		return priorityClosed
	case f.input.debt+f.output.debt < minCredit:
		return prioritySparse
	}
	return priorityBusy
}

// sortDebtors puts the first flow of every prefix before the second of any, so that a shortage starves the
// largest prefixes. The sort is stable, so the same flows lack their floors at each tick.
func (b *Budget) sortDebtors() {
	for _, flow := range b.debtors {
		flow.floorPriority, flow.prefix.nextFloorRank = flow.getFloorPriority(), 0
	}
	for _, isEstablished := range [...]bool{true, false} {
		for priority := range priorityClosed + 1 {
			for _, flow := range b.debtors {
				if flow.isEstablished == isEstablished && flow.floorPriority == priority {
					flow.floorRank = flow.prefix.nextFloorRank
					flow.prefix.nextFloorRank++
				}
			}
		}
	}
	slices.SortStableFunc(b.debtors, func(first, second *Flow) int {
		return cmp.Or(cmp.Compare(first.floorRank, second.floorRank), cmp.Compare(first.floorPriority, second.floorPriority))
	})
}

// repayFloors serves the established flows first, and reports whether a flow is starved.
func (b *Budget) repayFloors(now time.Time) (hasStarvedFlow bool) {
	// The order matters only while a flow lacks its floor.
	isSorted := now.Sub(b.unpaidFloorTime) < contentionMemory
	if isSorted {
		b.sortDebtors()
	}
	maxShare := max(b.front.tokens/float64(len(b.debtors)), minFloorRate*TickInterval.Seconds())
	for _, isEstablished := range [...]bool{true, false} {
		for _, flow := range b.debtors {
			if flow.isEstablished != isEstablished {
				continue
			}
			if hasRate := flow.repayFloor(maxShare, now); !hasRate && isEstablished && isSorted {
				if flow.prefix.floorShortageTime = now; flow.floorRank == 0 {
					b.floorShortageTime = now
				}
			}
			hasStarvedFlow = hasStarvedFlow || flow.IsStarved(now)
		}
	}
	return hasStarvedFlow
}

func (f *Flow) getFloorRate(now time.Time) float64 {
	b, spentShare := f.budget, f.prefix.volume.overdraft.getSpentShare(now)
	if !f.isEstablished {
		spentShare = max(spentShare, b.newcomers.overdraft.getSpentShare(now))
	}
	if spentShare > 0.5 || now.Sub(b.contentionTime) < contentionMemory {
		return floorRate
	}
	return maxFloorRate
}

// repayFloor lets a closed flow overdraw its volumes without limit, so that its slot is soon free.
// It reports whether the front's rate covered the floor.
func (f *Flow) repayFloor(maxShare float64, now time.Time) (hasRate bool) {
	b := f.budget
	f.floor.rate = f.getFloorRate(now)
	share := max(min(f.getDebt(), f.floor.refill(now), f.refillBucket(now), maxShare), 0)
	hasVolume := f.prefix.volume.getFloorTokens(now) >= share && (f.isEstablished || b.newcomers.getFloorTokens(now) >= share)
	hasRate = b.front.tokens >= min(share, minFloorRate*TickInterval.Seconds())
	if !hasRate || !hasVolume && !f.isClosed {
		if b.unpaidFloorTime = now; f.starvationTime.IsZero() {
			f.starvationTime = now
		}
		return hasRate
	}
	f.starvationTime = time.Time{}
	share = min(share, b.front.tokens)
	datagramBytes := min(share, f.input.debt+f.output.debt)
	f.repay(datagramBytes, share-datagramBytes)
	f.floor.tokens -= share
	b.front.tokens -= share
	if f.prefix.volume.takeFloor(share); !f.isEstablished {
		b.newcomers.takeFloor(share)
	}
	return true
}

// IsStarved reports whether the flow is open, and has lacked its floor for starvationTimeout.
func (f *Flow) IsStarved(now time.Time) bool {
	return f.isDebtor && !f.isClosed && !f.starvationTime.IsZero() && now.Sub(f.starvationTime) >= starvationTimeout
}
