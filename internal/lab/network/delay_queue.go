package network

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// DelayQueue is one direction of a link for load generators, whose peers have no namespace.
// It delays and drops items as the link would their packets, and has no goroutine while it is empty.
type DelayQueue[T any] struct {
	deliver func(items []T)

	// mutex guards the fields below. An item stays in items until deliver has returned.
	mutex    sync.Mutex
	shaper   *Shaper
	items    []T
	dueTimes []time.Time
	timer    *time.Timer
}

// NewDelayQueue returns a queue that passes the items that are due to deliver, in order and one batch at a time.
func NewDelayQueue[T any](link Link, direction Direction, seed uint64, deliver func(items []T)) *DelayQueue[T] {
	q := &DelayQueue[T]{deliver: deliver, shaper: NewShaper(link, direction, rand.New(rand.NewPCG(seed, 0)))}
	q.timer = time.AfterFunc(time.Hour, q.deliverDueItems)
	q.timer.Stop()
	return q
}

// Send queues item as an IP packet of size bytes that is sent at now, or returns false if that is lost.
func (q *DelayQueue[T]) Send(now time.Time, size int, item T) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	dueTime, isDelivered := q.shaper.Schedule(now, size)
	if isDelivered {
		q.appendLocked(dueTime, item)
	}
	return isDelivered
}

// Append queues item behind the others, without delay or loss of its own.
func (q *DelayQueue[T]) Append(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appendLocked(time.Now(), item)
}

func (q *DelayQueue[T]) appendLocked(dueTime time.Time, item T) {
	q.items, q.dueTimes = append(q.items, item), append(q.dueTimes, dueTime)
	if len(q.items) == 1 {
		q.timer.Reset(time.Until(dueTime))
	}
}

func (q *DelayQueue[T]) deliverDueItems() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	dueCount, now := 0, time.Now()
	for dueCount < len(q.dueTimes) && !q.dueTimes[dueCount].After(now) {
		dueCount++
	}
	if due := q.items[:dueCount:dueCount]; dueCount > 0 {
		q.mutex.Unlock()
		q.deliver(due)
		q.mutex.Lock()
	}
	q.items, q.dueTimes = slices.Delete(q.items, 0, dueCount), slices.Delete(q.dueTimes, 0, dueCount)
	if len(q.items) > 0 {
		q.timer.Reset(time.Until(q.dueTimes[0]))
	}
}
