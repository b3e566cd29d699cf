package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// Pacer spaces bursts at a rate. The zero value permits a burst at once.
type Pacer struct {
	// paidAt is when the bytes sent so far will have left at their rate.
	paidAt monotime.Time
}

// GetSendTime returns when the next packet may leave, which may be in the past.
func (p *Pacer) GetSendTime() monotime.Time { return p.paidAt }

// Charge records size bytes sent at rate bytes per second. Up to burst of unused
// time is credited, which also makes up for a timer that fires late.
func (p *Pacer) Charge(now monotime.Time, size int, rate float64, burst time.Duration) {
	p.paidAt = max(p.paidAt, now.Add(-burst)).Add(monotime.ConvertSeconds(float64(size) / rate))
}
