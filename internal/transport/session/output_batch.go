package session

import "sync"

// batchPool is an allocation cache, so that an idle path holds no buffer.
var batchPool = sync.Pool{New: func() any { return new(outputBatch) }}

// outputBatch holds encoded frames that wait for a path's connection. It is
// divided into writes, each of which becomes one TLS record.
type outputBatch struct {
	data []byte
	// boundaries holds the start of every write except the first.
	boundaries []int
}

// startFrame begins a new write unless a frame with payloadSize bytes fits in
// the current one. Headers alone never start a write below maxFrameSize.
func (b *outputBatch) startFrame(payloadSize, writeSize int) {
	currentSize := len(b.data)
	if count := len(b.boundaries); count > 0 {
		currentSize -= b.boundaries[count-1]
	}
	if currentSize > 0 && currentSize+payloadSize > min(writeSize+frameSlack, maxFrameSize-maxHeaderSize) {
		b.boundaries = append(b.boundaries, len(b.data))
	}
}

// frameSlack is the room in a write for acknowledgements beside a full payload.
const frameSlack = 128

// iterateWrites yields the writes in order.
func (b *outputBatch) iterateWrites(yield func([]byte) bool) {
	start := 0
	for _, end := range b.boundaries {
		if !yield(b.data[start:end]) {
			return
		}
		start = end
	}
	yield(b.data[start:])
}

func (b *outputBatch) release() {
	b.data, b.boundaries = b.data[:0], b.boundaries[:0]
	batchPool.Put(b)
}
