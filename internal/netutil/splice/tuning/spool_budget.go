package tuning

import "sync/atomic"

const (
	// maxSessionReservedBytes lets the six connections of a page grow at once.
	maxSessionReservedBytes = 256 << 20
	// Reservations leave 1/unreservedDivisor of the budget to the streams that have none.
	unreservedDivisor = 4
	// maxShareBytes bounds what a session's spools hold beyond their reservations.
	maxShareBytes = 128 << 20
	// The last 1/smoothingDivisor of a share and of the budget is for streams that need only a small spool.
	// A session takes at most maxSmoothingBytes of the latter, which evens out the reads of several streams.
	smoothingDivisor  = 8
	maxSmoothingBytes = 1 << 20
)

// SpoolBudget bounds the spools of a node. It is safe for concurrent use.
type SpoolBudget struct {
	limitBytes    int64
	usedBytes     atomic.Int64
	handleRefusal func()
}

// NewSpoolBudget returns a budget of limitBytes. It calls handleRefusal for each period in which a spool lacks memory.
func NewSpoolBudget(limitBytes int64, handleRefusal func()) *SpoolBudget {
	return &SpoolBudget{limitBytes: limitBytes, handleRefusal: handleRefusal}
}

// UsedBytes returns the memory that spools hold or have reserved.
func (b *SpoolBudget) UsedBytes() int64 { return b.usedBytes.Load() }

// AddExternalBytes changes UsedBytes by the spools of other processes that share the limit. deltaBytes may be negative.
func (b *SpoolBudget) AddExternalBytes(deltaBytes int64) { b.usedBytes.Add(deltaBytes) }

// NewShare returns the share of one session.
func (b *SpoolBudget) NewShare() *SpoolShare { return &SpoolShare{budget: b} }

// SpoolShare bounds the spools of one session. It is safe for concurrent use.
type SpoolShare struct {
	budget *SpoolBudget
	// unreservedBytes is what the spools hold beyond their reservations.
	reservedBytes, unreservedBytes, smoothingBytes atomic.Int64
	// peerReservedBytes is the part of peerFreeBytes that peerReservationCount streams may still request.
	peerFreeBytes, peerReservedBytes, peerReservationCount atomic.Int64
}

// NewAccount returns the account of one stream.
func (s *SpoolShare) NewAccount() *SpoolAccount { return &SpoolAccount{share: s} }

// SpoolAccount is the memory of one stream's spool. A ReceiveLimiter reserves it, and a Spool
// allocates it. It is not safe for concurrent use.
type SpoolAccount struct {
	share                    *SpoolShare
	reservedBytes, heldBytes int64
	// smoothingBytes is the part of the spool that came from the end of the budget.
	smoothingBytes int64
	peerReservation
}

// spoolTotals are the counters of a SpoolShare and its SpoolBudget after a change.
type spoolTotals struct{ reservedBytes, unreservedBytes, nodeBytes int64 }

func (a *SpoolAccount) setSizes(reservedBytes, heldBytes int64) spoolTotals {
	reservedDelta := reservedBytes - a.reservedBytes
	totalDelta := max(reservedBytes, heldBytes) - max(a.reservedBytes, a.heldBytes)
	a.reservedBytes, a.heldBytes = reservedBytes, heldBytes
	return spoolTotals{
		a.share.reservedBytes.Add(reservedDelta), a.share.unreservedBytes.Add(totalDelta - reservedDelta), a.share.budget.usedBytes.Add(totalDelta),
	}
}

// reserveBytes reports whether the node has now reserved at least size. Otherwise nothing has changed.
func (a *SpoolAccount) reserveBytes(size int64) bool {
	previous, nodeLimit := a.reservedBytes, a.share.budget.limitBytes
	if size <= previous {
		return true
	}
	totals := a.setSizes(size, a.heldBytes)
	if totals.reservedBytes <= maxSessionReservedBytes && totals.nodeBytes <= nodeLimit-nodeLimit/unreservedDivisor {
		a.limitPeerReservation(0)
		return true
	}
	a.setSizes(previous, a.heldBytes)
	return false
}

func (a *SpoolAccount) hasReservation() bool { return a.reservedBytes > 0 || a.peerBytes > 0 }

// limitReservation lowers the reservation to at most size.
func (a *SpoolAccount) limitReservation(size int64) {
	if size < a.reservedBytes {
		a.setSizes(size, a.heldBytes)
	}
	a.limitPeerReservation(size)
}

func subtractSmoothing(limitBytes int64) int64 { return limitBytes - limitBytes/smoothingDivisor }

// acquireBlock always succeeds within the node's reservation, and within the transit memory of the peer's.
func (a *SpoolAccount) acquireBlock(isLarge bool) bool {
	totals, nodeLimit := a.setSizes(a.reservedBytes, a.heldBytes+spoolBlockSize), a.share.budget.limitBytes
	if a.heldBytes <= a.reservedBytes {
		return true
	}
	shareLimit := min(maxShareBytes, subtractSmoothing(nodeLimit))
	if isLarge {
		shareLimit = subtractSmoothing(shareLimit)
	}
	if totals.unreservedBytes <= shareLimit && totals.nodeBytes <= subtractSmoothing(nodeLimit) {
		return true
	}
	if !isLarge && totals.unreservedBytes <= shareLimit && totals.nodeBytes <= nodeLimit && a.share.smoothingBytes.Load() < maxSmoothingBytes {
		a.addSmoothingBytes(spoolBlockSize)
		return true
	}
	a.setSizes(a.reservedBytes, a.heldBytes-spoolBlockSize)
	return a.acquireTransitBlock()
}

func (a *SpoolAccount) releaseBlock() {
	if a.usedTransitBytes > 0 {
		a.usedTransitBytes -= spoolBlockSize
	} else {
		a.setSizes(a.reservedBytes, a.heldBytes-spoolBlockSize)
	}
	a.addSmoothingBytes(-min(a.smoothingBytes, spoolBlockSize))
}

func (a *SpoolAccount) addSmoothingBytes(deltaBytes int64) {
	a.smoothingBytes += deltaBytes
	a.share.smoothingBytes.Add(deltaBytes)
}
