package session

import "sync/atomic"

// MemoryBudget bounds the stream buffers of all sessions of a node. Buffers are
// charged when they are allocated. Above half of the limit no buffer or window
// grows beyond InitialWindow; above three quarters new streams are rejected; at
// the limit a stream that needs memory is reset with CodeLimit. It is safe for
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

func (b *MemoryBudget) allowsGrowth() bool { return b == nil || b.UsedBytes() < b.limitBytes/2 }

func (b *MemoryBudget) allowsStream() bool { return b == nil || b.UsedBytes() < b.limitBytes/4*3 }

// reserveBlock charges one block, or reports false at the limit.
func (b *MemoryBudget) reserveBlock() bool {
	if b != nil && b.usedBytes.Add(blockSize) > b.limitBytes {
		b.releaseBlock()
		return false
	}
	return true
}

func (b *MemoryBudget) releaseBlock() {
	if b != nil {
		b.usedBytes.Add(-blockSize)
	}
}
