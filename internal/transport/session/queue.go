package session

// queue is a FIFO ring buffer. The zero value is empty.
type queue[T any] struct {
	// The length of items is zero or a power of two.
	items       []T
	head, count int
}

// retainedQueueSize is the largest capacity that an empty queue keeps, so that
// an idle session does not hold the memory of its last burst.
const retainedQueueSize = 8

// get returns the item at index, counted from the oldest. The pointer is valid
// until the next push or pop.
func (q *queue[T]) get(index int) *T { return &q.items[(q.head+index)&(len(q.items)-1)] }

func (q *queue[T]) push(item T) {
	if q.count == len(q.items) {
		items := make([]T, max(2, 2*q.count))
		size := copy(items, q.items[q.head:])
		copy(items[size:], q.items[:q.head])
		q.items, q.head = items, 0
	}
	*q.get(q.count) = item
	q.count++
}

func (q *queue[T]) pop() T {
	var item T
	item, q.items[q.head] = q.items[q.head], item
	q.head = (q.head + 1) & (len(q.items) - 1)
	q.count--
	if q.count == 0 && len(q.items) > retainedQueueSize {
		*q = queue[T]{}
	}
	return item
}
