package brokerload

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/lab/scenario"
)

const (
	// hostHeapSize is the heap for each simulated relay or session: about five times its live data.
	hostHeapSize = 48 << 10
	// offerHeapSize covers a surge client, or a second of a benchmark's offers.
	offerHeapSize = 12 << 10
	// tlsHeapFactor allows for each host's own connection.
	tlsHeapFactor = 16
	minHeapSize   = 256 << 20
	maxHeapSize   = 16 << 30
)

// estimateHeapSize returns the memory that one generator uses at most.
func (s *Scenario) estimateHeapSize(options GeneratorOptions) int {
	g, size := generator{scenario: s, options: options}, 0
	if g.hasSessions() || s.Clients.Count == 0 {
		size += hostHeapSize * (s.Relays.Count + s.Clients.Count) / g.countSessionShards()
	}
	for _, event := range s.Timeline {
		clientCount := event.ReturningClients
		if event.action == scenario.Arrive {
			clientCount = event.Count
		}
		size += offerHeapSize * (g.getSurgeShare(clientCount) + event.PerSecond)
	}
	if s.Transport == transportTLS {
		size *= tlsHeapFactor
	}
	return min(minHeapSize+size, maxHeapSize)
}

// PrepareHeap trades memory for steadier timing, in a process that only runs a
// generator. Page faults and collections, which scan the stack of every simulated
// relay, show up as the broker's latency. So the heap is mapped in advance, on
// huge pages where the kernel has them, and collected only when it is full.
func PrepareHeap(scenario *Scenario, options GeneratorOptions) {
	size := scenario.estimateHeapSize(options)
	debug.SetGCPercent(-1)
	heap := make([]byte, size)
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE) // Small pages work too.
	var workers sync.WaitGroup
	workerCount, pageSize := runtime.NumCPU(), os.Getpagesize()
	for index := range workerCount {
		workers.Go(func() {
			for offset := size / workerCount * index; offset < size/workerCount*(index+1); offset += pageSize {
				heap[offset] = 1
			}
		})
	}
	workers.Wait()
	runtime.GC()
	debug.SetMemoryLimit(int64(size) * 9 / 8)
}
