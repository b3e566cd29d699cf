package broker

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	memoryCheckInterval = 250 * time.Millisecond
	// memoryShortPercent of the limit in live data leaves the collector room to work.
	memoryShortPercent = 70
	// The collector's headroom is a power of two times minGCPercent: small while
	// polls only wait, and enough for gcInterval of allocation under load. Each
	// cycle scans every held poll, so their frequency sets the collector's cost.
	minGCPercent = 50
	maxGCPercent = 800
	gcInterval   = 500 * time.Millisecond
)

// manageMemory paces the process's collector and detects a shortage of memory,
// until ctx ends.
func (b *Broker) manageMemory(ctx context.Context) {
	debug.SetMemoryLimit(int64(b.settings.MemoryLimitMiB) << 20)
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	ticker := time.NewTicker(memoryCheckInterval)
	defer ticker.Stop()
	var lastAllocatedSize uint64
	for currentPercent := 0; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		runtimemetrics.Read(samples)
		liveSize, allocatedSize := samples[0].Value.Uint64()+samples[1].Value.Uint64(), samples[2].Value.Uint64()
		b.checkMemory(liveSize)
		headroom := (allocatedSize - lastAllocatedSize) * uint64(gcInterval/memoryCheckInterval)
		lastAllocatedSize = allocatedSize
		// Halving at most once per tick keeps a pause in the load from starting a cycle.
		percent := max(currentPercent/2, minGCPercent)
		for percent < maxGCPercent && liveSize*uint64(percent)/100 < headroom {
			percent *= 2
		}
		if percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}

func (b *Broker) checkMemory(liveSize uint64) {
	b.isMemoryShort.Store(liveSize > uint64(b.settings.MemoryLimitMiB)<<20/100*memoryShortPercent)
}
