package congestion

import (
	"math"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// Meter is a sum that decays with a time constant of one second, and therefore a rate
// per second. The zero value is empty.
type Meter struct {
	value     float64
	updatedAt monotime.Time
}

// GetRate returns the amount per second.
func (m *Meter) GetRate(now monotime.Time) float64 {
	if now == m.updatedAt {
		return m.value
	}
	return m.value * math.Exp(m.updatedAt.Sub(now).Seconds())
}

// Add records amount at now.
func (m *Meter) Add(now monotime.Time, amount int) {
	m.value, m.updatedAt = m.GetRate(now)+float64(amount), now
}
