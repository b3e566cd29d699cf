package session

import (
	"sync"

	"pathfrost.org/pathfrost/internal/transport/container"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

const (
	// blockSize is the unit of allocation of stream buffers.
	blockSize = 8 << 10
	// The first initialBlockCount positions of a buffer hold an unaligned InitialWindow.
	initialBlockCount = InitialWindow/blockSize + 1
)

type block [blockSize]byte

// blockPool is an allocation cache and carries no state between sessions:
// only bytes that were written to a block are read from it.
var blockPool = sync.Pool{New: func() any { return new(block) }}

// blockBuffer stores bytes by stream offset. Blocks are allocated on write, so
// gaps and an empty buffer cost nothing. The caller tracks which bytes are valid.
type blockBuffer struct {
	budget *sessionBudget
	// blocks holds consecutive blocks from number firstBlock; nil is a gap.
	blocks     container.Queue[*block]
	firstBlock wire.Offset
	// hasReserve is set from when the buffer takes a reserve block until it frees any.
	hasReserve bool
	// isBusyReserve is set while that block counts in busyReserveCount.
	isBusyReserve bool
	// spoolBlockCount positions at the start of the buffer take the pool's spool memory.
	spoolBlockCount int
}

// writeAt stores data at offset, which must not have been discarded. It returns less than
// len(data) if the budget is exhausted. isBlocking says that the stream cannot go on
// without these bytes, which entitles them to a reserve block.
func (b *blockBuffer) writeAt(data []byte, offset wire.Offset, isBlocking bool) int {
	size := 0
	for size < len(data) {
		position := offset + wire.Offset(size)
		index := int(position/blockSize - b.firstBlock)
		for b.blocks.Len() <= index {
			b.blocks.Push(nil)
		}
		target := b.blocks.At(index)
		if *target == nil {
			if !b.chargeBlock(isBlocking) {
				break
			}
			*target = blockPool.Get().(*block)
			b.chargePool(index, blockSize)
		}
		size += copy((*target)[position%blockSize:], data[size:])
	}
	return size
}

func (b *blockBuffer) chargeBlock(isBlocking bool) bool {
	if b.budget.hasCapacity() && b.budget.charge(blockSize, false) {
		return true
	}
	if !isBlocking || b.hasReserve || b.budget.reserveCount >= maxReserveBlocks || !b.budget.charge(blockSize, b.budget.reserveCount-b.budget.busyReserveCount < guaranteedBlocks) {
		return false
	}
	b.hasReserve = true
	b.budget.reserveCount++
	return true
}

// appendRange appends the stored bytes [start, end) to output.
func (b *blockBuffer) appendRange(output []byte, start, end wire.Offset) []byte {
	for start < end {
		data := (*b.blocks.At(int(start/blockSize - b.firstBlock)))[start%blockSize:]
		data = data[:min(wire.Offset(len(data)), end-start)]
		output = append(output, data...)
		start += wire.Offset(len(data))
	}
	return output
}

// retainRange frees the blocks outside [start, end). Bytes below start can no
// longer be written.
func (b *blockBuffer) retainRange(start, end wire.Offset) {
	for b.blocks.Len() > 0 && (start == end || b.firstBlock < start/blockSize) {
		b.chargePool(b.countUnpooledBlocks(), -blockSize)
		b.freeBlock(b.blocks.Pop())
		b.firstBlock++
	}
	b.firstBlock = start / blockSize
	for b.blocks.Len() > 0 && (b.firstBlock+wire.Offset(b.blocks.Len()-1))*blockSize >= end {
		b.chargePool(b.blocks.Len()-1, -blockSize)
		b.freeBlock(b.blocks.PopNewest())
	}
}

func (b *blockBuffer) countUnpooledBlocks() int {
	return b.budget.pool.uncountedBlockCount + b.spoolBlockCount
}

// chargePool adds size to the pool's use, if the block at index counts against it.
func (b *blockBuffer) chargePool(index int, size int64) {
	if index >= b.countUnpooledBlocks() && index < b.blocks.Len() && *b.blocks.At(index) != nil {
		b.budget.pool.usedBytes.Add(size)
	}
}

func (b *blockBuffer) freeBlock(unused *block) {
	if unused == nil {
		return
	}
	blockPool.Put(unused)
	b.budget.release(blockSize)
	if b.hasReserve {
		b.hasReserve = false
		b.budget.reserveCount--
	}
	if b.isBusyReserve {
		b.isBusyReserve = false
		b.budget.busyReserveCount--
	}
}
