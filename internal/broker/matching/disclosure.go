package matching

import (
	"time"

	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/netutil/splitmix"
	"pathfrost.org/pathfrost/internal/signaling"
)

// A client prefix has two nested subsets of each relay group. An Offer.IsDisclosureLimited starts in the inner
// one. Once the prefix's outside budget is spent, the outer one is a bound in a group of Config.MinBoundedRelayCount,
// and only a preference in a smaller group. journal/prefix-bounds.md has the design.
const (
	// The smallest subsets, so that confinement does not starve a prefix in a small pool.
	minInnerSubsetRelays, minOuterSubsetRelays = 256, 32
	maxOuterSubsetDivisor                      = 4
	// The outside budget is 1/outsideBudgetDivisor of the group's relays, and refills in outsideBudgetPeriod.
	outsideBudgetDivisor = 8
	outsideBudgetPeriod  = 24 * time.Hour
	outsideBudgetTokens  = 1 << 20
	// reservedOutsideTokens are for the new and resuming sessions that find no slot in the outer subset.
	reservedOutsideTokens = outsideBudgetTokens / 2
	// maxWideningCount doublings turn a subset of pool.MaxSubsetDivisor into the whole group.
	maxWideningCount = 4
)

func (s *groupSupply) estimateRelayCount() int { return int(s.capacity) / signaling.MaxSlots }

// getSubsetDivisor returns the largest power of two up to maxDivisor that leaves minRelayCount relays, or 1.
func (s *groupSupply) getSubsetDivisor(minRelayCount int, maxDivisor uint8) uint8 {
	divisor := uint8(1)
	for divisor < maxDivisor && s.estimateRelayCount() >= 2*int(divisor)*minRelayCount {
		divisor *= 2
	}
	return divisor
}

// getOuterDivisor is 1 unless Offer.HasOuterSubset.
func (s *search) getOuterDivisor(group signaling.RelayGroup) uint8 {
	if !s.offer.HasOuterSubset {
		return 1
	}
	return s.total[group].getSubsetDivisor(minOuterSubsetRelays, maxOuterSubsetDivisor)
}

func getOutsideBudgetKey(o *activeOffer, group signaling.RelayGroup) uint64 {
	return splitmix.MixBits(o.PrefixKey) + uint64(group)
}

func (s *search) getInnerDivisor(group signaling.RelayGroup, wideningCount int) uint8 {
	if !s.offer.IsDisclosureLimited {
		return 1
	}
	return max(s.total[group].getSubsetDivisor(minInnerSubsetRelays, pool.MaxSubsetDivisor)>>wideningCount, 1)
}

func (s *search) isBounded(group signaling.RelayGroup) bool {
	return s.total[group].estimateRelayCount() >= s.config.MinBoundedRelayCount
}

// getSearchDivisor returns 1 over the share of group that the offer may get after wideningCount doublings.
func (s *search) getSearchDivisor(group signaling.RelayGroup, wideningCount int) uint8 {
	if s.isBounded(group) {
		return s.getPreferredDivisor(group, wideningCount)
	}
	return s.getInnerDivisor(group, wideningCount)
}

// getPreferredDivisor returns 1 over the share of group that is searched first. It is at least getSearchDivisor.
func (s *search) getPreferredDivisor(group signaling.RelayGroup, wideningCount int) uint8 {
	divisor, reserve := s.getInnerDivisor(group, wideningCount), reservedOutsideTokens
	if wideningCount == maxWideningCount {
		reserve = 0
	}
	outer := s.getOuterDivisor(group)
	// A match must not take the budget below its reserve, but a full budget always covers one.
	if outer == 1 || (divisor < outer && s.outsideBudgets.HasTokens(getOutsideBudgetKey(s.offer, group), min(reserve+s.getOutsideCost(group), outsideBudgetTokens), s.now)) {
		return divisor
	}
	// Spares leave half of the outer subset to the prefix's new and resuming sessions.
	if s.offer.Request.Kind == signaling.KindSpare && s.isBounded(group) {
		outer *= 2
	}
	return max(divisor, outer)
}

// getOutsideCost scales with the nodes of the cell, since a client's offers are spread over them.
func (s *search) getOutsideCost(group signaling.RelayGroup) int {
	return outsideBudgetTokens * outsideBudgetDivisor / s.total[group].estimateRelayCount() * len(s.cells.listOwnNodes())
}

// outsideCharge is what a claim took from the outside budget in advance, so that concurrent claims cannot exceed it.
type outsideCharge struct {
	tokenCount   int
	group        signaling.RelayGroup
	outerDivisor uint8
}

// chargeOutsideBudget returns the zero value if query stays within the outer subset, or if the budget is spent.
func (s *search) chargeOutsideBudget(query *pool.Query) outsideCharge {
	group := query.Tier.Group
	outer := s.getOuterDivisor(group)
	if query.SubsetDivisor >= outer || !s.outsideBudgets.HasToken(getOutsideBudgetKey(s.offer, group), s.now) {
		return outsideCharge{}
	}
	charge := outsideCharge{s.getOutsideCost(group), group, outer}
	s.outsideBudgets.ChargeTokens(getOutsideBudgetKey(s.offer, group), charge.tokenCount, s.now)
	return charge
}

// settleOutsideCharge refunds charge unless the claim was granted a relay outside the outer subset.
func (e *Engine) settleOutsideCharge(o *activeOffer, charge outsideCharge, assigned assignment, isGranted bool) {
	if charge.tokenCount > 0 && (!isGranted || pool.IsInSubset(assigned.domain.Prefix, o.SubsetKey|1, charge.outerDivisor)) {
		e.outsideBudgets.ChargeTokens(getOutsideBudgetKey(o, charge.group), -charge.tokenCount, e.now)
	}
}
