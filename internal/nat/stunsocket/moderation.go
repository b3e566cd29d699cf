package stunsocket

import (
	"cmp"
	"time"
)

// Waking the threads of a reader costs several times as much as handling one packet. A dense flow is
// therefore read in batches, as a network card moderates its interrupts. journal/client-cpu.md has the measurements.
const (
	// A flow is moderated while its last ratePeriod had between these packets per second. A faster
	// one could overflow the socket's buffer in one batchInterval, and forms batches by itself.
	ratePeriod                         = 50 * time.Millisecond
	minModeratedRate, maxModeratedRate = 1000, 25000
	// All sockets resume at multiples of batchInterval, and so share one wake-up. It is below the
	// delay that congestion control takes for a queue.
	batchInterval = 4 * time.Millisecond
	// A read has found the socket empty if it takes emptyReadFactor times as long as the quickest, and minEmptyRead.
	emptyReadFactor, minEmptyRead = 8, 15 * time.Microsecond
)

// moderator decides when the reader of a socket pauses. The zero value has seen no packet.
type moderator struct {
	periodStart time.Time
	packetCount int
	isDense     bool
	// quickestRead is zero before the first read.
	quickestRead time.Duration
}

// addRead records a read that returned a packet at now, and returns how long the reader should wait for more.
func (m *moderator) addRead(now time.Time, duration time.Duration) time.Duration {
	m.packetCount, m.quickestRead = m.packetCount+1, min(cmp.Or(m.quickestRead, duration), max(duration, 1))
	if elapsed := now.Sub(m.periodStart); elapsed >= ratePeriod {
		rate := float64(m.packetCount) / elapsed.Seconds()
		m.periodStart, m.packetCount, m.isDense = now, 0, rate >= minModeratedRate && rate <= maxModeratedRate
	}
	if !m.isDense || duration <= max(emptyReadFactor*m.quickestRead, minEmptyRead) {
		return 0
	}
	return now.Truncate(batchInterval).Add(batchInterval).Sub(now)
}

// EnableModeration lets the packets of a dense flow wait for up to 4 ms, which saves CPU.
func (s *Socket) EnableModeration() { s.isModerated.Store(true) }
