package tuning

import (
	"math"
	"math/bits"
	"time"
)

// A reader level n above 0 says that the application's receive window has recently advanced by
// getLevelBytes(n), less InitialReaderWindow. An origin would see the same over direct TCP.
const (
	// InitialReaderWindow is what a reader's kernel accepts over a direct connection before the first read.
	InitialReaderWindow = 64 << 10
	// firstLevelBytes exceeds what Linux's default receive buffer of 128 KiB accepts without a read.
	firstLevelBytes = 160 << 10
	maxReaderLevel  = 7
	// readerRatePeriod is the time constant of "recently". In it, a level's safe window reaches the next level at a round trip of 500 ms.
	readerRatePeriod = 4 * time.Second
	// The window is sampled after minSampleBytes, or 1/sampleDivisor of the recent bytes, which bounds the system calls.
	minSampleBytes = 4 << 10
	sampleDivisor  = 16
)

func getLevelBytes(level int) int { return firstLevelBytes << level / 2 }

// decayingSum is a sum of bytes that decays exponentially. The zero value is empty.
type decayingSum struct {
	byteCount  float64
	updateTime time.Time
}

func (s *decayingSum) addBytes(now time.Time, size int, timeConstant time.Duration) {
	s.byteCount = s.byteCount*math.Exp(-now.Sub(s.updateTime).Seconds()/timeConstant.Seconds()) + float64(size)
	s.updateTime = now
}

// ReaderMeter measures the reader level of one application. It is not safe for concurrent use.
type ReaderMeter struct {
	getWindowEdge  func() uint32
	setLevel       func(level int)
	edge           uint32
	unsampledBytes int
	recent         decayingSum
	level          int
}

// NewReaderMeter returns a meter that passes each new level to setLevel. getWindowEdge returns the
// offset, modulo 2^32, up to which the application's TCP accepts bytes. It is nil for an application
// that reads the stream itself.
func NewReaderMeter(getWindowEdge func() uint32, setLevel func(level int)) *ReaderMeter {
	m := &ReaderMeter{getWindowEdge: getWindowEdge, setLevel: setLevel}
	if getWindowEdge != nil {
		m.edge = getWindowEdge()
	}
	return m
}

// RecordDelivery runs after size bytes were written to the application's socket, or read by the application.
func (m *ReaderMeter) RecordDelivery(now time.Time, size int) {
	if m.unsampledBytes += size; m.unsampledBytes < max(minSampleBytes, int(m.recent.byteCount/sampleDivisor)) {
		return
	}
	advance := m.unsampledBytes
	if m.unsampledBytes = 0; m.getWindowEdge != nil {
		advance = max(int(int32(m.getWindowEdge()-m.edge)), 0)
		m.edge += uint32(advance)
	}
	m.recent.addBytes(now, advance, readerRatePeriod)
	if level := min(bits.Len(uint((m.recent.byteCount+InitialReaderWindow)/firstLevelBytes)), maxReaderLevel); level != m.level {
		m.level = level
		m.setLevel(level)
	}
}
