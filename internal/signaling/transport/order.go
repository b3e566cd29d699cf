package transport

import (
	"math/rand/v2"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// A deployment with several links has more users than its first fronts can take. So each Transport has its own
// order of them, and the failover, hedges and second connections of all users spread evenly.

// isLargeDeployment takes the number of listed fronts.
func (t *Transport) isLargeDeployment(frontCount int) bool {
	return frontCount > directory.MaxLinkFronts && !t.options.keepsFrontOrder
}

// sortEntries returns the listed fronts in the order of t.
func (t *Transport) sortEntries(entries []directory.Front) []directory.Front {
	if !t.isLargeDeployment(len(entries)) {
		return sortByRegion(entries, t.regionDraw)
	}
	return directory.ShuffleFronts(entries, t.orderSeed)
}

// drawLinkFront returns one of a link's fronts, given in order of preference, or nil. All users of the link have started at its first,
// and would stay there. The result is listed, in the same region, and not known to fail. It needs t.mutex.
func (t *Transport) drawLinkFront(linkFronts []*front) *front {
	candidates := slices.DeleteFunc(slices.Clone(linkFronts), func(f *front) bool {
		return f.hasFailed || !f.mayBeReachable() || f.hasStalledDial() || !slices.Contains(t.fronts, f) || t.getRegion(f) != t.getRegion(linkFronts[0])
	})
	if len(candidates) < 2 {
		return nil
	}
	return candidates[rand.N(len(candidates))]
}
