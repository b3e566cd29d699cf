package session

import "sync"

// blockSize is the unit of allocation of stream buffers.
const blockSize = 8 << 10

type block [blockSize]byte

// blockPool is an allocation cache and carries no state between sessions:
// only bytes that were written to a block are read from it.
var blockPool = sync.Pool{New: func() any { return new(block) }}

// blockBuffer stores bytes by stream offset. Blocks are allocated on write, so
// gaps and an empty buffer cost nothing. The caller tracks which bytes are valid.
type blockBuffer struct {
	budget *sessionBudget
	// blocks holds consecutive blocks from number firstBlock; nil is a gap.
	blocks     queue[*block]
	firstBlock uint64
}

// writeAt stores data at offset, which must not have been discarded. It returns
// less than len(data) if the budget is exhausted.
func (b *blockBuffer) writeAt(data []byte, offset uint64) int {
	size := 0
	for size < len(data) {
		position := offset + uint64(size)
		index := int(position/blockSize - b.firstBlock)
		for b.blocks.count <= index {
			b.blocks.push(nil)
		}
		target := b.blocks.get(index)
		if *target == nil {
			if !b.budget.reserveBlock() {
				break
			}
			*target = blockPool.Get().(*block)
		}
		size += copy((*target)[position%blockSize:], data[size:])
	}
	return size
}

// appendRange appends the stored bytes [start, end) to output.
func (b *blockBuffer) appendRange(output []byte, start, end uint64) []byte {
	for start < end {
		data := (*b.blocks.get(int(start/blockSize - b.firstBlock)))[start%blockSize:]
		data = data[:min(uint64(len(data)), end-start)]
		output = append(output, data...)
		start += uint64(len(data))
	}
	return output
}

// retainRange frees the blocks outside [start, end). Bytes below start can no
// longer be written.
func (b *blockBuffer) retainRange(start, end uint64) {
	for b.blocks.count > 0 && (start == end || b.firstBlock < start/blockSize) {
		b.freeBlock(b.blocks.pop())
		b.firstBlock++
	}
	b.firstBlock = start / blockSize
	for index := b.blocks.count - 1; index >= 0 && (b.firstBlock+uint64(index))*blockSize >= end; index-- {
		b.freeBlock(*b.blocks.get(index))
		*b.blocks.get(index) = nil
		b.blocks.count--
	}
}

func (b *blockBuffer) freeBlock(unused *block) {
	if unused != nil {
		blockPool.Put(unused)
		b.budget.releaseBlock()
	}
}
