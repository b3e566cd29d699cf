package session

import "sync/atomic"

const (
	// A session's share is 1/shareDivisor of the limit, so that the last quarter of
	// the budget outlasts 256 sessions that take all they can.
	shareDivisor = 1024
	// minShareBytes is one stream's initial window in each direction.
	minShareBytes = 2 * InitialWindow
)

// MemoryBudget bounds the stream buffers of all sessions of a node. Buffers are
// charged when they are allocated. Above half of the limit a session's buffers and
// windows grow only within its share, and above eleven sixteenths none grows beyond
// InitialWindow. Above three quarters only sessions within their share get streams
// and memory, and at the limit none does. A stream that is refused memory is reset
// with CodeLimit. It is safe for concurrent use. A nil budget is unlimited.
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

// IsShort reports whether sessions above their share are being refused.
func (b *MemoryBudget) IsShort() bool { return b.UsedBytes() >= b.limitBytes/4*3 }

// GetShareBytes returns what a session may hold while the budget is short.
func (b *MemoryBudget) GetShareBytes() int64 { return max(b.limitBytes/shareDivisor, minShareBytes) }

// sessionBudget is one session's use of a MemoryBudget. The engine's driver
// serializes access. With a nil node it is unlimited.
type sessionBudget struct {
	node      *MemoryBudget
	usedBytes int64
}

// limitGrowth returns how much of sessionBytes the session may use in each direction.
// Small sessions grow past the level at which a bridge evicts the largest, so that no
// session can hold the budget at a level where the others are slow and it is safe.
func (b *sessionBudget) limitGrowth(sessionBytes int) int {
	switch {
	case b.node == nil || b.node.UsedBytes() < b.node.limitBytes/2:
		return sessionBytes
	case b.node.UsedBytes() < b.node.limitBytes/16*11:
		return min(sessionBytes, int(b.node.GetShareBytes()/2))
	}
	return 0
}

// hasRoom reports whether the session may take another stream or block.
func (b *sessionBudget) hasRoom() bool {
	return b.node == nil || !b.node.IsShort() || (b.usedBytes < b.node.GetShareBytes() && b.node.UsedBytes() < b.node.limitBytes)
}

// reserveBlock charges one block, or reports false if there is no room for it.
func (b *sessionBudget) reserveBlock() bool {
	if !b.hasRoom() {
		return false
	}
	b.usedBytes += blockSize
	if b.node != nil && b.node.usedBytes.Add(blockSize) > b.node.limitBytes {
		b.releaseBlock()
		return false
	}
	return true
}

func (b *sessionBudget) releaseBlock() {
	b.usedBytes -= blockSize
	if b.node != nil {
		b.node.usedBytes.Add(-blockSize)
	}
}
