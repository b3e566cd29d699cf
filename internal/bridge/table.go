package bridge

import (
	"maps"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/path"
)

// maxSessionsPerMatch bounds the open sessions that one match token has created, since
// it stays valid for a day. A client needs one, and may have abandoned another.
const maxSessionsPerMatch = 2

// sessionTable holds the sessions that this node owns.
type sessionTable struct {
	// mutex guards the fields below.
	mutex    sync.RWMutex
	sessions map[path.SessionID]*ownedSession
	// sessionCounts is keyed by the match that created each of sessions.
	sessionCounts map[signaling.MatchID]int
	// tombstones holds, for each ended session whose create request could still be
	// repeated, the time at which that stops.
	tombstones map[path.SessionID]time.Time
	isClosed   bool
}

func newSessionTable() *sessionTable {
	return &sessionTable{
		sessions: map[path.SessionID]*ownedSession{}, sessionCounts: map[signaling.MatchID]int{}, tombstones: map[path.SessionID]time.Time{},
	}
}

func (t *sessionTable) findOrCreate(
	request path.Request, match signaling.MatchID, maxSessions int, newSession func(path.SessionID, path.Secret) *ownedSession,
) (*ownedSession, path.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if owned, found := t.sessions[request.SessionID]; found {
		if !request.IsAuthorized(owned.secret) {
			return nil, path.StatusUnknownSession
		}
		return owned, path.StatusAccepted
	}
	if _, hasEnded := t.tombstones[request.SessionID]; hasEnded || request.NewSecret == nil || t.isClosed {
		return nil, path.StatusUnknownSession
	}
	if len(t.sessions) >= maxSessions || t.sessionCounts[match] >= maxSessionsPerMatch {
		return nil, path.StatusOverloaded
	}
	owned := newSession(request.SessionID, *request.NewSecret)
	t.sessions[request.SessionID], owned.firstMatch = owned, match
	t.sessionCounts[match]++
	return owned, path.StatusAccepted
}

// removeSession reports whether owned was in the table.
func (t *sessionTable) removeSession(owned *ownedSession) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sessions[owned.id] != owned {
		return false
	}
	delete(t.sessions, owned.id)
	if t.sessionCounts[owned.firstMatch]--; t.sessionCounts[owned.firstMatch] == 0 {
		delete(t.sessionCounts, owned.firstMatch)
	}
	t.tombstones[owned.id] = owned.createTime.Add(path.MaxCreateAge + handshakeTimeout)
	return true
}

func (t *sessionTable) expireTombstones(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.tombstones, func(_ path.SessionID, expiry time.Time) bool { return now.After(expiry) })
}

func (t *sessionTable) countSessions() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.sessions)
}

func (t *sessionTable) listSessions() []*ownedSession {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq(make([]*ownedSession, 0, len(t.sessions)), maps.Values(t.sessions))
}

// stopCreating makes every later create request fail.
func (t *sessionTable) stopCreating() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
}
