package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
)

// SelectTargets returns the event's Count or Share of candidates, which it
// reorders. With Busiest, getLoad gives each one's NAT class and number of matches.
func SelectTargets[T any](event Event, random *rand.Rand, candidates []T, getLoad func(T) (nat.Class, int)) []T {
	count := int(math.Round(event.Share.Draw(random, 1) * float64(len(candidates))))
	if event.Count > 0 {
		count = min(event.Count, len(candidates))
	}
	random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	if !event.Busiest {
		return candidates[:min(count, len(candidates))]
	}
	type loaded struct {
		candidate  T
		matchCount int
	}
	var byClass [nat.ClassCount][]loaded
	for _, candidate := range candidates {
		class, matchCount := getLoad(candidate)
		byClass[class] = append(byClass[class], loaded{candidate, matchCount})
	}
	var selected []T
	seenCount := 0
	for _, members := range byClass {
		slices.SortStableFunc(members, func(a, b loaded) int { return b.matchCount - a.matchCount })
		// Rounding the running total keeps both the count and the mix of classes.
		seenCount += len(members)
		quota := int(math.Round(float64(count*seenCount)/float64(max(1, len(candidates))))) - len(selected)
		for _, member := range members[:min(quota, len(members))] {
			selected = append(selected, member.candidate)
		}
	}
	random.Shuffle(len(selected), func(a, b int) { selected[a], selected[b] = selected[b], selected[a] })
	return selected
}

// GetTargetDelay returns how long after the event it reaches the target at index, of targetCount.
func (e Event) GetTargetDelay(index, targetCount int) time.Duration {
	return e.Spread * time.Duration(index) / time.Duration(targetCount)
}

// FindPhase returns the name of the phase that contains a time, or "" if there are no phases.
func FindPhase(phases []Phase, offset time.Duration) (name string) {
	for index, phase := range phases {
		if index == 0 || phase.Start <= offset {
			name = phase.Name
		}
	}
	return name
}
