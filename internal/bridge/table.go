package bridge

import (
	"maps"
	"slices"
	"sync"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/path"
)

// maxSessionsPerMatch bounds the open sessions that one match token has created, since
// it stays valid for a day. A client needs one, and may have abandoned another.
const maxSessionsPerMatch = 2

const (
	// sourceShareDivisor limits one source of a node that is half full to this fraction of the free
	// sessions. journal/source-tags.md compares other values.
	sourceShareDivisor = 8
	// In the last 1/reservedSessionDivisor of the sessions, that fraction falls with the square of what is left,
	// so that filling the node takes hundreds of sources, and a source with few sessions still gets one.
	reservedSessionDivisor = 5
)

// sessionTable holds the sessions that this node owns.
type sessionTable struct {
	// mutex guards the fields below.
	mutex    sync.RWMutex
	sessions map[*ownedSession]struct{}
	// ended holds the sessions whose streams still deliver buffered bytes.
	ended []*ownedSession
	// sessionCounts is keyed by the match that created each of sessions and ended.
	sessionCounts map[signaling.MatchID]int
	// sourceCounts is keyed by the source of the match that created each of sessions.
	sourceCounts map[token.SourceTag]int
	isClosed     bool
}

func newSessionTable() *sessionTable {
	return &sessionTable{sessions: map[*ownedSession]struct{}{}, sessionCounts: map[signaling.MatchID]int{}, sourceCounts: map[token.SourceTag]int{}}
}

// addSession calls newSession unless the table, match or its source is at its limit.
func (t *sessionTable) addSession(match token.Match, maxSessions int, newSession func() *ownedSession) (*ownedSession, path.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, path.StatusDraining
	}
	if len(t.sessions) >= maxSessions || t.sessionCounts[match.ID] >= maxSessionsPerMatch || t.exceedsShare(match.Source, maxSessions) {
		return nil, path.StatusOverloaded
	}
	owned := newSession()
	t.sessions[owned] = struct{}{}
	t.sessionCounts[match.ID]++
	t.sourceCounts[match.Source]++
	return owned, path.StatusAccepted
}

// exceedsShare needs mutex.
func (t *sessionTable) exceedsShare(source token.SourceTag, maxSessions int) bool {
	freeCount := maxSessions - len(t.sessions)
	freeReserve := min(float64(freeCount*reservedSessionDivisor)/float64(maxSessions), 1)
	share := float64(freeCount) / sourceShareDivisor * freeReserve * freeReserve
	return source != token.SourceTag{} && 2*freeCount <= maxSessions && float64(t.sourceCounts[source]) > share
}

// removeSession reports whether owned was in the table.
func (t *sessionTable) removeSession(owned *ownedSession) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isPresent := t.sessions[owned]; !isPresent {
		return false
	}
	delete(t.sessions, owned)
	decrementCount(t.sourceCounts, owned.firstMatch.Source)
	if !t.releaseIfFinished(owned) {
		t.ended = append(t.ended, owned)
	}
	return true
}

// releaseFinishedSessions lets a match create another session once one of its own holds no memory.
func (t *sessionTable) releaseFinishedSessions() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ended = slices.DeleteFunc(t.ended, t.releaseIfFinished)
}

func (t *sessionTable) releaseIfFinished(owned *ownedSession) bool {
	if owned.streamCount.Load() > 0 {
		return false
	}
	decrementCount(t.sessionCounts, owned.firstMatch.ID)
	return true
}

func decrementCount[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

func (t *sessionTable) countSessions() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.sessions)
}

func (t *sessionTable) listSessions() []*ownedSession {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq(make([]*ownedSession, 0, len(t.sessions)), maps.Keys(t.sessions))
}

// stopCreating makes every later addSession fail.
func (t *sessionTable) stopCreating() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
}
