package broker

import (
	"math"
	"math/rand/v2"
	"time"
)

// instant is a reading of this process's monotonic clock, from its start. No
// promise of the broker depends on the wall clock.
type instant = time.Duration

// expiringMap keeps an entry for one to two periods after it was last stored,
// and holds at most twice maxCount entries: a full generation rotates early.
// Dropping a whole generation avoids a sweep and a timer per entry.
type expiringMap[K comparable, V any] struct {
	period            time.Duration
	maxCount          int
	current, previous map[K]V
	rotatedAt         instant
}

func newExpiringMap[K comparable, V any](period time.Duration, maxCount int) expiringMap[K, V] {
	return expiringMap[K, V]{period: period, maxCount: maxCount, current: map[K]V{}}
}

func (m *expiringMap[K, V]) get(key K, now instant) (V, bool) {
	m.expire(now)
	value, found := m.current[key]
	if !found {
		value, found = m.previous[key]
	}
	return value, found
}

func (m *expiringMap[K, V]) put(key K, value V, now instant) {
	m.expire(now)
	if len(m.current) >= m.maxCount {
		m.previous, m.current, m.rotatedAt = m.current, map[K]V{}, now
	}
	m.current[key] = value
}

func (m *expiringMap[K, V]) remove(key K) {
	delete(m.current, key)
	delete(m.previous, key)
}

func (m *expiringMap[K, V]) expire(now instant) {
	age := now - m.rotatedAt
	if age < m.period {
		return
	}
	m.previous, m.current, m.rotatedAt = m.current, map[K]V{}, now-age%m.period
	if age >= 2*m.period {
		m.previous = nil
	}
}

// estimateCount is between half and all of the number of distinct keys.
func (m *expiringMap[K, V]) estimateCount() int { return max(len(m.current), len(m.previous)) }

// maxLimiterKeys bounds one generation of a rateLimiter to about 8 MB.
const maxLimiterKeys = 1 << 18

// rateLimiter is a token bucket per key, stored as the time at which the bucket
// is full again: 16 bytes and no pointer per key, where a rate.Limiter takes 100.
type rateLimiter struct {
	interval, burstDuration time.Duration
	fullAt                  expiringMap[uint64, instant]
}

func newRateLimiter(interval time.Duration, burst int) rateLimiter {
	burstDuration := interval * time.Duration(burst)
	return rateLimiter{interval, burstDuration, newExpiringMap[uint64, instant](burstDuration, maxLimiterKeys)}
}

func (l *rateLimiter) hasToken(key uint64, now instant) bool {
	fullAt, _ := l.fullAt.get(key, now)
	return fullAt+l.interval-now <= l.burstDuration
}

// take removes one token if the bucket has one.
func (l *rateLimiter) take(key uint64, now instant) bool {
	fullAt, _ := l.fullAt.get(key, now)
	hasToken := fullAt+l.interval-now <= l.burstDuration
	if hasToken {
		l.fullAt.put(key, max(fullAt, now)+l.interval, now)
	}
	return hasToken
}

// adjust removes count tokens unconditionally, or returns them if it is negative.
func (l *rateLimiter) adjust(key uint64, count int, now instant) {
	fullAt, _ := l.fullAt.get(key, now)
	l.fullAt.put(key, max(fullAt, now)+time.Duration(count)*l.interval, now)
}

// decayPeriod is the time constant of a decayingCount.
const decayPeriod = time.Minute

// decayingCount approximates the number of events in the last decayPeriod.
type decayingCount struct {
	value     float64
	updatedAt instant
}

func (c decayingCount) get(now instant) float64 {
	return c.value * math.Exp(float64(c.updatedAt-now)/float64(decayPeriod))
}

func (c decayingCount) increment(now instant) decayingCount {
	return decayingCount{c.get(now) + 1, now}
}

// latencyEstimate is a smoothed mean and deviation, as in TCP's retransmission timer.
type latencyEstimate struct{ mean, deviation time.Duration }

func (e *latencyEstimate) addSample(sample time.Duration) {
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 8
	e.mean += (sample - e.mean) / 8
}

// getUpperBound is exceeded by about one sample in ten.
func (e *latencyEstimate) getUpperBound() time.Duration { return e.mean + 2*e.deviation }

const (
	backlogResolution = 250 * time.Millisecond
	// backlogSlotCount spans the longest retry hint.
	backlogSlotCount = 256
)

// backlog counts refused clients until each is due to return.
type backlog struct {
	dueCounts [backlogSlotCount]int32
	total     int
	// position is the slot of the last call, counted from the start of the process.
	position int
}

func (b *backlog) getCount(now instant) int {
	position := int(now / backlogResolution)
	for ; b.position < position && b.total > 0; b.position++ {
		slot := &b.dueCounts[b.position%backlogSlotCount]
		b.total, *slot = b.total-int(*slot), 0
	}
	b.position = max(b.position, position)
	return b.total
}

// add counts one client for retryAfter and one round trip.
func (b *backlog) add(retryAfter time.Duration, now instant) {
	b.getCount(now)
	b.dueCounts[(b.position+min(int(retryAfter/backlogResolution)+2, backlogSlotCount-1))%backlogSlotCount]++
	b.total++
}

// addJitter returns a uniform value from half to one and a half times duration.
func addJitter(duration time.Duration) time.Duration { return duration/2 + rand.N(duration) }
