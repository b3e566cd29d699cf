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
	// MinQueueSize holds a flight of the path's handshake.
	MinQueueSize = 4 * (carrier.MaxDatagramSize + carrier.BatchOverhead)
	// A datagram of up to maxSmallSize, such as an acknowledgement, may exceed a limit by smallAllowance.
	maxSmallSize, smallAllowance = 200, 2 << 10
)

// Queue holds the datagrams that wait for a request or a response. The zero value is empty. It is
// not safe for concurrent use.
type Queue struct {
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
	if size > maxSize {
		return false
	}
	q.entries, q.size = append(q.entries, queueEntry{bytes.Clone(datagram), now}), size
	return true
}

// Pop removes the oldest datagrams that fit in a batch of maxSize bytes, and at least one.
func (q *Queue) Pop(maxSize int) (datagrams [][]byte, batchSize int) {
	for _, entry := range q.entries {
		size := batchSize + carrier.BatchOverhead + len(entry.datagram)
		if size > maxSize && batchSize > 0 {
			break
		}
		datagrams, batchSize = append(datagrams, entry.datagram), size
	}
	q.entries, q.size = slices.Delete(q.entries, 0, len(datagrams)), q.size-batchSize
	if q.size == 0 {
		q.entries = nil
	}
	return datagrams, batchSize
}

// GetSize returns the size of a batch with all datagrams.
func (q *Queue) GetSize() int { return q.size }
