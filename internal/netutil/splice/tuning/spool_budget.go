package tuning

import "sync/atomic"

const (
	// fileSpoolBytes is what a file of 50 MB needs at 32 kbit/s behind the largest window.
	fileSpoolBytes = 44_000_000
	maxShareBytes  = 128 << 20
	// The last 1/reserveDivisor of a share is for streams whose windows have not grown. That of the
	// budget also needs a session below minShareBytes, which evens out the reads of several streams.
	reserveDivisor = 8
	minShareBytes  = 1 << 20
	// New windows are small once 1/headroomDivisor of the budget is left for the spools of earlier ones.
	headroomDivisor = 3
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

// UsedBytes returns the size of all spools.
func (b *SpoolBudget) UsedBytes() int64 { return b.usedBytes.Load() }

// AddExternalBytes changes UsedBytes by the spools of other processes that share the limit. deltaBytes may be negative.
func (b *SpoolBudget) AddExternalBytes(deltaBytes int64) { b.usedBytes.Add(deltaBytes) }

// NewShare returns the share of one session, which is at most maxShareBytes.
func (b *SpoolBudget) NewShare() *SpoolShare {
	return &SpoolShare{budget: b, limitBytes: min(maxShareBytes, subtractReserve(b.limitBytes))}
}

// SpoolShare bounds the spools of one session. It is safe for concurrent use.
type SpoolShare struct {
	budget     *SpoolBudget
	limitBytes int64
	usedBytes  atomic.Int64
}

func subtractReserve(limitBytes int64) int64 { return limitBytes - limitBytes/reserveDivisor }

// hasHeadroom reports whether one more stream may come to depend on a spool.
func (s *SpoolShare) hasHeadroom() bool {
	return subtractReserve(s.limitBytes)-s.usedBytes.Load() >= fileSpoolBytes &&
		s.budget.limitBytes-s.budget.UsedBytes() >= max(s.budget.limitBytes/headroomDivisor, fileSpoolBytes)
}

func (s *SpoolShare) reserveBlock(hasWindowGrown bool) bool {
	shareBytes, nodeBytes := s.usedBytes.Add(spoolBlockSize), s.budget.usedBytes.Add(spoolBlockSize)
	shareLimit, nodeLimit := s.limitBytes, s.budget.limitBytes
	if hasWindowGrown {
		shareLimit = subtractReserve(shareLimit)
	}
	if hasWindowGrown || shareBytes > minShareBytes {
		nodeLimit = subtractReserve(nodeLimit)
	}
	if shareBytes <= shareLimit && nodeBytes <= nodeLimit {
		return true
	}
	s.releaseBlock()
	s.budget.handleRefusal()
	return false
}

func (s *SpoolShare) releaseBlock() {
	s.usedBytes.Add(-spoolBlockSize)
	s.budget.usedBytes.Add(-spoolBlockSize)
}
