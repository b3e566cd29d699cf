package policy

import (
	"math"
	"time"
)

// A session is slow if its round trip reaches minSlowRoundTrip and slowRoundTripFactor times that
// of the primary one. Both cross the client's link, so the difference is their owners'.
const (
	minSlowRoundTrip    = 500 * time.Millisecond
	slowRoundTripFactor = 3
	// A path keeps its old round trip after a silence. If that is too short, it is suspect again within recoveryTimeout.
	recoveryTimeout = 3 * time.Second
)

// getRoundTrip returns that of the fastest healthy path over a relay, or the largest duration.
func (s *session) getRoundTrip() time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, a := range filterItems(s.paths, (*path).isHealthy) {
		shortest = min(shortest, a.observed.SmoothedRoundTrip)
	}
	return shortest
}

// canTakeStreams reports whether s may become the primary session. New streams do not return to a slow
// owner, whose own notice takes several of its round trips.
func (p *Policy) canTakeStreams(s *session) bool {
	if !s.hasHealthyPath || s.notice.IsDraining {
		return false
	}
	if p.primary == nil || s == p.primary || !p.primary.hasHealthyPath || p.primary.notice.IsDraining {
		return true
	}
	roundTrip := s.getRoundTrip()
	isSlow := roundTrip >= max(minSlowRoundTrip, slowRoundTripFactor*p.primary.getRoundTrip())
	return !isSlow && p.hasElapsed(s.relayLossTime, recoveryTimeout)
}
