package network

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// DefaultQueue is the queue depth of a Link that sets none.
const DefaultQueue = 100 * time.Millisecond

// maxPacketsInFlight bounds the memory of a link with no rate limit to about 50 MB.
const maxPacketsInFlight = 1 << 15

// Link describes an access link. The zero value is instant and lossless. Delay,
// Jitter, Queue and Loss apply to each direction separately.
type Link struct {
	Delay time.Duration
	// IPv4Delay and IPv6Delay are added to Delay for packets of that family.
	IPv4Delay, IPv6Delay time.Duration
	// Jitter is the maximum of a uniform extra delay. Packets keep their order.
	Jitter time.Duration
	// Up and Down are rates in bytes per second, IP headers included; 0 is unlimited.
	Up, Down float64
	// Queue is the depth of the drop-tail queue, as time at the link's rate.
	Queue time.Duration
	// Loss is the fraction of packets lost; 1 is a blackhole.
	Loss float64
	// Burst, if positive, concentrates Loss into outages of this mean duration.
	Burst time.Duration
}

// Mbit is one megabit per second, in the unit of Link.Up and Link.Down.
const Mbit = 1e6 / 8

// Shaper decides when, if ever, each packet leaves one direction of a link.
type Shaper struct {
	link      Link
	rate      float64
	random    *rand.Rand
	busyUntil time.Time
	lastDue   time.Time
	// The burst model alternates between outages and clear periods of exponential length.
	isInOutage bool
	periodEnd  time.Time
}

// NewShaper returns the direction of link that has rate. It is not safe for concurrent use.
func NewShaper(link Link, rate float64, random *rand.Rand) *Shaper {
	return &Shaper{link: link, rate: rate, random: random}
}

// Schedule returns when an IP packet of size bytes leaves, or false if it is lost.
func (s *Shaper) Schedule(now time.Time, size int) (due time.Time, ok bool) {
	if s.isLost(now) {
		return due, false
	}
	if s.busyUntil.Before(now) {
		s.busyUntil = now
	}
	if s.rate > 0 {
		if s.busyUntil.Sub(now) > cmp.Or(s.link.Queue, DefaultQueue) {
			return due, false
		}
		s.busyUntil = s.busyUntil.Add(time.Duration(float64(size) / s.rate * float64(time.Second)))
	}
	due = s.busyUntil.Add(s.link.Delay)
	if s.link.Jitter > 0 {
		due = due.Add(time.Duration(s.random.Int64N(int64(s.link.Jitter))))
	}
	if due.After(s.lastDue) {
		s.lastDue = due
	}
	return s.lastDue, true
}

func (s *Shaper) isLost(now time.Time) bool {
	if s.link.Loss <= 0 || s.link.Loss >= 1 {
		return s.link.Loss >= 1
	}
	if s.link.Burst <= 0 {
		return s.random.Float64() < s.link.Loss
	}
	if s.periodEnd.IsZero() {
		s.periodEnd, s.isInOutage = now, true
	}
	for !now.Before(s.periodEnd) {
		s.isInOutage = !s.isInOutage
		mean := float64(s.link.Burst)
		if !s.isInOutage {
			mean *= (1 - s.link.Loss) / s.link.Loss
		}
		s.periodEnd = s.periodEnd.Add(time.Duration(s.random.ExpFloat64() * mean))
	}
	return s.isInOutage
}

// delayLine is one direction of a link. It sets Packet.Time to the scheduled time
// and not the actual one, so that timer error does not accumulate across hops.
type delayLine struct {
	worker      *worker
	deliver     func(*flight)
	flightCount atomic.Int32
	// mutex guards shaper, and keeps packets in order on their way to worker.
	mutex  sync.Mutex
	shaper Shaper
}

func (l *delayLine) configure(link Link, rate float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shaper.link, l.shaper.rate, l.shaper.periodEnd = link, rate, time.Time{}
}

func (l *delayLine) send(f *flight) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	due, ok := l.shaper.Schedule(f.Time, len(f.Data))
	if !ok || l.flightCount.Load() >= maxPacketsInFlight {
		return
	}
	if f.line, f.Time = l, due.Add(l.shaper.link.IPv4Delay); f.Source.Addr().Is6() {
		f.Time = due.Add(l.shaper.link.IPv6Delay)
	}
	l.flightCount.Add(1)
	l.worker.schedule(f)
}
