package budget

import (
	"math"
	"time"
)

const (
	// maxIdlePrefixes bounds the memory for prefixes without a flow, to about 20 MB.
	maxIdlePrefixes = 100_000
	sweepInterval   = 10 * time.Second
)

// PrefixKey is a hash of a client's address prefix.
type PrefixKey uint64

// SharedPrefix is the key of all addresses that are not public, as in a demo. It has no limits of its own.
const SharedPrefix PrefixKey = 0

// prefix is kept while it has a flow, or until its buckets are full again.
type prefix struct {
	isLimited                bool
	volume                   volume
	attaches, newSessions    bucket
	flowCount, unprovenCount int
	replacementCount         int
	replacementExpiryTime    time.Time
	// floorShortageTime is when the front's rate last lacked the floor of one of its established flows.
	floorShortageTime time.Time
	// nextFloorRank is used only within sortDebtors.
	nextFloorRank int
	// claims is empty outside repayClass.
	claims []claim[*Flow]
}

func (b *Budget) getPrefix(key PrefixKey, now time.Time) *prefix {
	if existing := b.prefixes[key]; existing != nil {
		return existing
	}
	for otherKey, other := range b.prefixes {
		if len(b.prefixes) < maxIdlePrefixes+b.limits.MaxFlows {
			break
		} else if other.flowCount == 0 {
			delete(b.prefixes, otherKey)
		}
	}
	added := &prefix{
		isLimited: key != SharedPrefix, volume: newVolume(b.newVolumeBucket(prefixVolumeDivisor, now)),
		attaches: newBucket(prefixAttachRate, prefixAttachBurst, now), newSessions: newBucket(prefixNewSessionRate, prefixNewSessionBurst, now),
	}
	if !added.isLimited {
		unlimited := newBucket(math.MaxInt64, math.MaxInt64, now)
		added.volume, added.attaches, added.newSessions = newVolume(unlimited), unlimited, unlimited
	}
	b.prefixes[key] = added
	return added
}

func (b *Budget) sweepPrefixes(now time.Time) {
	if now.Sub(b.sweepTime).Abs() < sweepInterval {
		return
	}
	b.sweepTime = now
	for key, entry := range b.prefixes {
		if entry.flowCount == 0 && !entry.hasReplacement(now) && entry.volume.isFull(now) && entry.volume.overdraft.isFull(now) && entry.attaches.isFull(now) && entry.newSessions.isFull(now) {
			delete(b.prefixes, key)
		}
	}
}

func (p *prefix) getDemand(now time.Time) (demand float64) {
	for _, flowClaim := range p.claims {
		demand += flowClaim.demand
	}
	return min(demand, p.volume.refill(now))
}

func (p *prefix) repayFlows(tokens float64) {
	p.volume.tokens -= divideFairly(tokens, p.claims, (*Flow).repayShare)
	clear(p.claims)
	p.claims = p.claims[:0]
}
