package recovery

import (
	"math"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

const (
	// The acknowledgement delay is two thirds of the RTT, within these bounds. The upper one
	// keeps a thin stream's acknowledgements to a fifth of its bytes.
	minAckDelay = time.Millisecond
	maxAckDelay = 85 * time.Millisecond
	// minMargin absorbs the scheduling delay of three processes.
	minMargin = 30 * time.Millisecond
	// latenessDecay is the time constant with which a late reply is forgotten.
	latenessDecay = 10 * time.Second
)

// RTT estimates when a path's replies arrive. Samples exclude the peer's
// acknowledgement delay.
type RTT struct {
	Min, Smoothed, Latest time.Duration
	HasSample             bool

	lateness   time.Duration
	latenessAt monotime.Time
}

// NewRTT returns an estimate that holds until the first sample.
func NewRTT(initial time.Duration) RTT { return RTT{Min: initial, Smoothed: initial, Latest: initial} }

// AddSample records that a packet was acknowledged after elapsed, of which the peer
// says that it waited for ackDelay.
func (r *RTT) AddSample(elapsed, ackDelay time.Duration) {
	sample := max(elapsed-ackDelay, time.Microsecond)
	if !r.HasSample {
		r.HasSample, r.Min, r.Smoothed = true, sample, sample
	}
	r.Min, r.Latest = min(r.Min, sample), sample
	r.Smoothed += (sample - r.Smoothed) / 4
}

// AddLateness records by how much a reply came later than expected.
func (r *RTT) AddLateness(now monotime.Time, lateness time.Duration) {
	decay := math.Exp(float64(r.latenessAt.Sub(now)) / float64(latenessDecay))
	r.lateness, r.latenessAt = max(lateness, time.Duration(float64(r.lateness)*decay)), now
}

// GetAckDelay returns how long either endpoint may hold an acknowledgement.
func (r *RTT) GetAckDelay() time.Duration { return min(max(r.Min*2/3, minAckDelay), maxAckDelay) }

// GetMargin returns how overdue a reply must be to be unusual on this path. Recent
// late replies raise it up to limit.
func (r *RTT) GetMargin(limit time.Duration) time.Duration {
	return max(minMargin+r.Min/8, min(r.lateness*5/4, limit))
}
