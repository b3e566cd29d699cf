package broker

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	memoryCheckInterval = 250 * time.Millisecond
	// memoryShortPercent of the limit in live data leaves the collector room to work.
	memoryShortPercent = 70
)

// manageMemory gives the process's collector its limit, and detects a shortage of memory until ctx ends.
func (b *Broker) manageMemory(ctx context.Context) {
	debug.SetMemoryLimit(int64(b.settings.MemoryLimitMiB) << 20)
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for backoff.Sleep(ctx, memoryCheckInterval) == nil {
		runtimemetrics.Read(samples)
		b.checkMemory(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	}
}

func (b *Broker) checkMemory(liveSize uint64) {
	b.isMemoryShort.Store(liveSize > uint64(b.settings.MemoryLimitMiB)<<20/100*memoryShortPercent)
}
