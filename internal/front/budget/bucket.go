package budget

import (
	"cmp"
	"slices"
	"time"
)

// bucket is a token bucket whose tokens can be divided before they are taken, which rate.Limiter cannot do.
type bucket struct {
	// rate is in tokens per second.
	rate, capacity, tokens float64
	refillTime             time.Time
}

func newBucket(rate, capacity float64, now time.Time) bucket {
	return bucket{rate, capacity, capacity, now}
}

// refill returns the tokens at now.
func (b *bucket) refill(now time.Time) float64 {
	b.tokens = min(b.tokens+b.rate*max(now.Sub(b.refillTime).Seconds(), 0), b.capacity)
	b.refillTime = now
	return b.tokens
}

func (b *bucket) getSpentShare(now time.Time) float64 { return 1 - b.refill(now)/b.capacity }

func (b *bucket) isFull(now time.Time) bool { return b.refill(now) == b.capacity }

// claim is a demand for tokens.
type claim[Claimant any] struct {
	claimant Claimant
	demand   float64
}

// divideFairly gives each claim its max-min fair share of tokens: the smallest are met in full, and
// the others get equal parts of the rest. It reorders claims, and returns the sum of the shares.
func divideFairly[Claimant any](tokens float64, claims []claim[Claimant], grant func(claimant Claimant, share float64)) (total float64) {
	slices.SortFunc(claims, func(a, b claim[Claimant]) int { return cmp.Compare(a.demand, b.demand) })
	for index, current := range claims {
		share := max(min(current.demand, (tokens-total)/float64(len(claims)-index)), 0)
		grant(current.claimant, share)
		total += share
	}
	return total
}
