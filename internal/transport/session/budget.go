package session

import (
	"cmp"
	"sync/atomic"
)

const (
	// A session's share is 1/shareDivisor of the limit, so that the last quarter of
	// the budget outlasts 256 sessions that take all they can.
	shareDivisor = 1024
	// minShareBytes is one stream's initial window in each direction.
	minShareBytes = 2 * InitialWindow
	// maxReserveBlocks of a session's buffers may each hold one block beyond its share.
	// That lets a stream whose reader keeps up go on beside those that hold the share.
	maxReserveBlocks = 16
	// The first guaranteedBlocks of them may exceed even the node's limit, so that no number
	// of other sessions can stop a session.
	guaranteedBlocks = 2
)

// MemoryBudget bounds the stream buffers of all sessions of a node. Buffers are
// charged when they are allocated. Above half of the limit a session's buffers and
// windows grow only within its share. Above three quarters only sessions within their
// share get streams and memory, and at the limit each has two blocks. A stream that is refused
// memory waits: its writer blocks, and its peer is told to pause. It is safe for
// concurrent use. A nil budget is unlimited.
type MemoryBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// NewMemoryBudget returns a budget of limitBytes.
func NewMemoryBudget(limitBytes int64) *MemoryBudget {
	return &MemoryBudget{limitBytes: limitBytes}
}

// UsedBytes returns the size of the allocated buffers.
func (b *MemoryBudget) UsedBytes() int64 { return b.usedBytes.Load() }

// AddExternalBytes changes UsedBytes by the buffers of other processes that share the
// limit. deltaBytes may be negative.
func (b *MemoryBudget) AddExternalBytes(deltaBytes int64) { b.usedBytes.Add(deltaBytes) }

// IsShort reports whether sessions above their share are being refused.
func (b *MemoryBudget) IsShort() bool { return b.UsedBytes() >= b.limitBytes/4*3 }

// GetShareBytes returns what a session may hold while the budget is short.
func (b *MemoryBudget) GetShareBytes() int64 { return max(b.limitBytes/shareDivisor, minShareBytes) }

// sessionBudget is one session's use of a MemoryBudget and a BufferPool. The engine's
// driver serializes access. With a nil node it refuses nothing.
type sessionBudget struct {
	node         *MemoryBudget
	pool         *BufferPool
	usedBytes    int64
	reserveCount int
	// busyReserveCount is the part of reserveCount that went to streams with a busy reader.
	busyReserveCount int
}

// hasBusyReserve reports whether a stream with a busy reader may take a reserve block.
func (b *sessionBudget) hasBusyReserve() bool {
	return b.node != nil && b.busyReserveCount < maxReserveBlocks/2 && b.node.UsedBytes()+blockSize <= b.node.limitBytes
}

func newSessionBudget(config *Config) *sessionBudget {
	return &sessionBudget{node: config.Budget, pool: cmp.Or(config.Pool, NewBufferPool(config.Limits.SessionBufferBytes))}
}

// getGrowthAllowance returns how much more the session's streams may buffer beyond InitialWindow.
func (b *sessionBudget) getGrowthAllowance() int {
	allowance := b.pool.getFreeBytes()
	if b.isContended() {
		allowance = min(allowance, max(b.node.GetShareBytes()-b.usedBytes, 0))
	}
	return int(allowance)
}

func (b *sessionBudget) isContended() bool {
	return b.node != nil && b.node.UsedBytes() >= b.node.limitBytes/2
}

// isOverShare reports whether the session holds memory that others need.
func (b *sessionBudget) isOverShare() bool {
	return b.isContended() && b.usedBytes > b.node.GetShareBytes()
}

// hasCapacity reports whether the session may take another stream or block.
func (b *sessionBudget) hasCapacity() bool {
	return b.node == nil || !b.node.IsShort() || (b.usedBytes < b.node.GetShareBytes() && b.node.UsedBytes() < b.node.limitBytes)
}

// charge takes size bytes, unless the node has reached its limit and they are not guaranteed.
func (b *sessionBudget) charge(size int, isGuaranteed bool) bool {
	b.usedBytes += int64(size)
	if b.node != nil && b.node.usedBytes.Add(int64(size)) > b.node.limitBytes && !isGuaranteed {
		b.release(size)
		return false
	}
	return true
}

func (b *sessionBudget) release(size int) {
	b.usedBytes -= int64(size)
	if b.node != nil {
		b.node.usedBytes.Add(-int64(size))
	}
}
