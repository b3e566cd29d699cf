package tuning

import "time"

const (
	// transitBytes of the node's memory come with each reservation at the peer. All but one block
	// move to the peer in a round trip, which carries the highest rate of a spool at up to 2.5 s.
	transitBytes = 4 * spoolBlockSize
	// Transit memory leaves 1/transitMarginDivisor of the budget to the streams whose windows have not grown.
	transitMarginDivisor = 2 * smoothingDivisor
	// A stream without a reservation leaves 3/borrowMarginDivisor, so that new ones can still reserve.
	borrowMarginDivisor = 2 * transitMarginDivisor
	// maxSpoolRate is the bytes per second that the peer's link must carry for each reservation.
	maxSpoolRate = maxWakeBytes / int64(wakePeriodCount*spoolPeriod/time.Second)
	// A session withholds the credit for 1/peerShrinkDivisor of the reads from a large buffer, which the spool must then move too.
	peerShrinkDivisor = 8
)

// SetPeerFreeBytes sets how much more the session's client will buffer for slow readers.
func (s *SpoolShare) SetPeerFreeBytes(size int64) { s.peerFreeBytes.Store(size) }

// hasPeerSpace reports whether size of the peer's memory is neither used nor reserved.
func (s *SpoolShare) hasPeerSpace(size int64) bool {
	return s.peerReservedBytes.Load()+size <= s.peerFreeBytes.Load()
}

// peerReservation is the part of a SpoolAccount that the session's client covers. It is charged to the node
// as transitBytes. The spool still stays at the node while that has memory, because a user who
// abandons a stream has paid for what the client holds.
type peerReservation struct {
	// peerBytes is 0 without a reservation. movedBytes is the sum of the requests so far.
	peerBytes, movedBytes int64
	// usedTransitBytes are held by the spool in addition to heldBytes.
	usedTransitBytes int64
}

func (r *peerReservation) getUnmovedBytes() int64 { return max(r.peerBytes-r.movedBytes, 0) }

// getPeerBytes returns what the peer must take in place of a spool of size.
func getPeerBytes(size int64) int64 {
	if size == 0 {
		return 0
	}
	return size + (maxFileBytes-size)/peerShrinkDivisor
}

// setPeerSizes reports whether the session's reservations then fit into the peer's free memory.
func (a *SpoolAccount) setPeerSizes(peerBytes, movedBytes int64) bool {
	previous := a.getUnmovedBytes()
	a.peerBytes, a.movedBytes = peerBytes, movedBytes
	return a.share.peerReservedBytes.Add(a.getUnmovedBytes()-previous) <= a.share.peerFreeBytes.Load()
}

// reserveAtPeer is reserveBytes for the memory of the peer, whose link carries capacity bytes per second.
// It replaces a reservation at the node.
func (a *SpoolAccount) reserveAtPeer(size int64, capacity float64) bool {
	previous := a.peerBytes
	if size = getPeerBytes(size); size <= previous {
		return true
	}
	if !a.setPeerSizes(size, a.movedBytes) || !a.hasPeerMargin() || previous == 0 && !a.acquireTransit(capacity) {
		a.setPeerSizes(previous, a.movedBytes)
		return false
	}
	a.setSizes(0, a.heldBytes)
	return true
}

// hasPeerMargin reports whether reservations leave 1/unreservedDivisor of the peer's free memory to the streams
// that have none, such as those whose readers have prefetched. A session's only reservation may take all of it.
func (a *SpoolAccount) hasPeerMargin() bool {
	reservedBytes, freeBytes := a.share.peerReservedBytes.Load(), a.share.peerFreeBytes.Load()
	return reservedBytes == a.getUnmovedBytes() || reservedBytes <= freeBytes-freeBytes/unreservedDivisor
}

func (a *SpoolAccount) acquireTransit(capacity float64) bool {
	budget := a.share.budget
	reservationCount, nodeBytes := a.share.peerReservationCount.Add(1), budget.usedBytes.Add(transitBytes)
	if float64(reservationCount*maxSpoolRate) <= capacity && nodeBytes <= budget.limitBytes-budget.limitBytes/transitMarginDivisor {
		return true
	}
	a.releaseTransit()
	return false
}

// releaseTransit makes the blocks in transit memory ordinary ones.
func (a *SpoolAccount) releaseTransit() {
	a.setSizes(a.reservedBytes, a.heldBytes+a.usedTransitBytes)
	a.usedTransitBytes = 0
	a.share.peerReservationCount.Add(-1)
	a.share.budget.usedBytes.Add(-transitBytes)
}

func (a *SpoolAccount) limitPeerReservation(size int64) {
	if size = getPeerBytes(size); size >= a.peerBytes {
		return
	}
	if a.setPeerSizes(size, a.movedBytes); size == 0 {
		a.releaseTransit()
	}
}

// borrowTransit lets a stream without a reservation use the peer's memory that no other has reserved.
// Its transit memory comes from its own blocks first.
func (a *SpoolAccount) borrowTransit() bool {
	budget, ownBytes := a.share.budget, min(a.heldBytes, transitBytes)
	if a.reservedBytes > 0 || !a.setPeerSizes(a.movedBytes+transitBytes, a.movedBytes) {
		a.setPeerSizes(0, a.movedBytes)
		return false
	}
	a.share.peerReservationCount.Add(1)
	nodeBytes := budget.usedBytes.Add(transitBytes) - ownBytes
	a.setSizes(0, a.heldBytes-ownBytes)
	if a.usedTransitBytes = ownBytes; ownBytes < transitBytes && nodeBytes > budget.limitBytes-budget.limitBytes/borrowMarginDivisor*3 {
		a.limitPeerReservation(0)
	}
	return a.peerBytes > 0
}

func (a *SpoolAccount) acquireTransitBlock() bool {
	if a.peerBytes == 0 && !a.borrowTransit() || a.usedTransitBytes == transitBytes {
		return false
	}
	a.usedTransitBytes += spoolBlockSize
	return true
}

// vacateTransit returns how much more the peer is to take, beside the pendingBytes that it has not taken yet.
// One block stays, so that the stream's own reads do not bypass the spool, whose rate would then be less even.
func (a *SpoolAccount) vacateTransit(pendingBytes int) int {
	size := (a.usedTransitBytes - spoolBlockSize - int64(pendingBytes)) / spoolBlockSize * spoolBlockSize
	if size <= 0 {
		return 0
	}
	excessBytes := size - a.getUnmovedBytes()
	if excessBytes > 0 && !a.share.hasPeerSpace(excessBytes) {
		return 0
	}
	a.setPeerSizes(a.peerBytes, a.movedBytes+size)
	return int(size)
}
