package tuning

import "time"

const (
	// fastStreamBytes exceeds what the buffers towards a slow reader take before they block.
	fastStreamBytes = 2 << 20
	// burstTimeout is the pause that ends a burst.
	burstTimeout = time.Second
)

// burstMeter counts the bytes that one direction has moved since its last pause.
type burstMeter struct {
	startTime, endTime time.Time
	byteCount          int64
}

func (m *burstMeter) addBytes(now time.Time, size int) {
	if now.Sub(m.endTime) >= burstTimeout {
		m.startBurst(now)
	}
	m.endTime = now
	m.byteCount += int64(size)
}

func (m *burstMeter) startBurst(now time.Time) { *m = burstMeter{startTime: now, endTime: now} }

// isFast reports whether the burst is too large to have gone into buffers alone.
func (m *burstMeter) isFast() bool { return m.byteCount >= fastStreamBytes }
