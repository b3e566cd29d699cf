package relay

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// A stalled carrier keeps its slot only until an offer needs it, which may come from the same client at a
// new address. That offer is declined, since it may also be the first request after the client's outage.
// Only a further offer, within evictionWindow after carrier.EvictionGrace, evicts.

const (
	stallCheckInterval = time.Second
	// evictionWindow is how long after the grace a further offer shows that a client still needs the slot.
	evictionWindow = 6 * time.Second
)

// watchStalls has a full relay advertise a slot while the carrier of m is stalled. It returns when m ends.
func (m *match) watchStalls() {
	r := m.relay
	for backoff.Sleep(m.ctx, stallCheckInterval) == nil {
		r.mutex.Lock()
		if m.isStalled() && r.countAdvertisedSlots() > 0 {
			r.interruptIdlePoll()
		}
		r.mutex.Unlock()
	}
}

// isStalled needs relay.mutex. An owner closes a silent path soon only if its session has another, so an unused carrier need not wait for ICE.
func (m *match) isStalled() bool {
	return m.isConnected() && m.ctx.Err() == nil && (m.isUnused.Load() || m.connectedAnswer.IsStalled())
}

// countAdvertisedSlots counts all stalled carriers as one slot, and as none during an eviction,
// because brokers demote a relay that declines several offers in a row. It needs mutex.
func (r *Relay) countAdvertisedSlots() int {
	if !r.isEvicting && r.findPauseReason() == "" && slices.ContainsFunc(r.matches, (*match).isStalled) {
		return max(r.countFreeSlots(), 1)
	}
	return r.countFreeSlots()
}

// startEviction marks for eviction the matches that are stalled both now and after carrier.EvictionGrace. It needs mutex.
func (r *Relay) startEviction() {
	r.isEvicting = true
	stalled := slices.DeleteFunc(slices.Clone(r.matches), func(m *match) bool { return !m.isStalled() })
	time.AfterFunc(carrier.EvictionGrace, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isEvicting = false
		for _, m := range stalled {
			if m.isStalled() {
				m.evictionDeadline = time.Now().Add(evictionWindow)
				r.interruptIdlePoll()
			}
		}
	})
}

// evictStalledMatches ends the marked matches of a full relay, and waits until their slots are free.
func (r *Relay) evictStalledMatches() {
	var evicted []*match
	r.mutex.Lock()
	if r.countFreeSlots() == 0 && r.findPauseReason() == "" {
		for _, m := range r.matches {
			if m.isStalled() && time.Now().Before(m.evictionDeadline) {
				m.cancel(endEvicted)
				evicted = append(evicted, m)
			}
		}
	}
	r.mutex.Unlock()
	for _, m := range evicted {
		<-m.released
	}
}
