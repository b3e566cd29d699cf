package standby

import (
	"bytes"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// MaxQueueSize holds a round trip of 250 ms at 2 Mbit/s.
	MaxQueueSize = 64 << 10
	// A queue whose oldest datagram has waited for maxQueueDelay takes no large ones beyond
	// MinQueueSize. The session sees the loss and slows down.
	maxQueueDelay = 400 * time.Millisecond
	// TrimStale also removes those that it has, after maxTrimDelay.
	maxTrimDelay = time.Second
	// MinQueueSize holds a flight of the path's handshake, and a session's smallest window.
	MinQueueSize = 4 * (carrier.MaxDatagramSize + carrier.BatchOverhead)
	// A datagram of up to maxSmallSize, such as an acknowledgement, may exceed a limit by smallAllowance.
	maxSmallSize, smallAllowance = 200, 2 << 10
)

// Queue holds the datagrams that wait for a request or a response. The zero value is empty. It is
// not safe for concurrent use.
type Queue struct {
	// BurstSize bytes are taken whatever their delay and the limit of Push.
	BurstSize int

	entries []queueEntry
	size    int
}

type queueEntry struct {
	datagram []byte
	pushTime time.Time
}

// Push copies datagram and returns true, unless the queue is stale or would exceed maxSize bytes.
func (q *Queue) Push(datagram []byte, maxSize int, now time.Time) bool {
	if len(datagram) <= maxSmallSize {
		maxSize += smallAllowance
	} else if q.size > 0 && now.Sub(q.entries[0].pushTime) > maxQueueDelay {
		maxSize = MinQueueSize
	}
	size := q.size + carrier.BatchOverhead + len(datagram)
	if size > max(maxSize, q.BurstSize) {
		return false
	}
	q.entries, q.size = append(q.entries, queueEntry{bytes.Clone(datagram), now}), size
	return true
}

// Pop removes the oldest datagrams that fit in a batch of maxSize bytes, and at least one.
func (q *Queue) Pop(maxSize int) (datagrams [][]byte, batchSize int) {
	datagrams = q.PopWhile(func(datagram []byte) bool {
		size := batchSize + carrier.BatchOverhead + len(datagram)
		if size > maxSize && batchSize > 0 {
			return false
		}
		batchSize = size
		return true
	})
	return datagrams, batchSize
}

// PopWhile removes the oldest datagrams until isTaken returns false.
func (q *Queue) PopWhile(isTaken func(datagram []byte) bool) (datagrams [][]byte) {
	for _, entry := range q.entries {
		if !isTaken(entry.datagram) {
			break
		}
		datagrams, q.size = append(datagrams, entry.datagram), q.size-carrier.BatchOverhead-len(entry.datagram)
	}
	q.entries = slices.Delete(q.entries, 0, len(datagrams))
	if q.size == 0 {
		q.entries = nil
	}
	return datagrams
}

// GetSize returns the size of a batch with all datagrams.
func (q *Queue) GetSize() int { return q.size }

// TrimStale gives a stale queue the limit that Push has for one. It keeps the oldest large
// datagrams, which the receiver needs first, and returns how many it has dropped.
func (q *Queue) TrimStale(now time.Time) (droppedCount int) {
	if q.size <= max(MinQueueSize, q.BurstSize) || now.Sub(q.entries[0].pushTime) <= maxTrimDelay {
		return 0
	}
	largeSize := 0
	q.entries = slices.DeleteFunc(q.entries, func(entry queueEntry) bool {
		if len(entry.datagram) <= maxSmallSize {
			return false
		}
		size := carrier.BatchOverhead + len(entry.datagram)
		if largeSize += size; largeSize > MinQueueSize {
			q.size, droppedCount = q.size-size, droppedCount+1
		}
		return largeSize > MinQueueSize
	})
	return droppedCount
}
