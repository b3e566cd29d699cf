package matching

import (
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/netutil/splitmix"
)

const (
	// outageDelay without a bridge is an outage. It lets reports resume after a pause of this node.
	outageDelay = 2 * time.Second
	// outagePollHold bounds the time in which relays learn of an outage, and of its end.
	outagePollHold = 10 * time.Second
)

// bridgeOutage tells idle relays that no bridge is up, which costs the bridges nothing.
type bridgeOutage struct {
	hasSeenBridge, isActive bool
	lastSeenAt              timing.Instant
}

// updateOutage ends the held polls at random times within outagePollHold when an outage starts.
func (e *Engine) updateOutage() {
	outage := &e.bridges.outage
	if len(e.bridges.states) > 0 {
		*outage = bridgeOutage{hasSeenBridge: true, lastSeenAt: e.now}
	}
	if outage.isActive || !outage.hasSeenBridge || e.now.Sub(outage.lastSeenAt) < outageDelay {
		return
	}
	outage.isActive = true
	// A draw for each poll would make a seeded run depend on the order of a map.
	salt := e.random.Uint64()
	for held := range e.pool.ListPolls() {
		delay := time.Duration(splitmix.MixBits(salt^uint64(held.Relay)) % uint64(outagePollHold))
		e.timers.LimitDeadline(&held.Owner.(*Poll).timer, e.now.Add(delay))
	}
}
