package health

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// Healthy name servers get one query in nameProbeTickCount ticks. An unanswered one is followed by
	// another at each tick, so that a lost packet is no fault.
	nameProbeTickCount = 4
	// nameProbeTimeout makes a slow answer count as none.
	nameProbeTimeout = time.Second
)

// nameProbe times the name servers. Only sendQuery may run concurrently with other methods.
type nameProbe struct {
	isAnswered atomic.Bool
	// tickCount counts since the last answer.
	tickCount int
}

// advance counts a tick, and reports whether a query is due.
func (p *nameProbe) advance() bool {
	if p.isAnswered.Swap(false) {
		p.tickCount = 0
	}
	p.tickCount++
	return p.tickCount >= nameProbeTickCount
}

// getDelay returns the age of the oldest query since the last answer.
func (p *nameProbe) getDelay() time.Duration {
	return time.Duration(max(p.tickCount-nameProbeTickCount, 0)) * tickInterval
}

func (p *nameProbe) sendQuery(ctx context.Context, probe func(context.Context) bool) {
	ctx, cancel := context.WithTimeout(ctx, nameProbeTimeout)
	defer cancel()
	if probe(ctx) {
		p.isAnswered.Store(true)
	}
}
