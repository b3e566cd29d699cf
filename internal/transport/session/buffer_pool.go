package session

import (
	"cmp"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/transport/wire"
)

const (
	// The last 1/initialReserveDivisor of a strict pool is only for buffers within InitialWindow.
	initialReserveDivisor = 3
	// A stream of a strict pool may always buffer 1/baseWindowDivisor of what is free, up to InitialWindow.
	baseWindowDivisor = 32
)

// BufferPool bounds what streams buffer beyond InitialWindow in each direction, or beyond one block if it
// is strict. Unlike a MemoryBudget it never refuses or resets a stream. It is safe for concurrent use.
type BufferPool struct {
	// Buffers grow beyond InitialWindow up to growthLimitBytes. limitBytes is 0 unless the pool is strict.
	growthLimitBytes, limitBytes int64
	// uncountedBlockCount positions at the start of each buffer are outside the pool.
	uncountedBlockCount int
	usedBytes           atomic.Int64
	// freeSpoolBytes is separate memory, for what Session.GrantSpool admits.
	freeSpoolBytes atomic.Int64
}

// NewBufferPool returns a pool of limitBytes. Zero selects the default of Limits.SessionBufferBytes.
func NewBufferPool(limitBytes int) *BufferPool {
	return &BufferPool{growthLimitBytes: int64(cmp.Or(limitBytes, defaultSessionBufferBytes)), uncountedBlockCount: initialBlockCount}
}

// NewStrictBufferPool returns a strict pool of limitBytes. Once it is full, a stream moves smallCopyBufferSize per round trip.
func NewStrictBufferPool(limitBytes int) *BufferPool {
	return &BufferPool{growthLimitBytes: int64(limitBytes - limitBytes/initialReserveDivisor), limitBytes: int64(limitBytes), uncountedBlockCount: 1}
}

// AddSpoolBytes gives Session.GrantSpool size bytes beyond the pool's limit.
func (p *BufferPool) AddSpoolBytes(size int) { p.freeSpoolBytes.Add(int64(size)) }

// GetFreeSpoolBytes returns how many of those are unused. A nil pool has none.
func (p *BufferPool) GetFreeSpoolBytes() int64 {
	if p == nil {
		return 0
	}
	return max(p.freeSpoolBytes.Load(), 0)
}

func (p *BufferPool) isStrict() bool { return p.limitBytes > 0 }

// getFreeBytes returns the memory for buffers beyond InitialWindow.
func (p *BufferPool) getFreeBytes() int64 { return max(p.growthLimitBytes-p.usedBytes.Load(), 0) }

// getBaseWindow returns what a stream may buffer at any rate.
func (p *BufferPool) getBaseWindow() int {
	if !p.isStrict() {
		return InitialWindow
	}
	return int(min(max((p.limitBytes-p.usedBytes.Load())/baseWindowDivisor, blockSize), InitialWindow))
}

// isExhausted reports whether a stream gets credit only within its uncounted block.
func (p *BufferPool) isExhausted() bool { return p.getBaseWindow() == blockSize }

// admitsData reports whether a stream that has read up to readOffset may store data up to end.
// Windows are granted against the memory in use, so their sum can exceed the pool.
func (p *BufferPool) admitsData(readOffset, end wire.Offset) bool {
	if end > readOffset+InitialWindow {
		return p.getFreeBytes() > 0
	}
	return !p.isStrict() || end <= getBlockEnd(readOffset) || p.usedBytes.Load() < p.limitBytes
}

func getBlockEnd(offset wire.Offset) wire.Offset { return (offset/blockSize + 1) * blockSize }
