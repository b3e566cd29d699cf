package bridge

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

var errMemoryShort = errors.New("the node is short of buffer memory")

// evictLargestSessions ends a shortage of stream buffers at the cost of the sessions
// that hold most. Otherwise a few clients could keep every other session at its share.
func (n *node) evictLargestSessions(now time.Time) {
	// Eviction starts between half of the budget, where windows stop growing, and three
	// quarters, where streams are reset. An ended session frees its buffers after a drain.
	usedBytes := n.bufferBudget.UsedBytes()
	if usedBytes < n.bufferLimit/8*5 || now.Sub(n.evictionTime) < resetTimeout {
		return
	}
	n.evictionTime = now
	type holder struct {
		owned     *ownedSession
		byteCount int64
	}
	var holders []holder
	for _, owned := range n.sessions.listSessions() {
		if byteCount := owned.session.Stats().BufferedBytes; byteCount > n.bufferBudget.GetShareBytes() {
			holders = append(holders, holder{owned, byteCount})
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.byteCount, a.byteCount) })
	excessBytes := usedBytes - n.bufferLimit/2
	for _, largest := range holders {
		if excessBytes <= 0 {
			return
		}
		largest.owned.session.Abort(errMemoryShort)
		excessBytes -= largest.byteCount
	}
}
