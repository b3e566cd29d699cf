package relay

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// MaxCapacity is the most matches that any relay serves at a time (P4).
	MaxCapacity = signaling.MaxSlots
	// MinBitsPerSecond keeps the delay of one full message to about a second.
	// Clients treat a slower relay as lost.
	MinBitsPerSecond = 200_000

	// burstDuration is how much unused bandwidth may be saved. It absorbs timer
	// jitter without filling a home router's queue.
	burstDuration = 100 * time.Millisecond
	// A message of up to smallMessageSize may run smallMessageAdvance ahead of
	// the limit, so that acknowledgements and chat do not queue behind other
	// clients' downloads. It is charged in full.
	smallMessageSize    = 512
	smallMessageAdvance = 500 * time.Millisecond
	// maxDrainReserveBytes bounds the part of the daily limit that is kept for
	// clients to move away: five seconds at 13 Mbit/s.
	maxDrainReserveBytes = 8 << 20
)

// Limits are the volunteer's choices. Both directions of all matches count
// towards the bandwidth and the daily limit, each forwarded byte once.
type Limits struct {
	// Capacity is the number of matches at a time, from 1 to MaxCapacity.
	Capacity int
	// BitsPerSecond is 0 for no limit.
	BitsPerSecond int64
	// DailyBytes applies to a local calendar day, and is 0 for no limit.
	DailyBytes int64
}

// Validate returns an error that names the invalid limit.
func (l Limits) Validate() error {
	switch {
	case l.Capacity < 1 || l.Capacity > MaxCapacity:
		return fmt.Errorf("capacity: %d is outside the range 1 to %d", l.Capacity, MaxCapacity)
	case l.BitsPerSecond != 0 && l.BitsPerSecond < MinBitsPerSecond:
		return fmt.Errorf("bandwidth limit: %d bit/s is below the minimum of %d; 0 means no limit", l.BitsPerSecond, MinBitsPerSecond)
	case l.DailyBytes < 0:
		return fmt.Errorf("daily data limit: %d bytes is negative; 0 means no limit", l.DailyBytes)
	}
	return nil
}

// isDailyLimitNear reports whether the relay has to drain to stay within DailyBytes.
func (l Limits) isDailyLimitNear(usage Usage) bool {
	return l.DailyBytes > 0 && usage.Bytes >= l.DailyBytes-min(l.DailyBytes/20, maxDrainReserveBytes)
}

// Usage is the data relayed on one day. A host saves it across restarts.
type Usage struct {
	// Day is the local date as the number YYYYMMDD.
	Day   int
	Bytes int64
}

// advanceTo starts a new count if now is on another day.
func (u *Usage) advanceTo(now time.Time) {
	year, month, day := now.Date()
	if today := year*10000 + int(month)*100 + day; today != u.Day {
		*u = Usage{Day: today}
	}
}

// bandwidthLimiter delays messages to hold a relay to its bandwidth limit.
type bandwidthLimiter struct {
	bucket *rate.Limiter
}

func newBandwidthLimiter(bitsPerSecond int64) bandwidthLimiter {
	limiter := bandwidthLimiter{rate.NewLimiter(rate.Inf, 0)}
	limiter.setRate(bitsPerSecond)
	return limiter
}

func (b bandwidthLimiter) setRate(bitsPerSecond int64) {
	if bitsPerSecond == 0 {
		b.bucket.SetLimit(rate.Inf)
		return
	}
	bytesPerSecond := float64(bitsPerSecond) / 8
	b.bucket.SetBurst(max(carrier.MaxMessageSize, int(bytesPerSecond*burstDuration.Seconds())))
	b.bucket.SetLimit(rate.Limit(bytesPerSecond))
}

// waitToSend blocks until a message of byteCount bytes is within the limit.
func (b bandwidthLimiter) waitToSend(ctx context.Context, byteCount int) error {
	now := time.Now()
	delay := b.bucket.ReserveN(now, byteCount).DelayFrom(now)
	if byteCount <= smallMessageSize {
		delay -= smallMessageAdvance
	}
	return sleep(ctx, delay)
}

// sleep returns the cause of ctx if it ends within duration.
func sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
