package bridge

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// maxCarriersPerToken allows for two closed carriers whose end this node has
	// not yet seen.
	maxCarriersPerToken = carrier.MaxCarriersPerMatch + 2
	// A token stays valid for a day, so its rate of new carriers is limited too:
	// each carrier can cost a handshake.
	tokenCarrierBurst    = 4 * carrier.MaxCarriersPerMatch
	tokenCarrierInterval = 2 * time.Second
)

// matchTable limits the carriers that one match token opens at this node.
type matchTable struct {
	// mutex guards entries and the fields of each.
	mutex   sync.Mutex
	entries map[signaling.MatchID]*matchEntry
}

type matchEntry struct {
	id           signaling.MatchID
	carrierCount int
	limiter      *rate.Limiter
}

func newMatchTable() *matchTable { return &matchTable{entries: map[signaling.MatchID]*matchEntry{}} }

// acquireCarrier returns nil if the match is at a limit.
func (t *matchTable) acquireCarrier(id signaling.MatchID, now time.Time) *matchEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[id]
	if entry == nil {
		entry = &matchEntry{id: id, limiter: rate.NewLimiter(rate.Every(tokenCarrierInterval), tokenCarrierBurst)}
		t.entries[id] = entry
	}
	if entry.carrierCount >= maxCarriersPerToken || !entry.limiter.AllowN(now, 1) {
		return nil
	}
	entry.carrierCount++
	return entry
}

func (t *matchTable) releaseCarrier(entry *matchEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.carrierCount--
}

// expireEntries removes the entries that equal a new one.
func (t *matchTable) expireEntries(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ signaling.MatchID, entry *matchEntry) bool {
		return entry.carrierCount == 0 && entry.limiter.TokensAt(now) >= tokenCarrierBurst
	})
}
