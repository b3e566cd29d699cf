package bridge

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

const (
	// maxCarriersPerToken is one, and two that have closed without this node seeing it yet.
	maxCarriersPerToken = 3
	// A token stays valid for a day, so its rate of new carriers and channels is limited
	// too: each can cost public-key work.
	tokenOpenBurst    = 17
	tokenOpenInterval = 2 * time.Second
)

// matchTable limits the carriers and channels that one match token opens at this node.
type matchTable struct {
	// mutex guards entries and the fields of each.
	mutex   sync.Mutex
	entries map[signaling.MatchID]*matchEntry
}

type matchEntry struct {
	token.Match
	carrierCount int
	limiter      *rate.Limiter
}

func newMatchTable() *matchTable { return &matchTable{entries: map[signaling.MatchID]*matchEntry{}} }

// acquireCarrier returns nil if the match is at a limit.
func (t *matchTable) acquireCarrier(match token.Match, now time.Time) *matchEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[match.ID]
	if entry == nil {
		entry = &matchEntry{Match: match, limiter: rate.NewLimiter(rate.Every(tokenOpenInterval), tokenOpenBurst)}
		t.entries[match.ID] = entry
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
		return entry.carrierCount == 0 && entry.limiter.TokensAt(now) >= tokenOpenBurst
	})
}
