package probe

import (
	"hash/maphash"
	"net/netip"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

// bucketCount makes it rare that a prefix shares its bucket with an abusive one.
const bucketCount = 1 << 13

// prefixLimiter limits a rate for each address prefix. It hashes prefixes into a
// fixed table, so forged source addresses cannot make it grow, and it stores none.
type prefixLimiter struct {
	seed maphash.Seed
	// exemptsPrivate is for closed networks, where a whole test population shares one prefix.
	exemptsPrivate bool
	buckets        [bucketCount]*rate.Limiter
}

func newPrefixLimiter(perSecond rate.Limit, burst int, exemptsPrivate bool) *prefixLimiter {
	limiter := &prefixLimiter{seed: maphash.MakeSeed(), exemptsPrivate: exemptsPrivate}
	for index := range limiter.buckets {
		limiter.buckets[index] = rate.NewLimiter(perSecond, burst)
	}
	return limiter
}

func (l *prefixLimiter) allow(address netip.Addr) bool {
	if l.exemptsPrivate && !netpolicy.IsPublic(address) {
		return true
	}
	return l.buckets[maphash.Comparable(l.seed, netpolicy.GetPrefix(address))%bucketCount].Allow()
}
