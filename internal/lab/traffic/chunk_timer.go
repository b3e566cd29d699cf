package traffic

import (
	"sync"
	"time"
)

// chunkTimer reports the latency of each chunk that reaches the application. It does nothing if onChunk is nil.
type chunkTimer struct {
	chunkSize int64
	onChunk   func(latency time.Duration)

	// mutex guards the fields below. startTimes begins with the chunk at offset.
	mutex      sync.Mutex
	offset     int64
	startTimes []time.Time
}

func (c *chunkTimer) startChunk(startTime time.Time) {
	if c.onChunk == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startTimes = append(c.startTimes, startTime)
}

// endChunks reports the chunks that lie within the first receivedBytes.
func (c *chunkTimer) endChunks(receivedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.startTimes) > 0 && c.offset+c.chunkSize <= receivedBytes {
		c.onChunk(time.Since(c.startTimes[0]))
		c.offset, c.startTimes = c.offset+c.chunkSize, c.startTimes[1:]
	}
}
