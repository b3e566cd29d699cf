package bridge

import (
	"runtime/metrics"
	"sync/atomic"
)

// Work is refused in order of its value, so that a full node still lets its
// existing sessions resume. Each value is a percentage of descriptors or memory.
const (
	// refusedConnectionThreshold applies to keeping a refused connection open, which must not cause the refusal of a stream.
	refusedConnectionThreshold = 50
	// extraStreamThreshold applies to a session with over fairStreamCount streams,
	// so that a few sessions cannot fill the node.
	extraStreamThreshold = 70
	newSessionThreshold  = 80
	newStreamThreshold   = 90
	carrierThreshold     = 100
)

// maxCarriersPerSession is a client's four matches, and four lost ones whose end this node has not seen.
const maxCarriersPerSession = 8

// fairStreamCount is more than a browser keeps open for ordinary use.
const fairStreamCount = 64

// reservedDescriptors covers listeners, node links and files.
const reservedDescriptors = 512

// Connections without a valid token may hold an eighth of the descriptors, and at
// most maxPendingConnections, which is several seconds of the largest surge. So may refused ones.
const (
	pendingDescriptorDivisor = 8
	maxPendingConnections    = 8192
)

// Established sessions allocate little, so garbage gets less room than Go's default of
// maxGCPercent. A small heap keeps minGarbageBytes, about what 200 TLS handshakes allocate.
const (
	minGCPercent, maxGCPercent = 40, 100
	minGarbageBytes            = 24 << 20
	// An overloaded node trades memory for CPU time, within its memory limit.
	overloadedGCPercent = 200
)

// capacity tracks the descriptors and memory that admission depends on.
type capacity struct {
	descriptorLimit, memoryLimit int64
	// descriptorCount counts relays' connections and destination sockets.
	descriptorCount atomic.Int64
	// otherMemoryBytes is held by the node's other generations, which share memoryLimit.
	memoryBytes, otherMemoryBytes atomic.Int64
}

func newCapacity(openFileLimit, memoryLimit int64) *capacity {
	return &capacity{descriptorLimit: openFileLimit - min(reservedDescriptors, openFileLimit/4), memoryLimit: memoryLimit}
}

func (c *capacity) getMaxPendingCount() int64 {
	return min(c.descriptorLimit/pendingDescriptorDivisor+1, maxPendingConnections)
}

// getUsedPercent returns the use of the scarcer resource.
func (c *capacity) getUsedPercent() int {
	return max(c.getDescriptorPercent(), int(100*c.getMemoryBytes()/c.memoryLimit))
}

func (c *capacity) getDescriptorPercent() int {
	return int(100 * c.descriptorCount.Load() / c.descriptorLimit)
}

func (c *capacity) getMemoryBytes() int64 { return c.memoryBytes.Load() + c.otherMemoryBytes.Load() }

// acquireDescriptor counts one more descriptor, which the caller releases
// whatever the result, and reports whether use was below threshold.
func (c *capacity) acquireDescriptor(threshold int) (isAdmitted bool) {
	isAdmitted = c.getUsedPercent() < threshold
	c.descriptorCount.Add(1)
	return isAdmitted
}

func (c *capacity) releaseDescriptor() { c.descriptorCount.Add(-1) }

func (c *capacity) getGCPercent() int {
	return int(min(max(100*minGarbageBytes/max(c.memoryBytes.Load(), 1), minGCPercent), maxGCPercent))
}

// sampleMemory ignores garbage, which the runtime's memory limit makes it collect.
func (c *capacity) sampleMemory() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	c.memoryBytes.Store(int64(samples[0].Value.Uint64() + samples[1].Value.Uint64()))
}
