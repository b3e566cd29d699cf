//go:build !js

package carrier

import "sync"

// block is a pooled buffer. Idle connections hold none.
type block struct {
	data       [MaxMessageSize]byte
	start, end int
	next       *block
}

var blockPool = sync.Pool{New: func() any { return new(block) }}

// byteQueue is a FIFO of bytes packed into blocks, so that its memory follows
// its length whatever the message sizes were. The zero value is empty.
type byteQueue struct {
	head, tail *block
}

func (q *byteQueue) isEmpty() bool { return q.head == nil }

func (q *byteQueue) write(data []byte) {
	for len(data) > 0 {
		if q.isEmpty() {
			q.head = blockPool.Get().(*block)
			q.tail = q.head
		} else if q.tail.end == len(q.tail.data) {
			q.tail.next = blockPool.Get().(*block)
			q.tail = q.tail.next
		}
		count := copy(q.tail.data[q.tail.end:], data)
		q.tail.end += count
		data = data[count:]
	}
}

func (q *byteQueue) read(buffer []byte) (total int) {
	for total < len(buffer) && !q.isEmpty() {
		head := q.head
		count := copy(buffer[total:], head.data[head.start:head.end])
		head.start += count
		total += count
		if head.start == head.end {
			if q.head = head.next; q.isEmpty() {
				q.tail = nil
			}
			head.start, head.end, head.next = 0, 0, nil
			blockPool.Put(head)
		}
	}
	return total
}
