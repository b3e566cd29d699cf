package broker

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	memoryCheckInterval = 250 * time.Millisecond
	// memoryShortPercent of the limit in live data leaves the collector room to work.
	memoryShortPercent = 70
	// minPollsPerMiB of the limit are held however short memory is, since only relays end the retries
	// of the sessions that fill it. At 1 KiB each, without the connection, that is an eighth of the limit.
	minPollsPerMiB = 128
	// connectionBudgetDivisor gives the share of the limit for connections.
	connectionBudgetDivisor = 4
	// budgetShortPercent of that share leaves room for offers and responses. At 100% a front's
	// connection is closed, with every request that it carries.
	budgetShortPercent = 75
	// In overload, refusals allocate so much that the collector takes a seventh of the CPU time at idleGCPercent, which
	// is Go's default. The memory limit applies at either. journal/overload-curves.md has the measurements.
	idleGCPercent, busyGCPercent = 100, 400
	// fullTablesLimitMiB is the least limit that holds every table at its full bound.
	fullTablesLimitMiB = 1024
)

// getTableDivisor returns the factor by which the tables' bounds are lowered to fit the memory limit.
func (c Config) getTableDivisor() int { return (fullTablesLimitMiB-1)/c.MemoryLimitMiB + 1 }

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

// isPollShareFull reports whether the held polls have their minimum share of memory. It takes the mutex.
func (b *Broker) isPollShareFull() bool {
	pollCount := 0
	for _, count := range b.getStats().RelayCount {
		pollCount += count
	}
	return pollCount >= b.settings.MemoryLimitMiB*minPollsPerMiB
}

// lacksMemory reports whether a request of the given type is refused for a shortage of memory, unless it is a resume.
func (b *Broker) lacksMemory(requestType signaling.RequestType) bool {
	if requestType == signaling.TypePoll || requestType == signaling.TypeRegistration {
		return (b.isMemoryShort.Load() || b.isConnectionBudgetShort()) && b.isPollShareFull()
	}
	return b.isMemoryShort.Load()
}

func (b *Broker) isConnectionBudgetShort() bool {
	usage := b.connectionBudget.GetUsage()
	return usage.UsedBytes*100 > usage.LimitBytes*budgetShortPercent
}
