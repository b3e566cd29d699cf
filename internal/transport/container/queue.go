// Package container has the two data structures that the transport's packages share.
package container

// Queue is a FIFO ring buffer. The zero value is empty.
type Queue[T any] struct {
	// The length of items is zero or a power of two.
	items       []T
	head, count int
}

// retainedQueueSize is the largest capacity that an empty queue keeps, so that
// an idle session does not hold the memory of its last burst.
const retainedQueueSize = 8

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.count }

// At returns the item at index, counted from the oldest. The pointer is valid
// until the next Push or Pop.
func (q *Queue[T]) At(index int) *T { return &q.items[(q.head+index)&(len(q.items)-1)] }

// Push appends item.
func (q *Queue[T]) Push(item T) {
	if q.count == len(q.items) {
		items := make([]T, max(2, 2*q.count))
		size := copy(items, q.items[q.head:])
		copy(items[size:], q.items[:q.head])
		q.items, q.head = items, 0
	}
	*q.At(q.count) = item
	q.count++
}

// Pop removes and returns the oldest item.
func (q *Queue[T]) Pop() T {
	var item T
	item, q.items[q.head] = q.items[q.head], item
	q.head = (q.head + 1) & (len(q.items) - 1)
	q.count--
	if q.count == 0 && len(q.items) > retainedQueueSize {
		*q = Queue[T]{}
	}
	return item
}

// PopNewest removes and returns the newest item.
func (q *Queue[T]) PopNewest() T {
	var item T
	q.count--
	item, *q.At(q.count) = *q.At(q.count), item
	return item
}
