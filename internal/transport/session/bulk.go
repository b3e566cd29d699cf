package session

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

const (
	// A sender reports a backlog that lasts bulkDelay. The report holds for bulkHold.
	bulkDelay = 200 * time.Millisecond
	bulkHold  = 1500 * time.Millisecond
	// sharedLimitScore is how alike the paths' queues are, from 0 to 1, if they are one.
	sharedLimitScore = 0.5
)

// bulkState tells the client whether more relays would raise throughput.
type bulkState struct {
	isActive bool
	// reportedAt is the last report of a backlog by either endpoint, and isLimitShared
	// what it said about the bottleneck.
	startedAt, reportedAt monotime.Time
	isLimitShared         bool

	// sharingScore compares the paths' queues at this endpoint's recent window
	// reductions. scoredAt is the last of them.
	sharingScore  float64
	scoredAt      monotime.Time
	isRateLimited bool
}

func (b *bulkState) recordBacklog(now monotime.Time, isLimitShared bool) {
	b.reportedAt, b.isLimitShared = now, isLimitShared
}

// getBacklogFlags returns the flags for a data frame that is sent now.
func (e *engine) getBacklogFlags() wire.Flags {
	if e.now.Sub(e.backlogAt) < bulkDelay {
		return 0
	}
	if e.bulk.recordBacklog(e.now, e.bulk.isRateLimited || e.bulk.sharingScore > sharedLimitScore); e.bulk.isLimitShared {
		return wire.FlagBacklog | wire.FlagSharedLimit
	}
	return wire.FlagBacklog
}

// recordSharing compares the queue that has just reduced the window of path with that of
// the other paths in use. A queue on the client's own link delays all of them.
func (e *engine) recordSharing(path *pathState) {
	queue := path.controller.GetQueueDelay()
	if path.controller.GetReductionTime() != e.now || e.bulk.scoredAt == e.now || queue == 0 {
		return
	}
	for _, other := range e.paths {
		if other != path && other.health == healthResponsive && e.isCarrying(other) {
			otherQueue := other.controller.GetQueueDelay()
			score := min(queue, otherQueue).Seconds() / max(queue, otherQueue).Seconds()
			e.bulk.sharingScore, e.bulk.scoredAt = e.bulk.sharingScore+(score-e.bulk.sharingScore)/4, e.now
		}
	}
}

// updateBulk derives isActive, and returns when it expires.
func (e *engine) updateBulk() monotime.Time {
	expiresAt := e.bulk.reportedAt.Add(bulkHold)
	if isActive := e.now < expiresAt; isActive != e.bulk.isActive {
		e.bulk.isActive, e.bulk.startedAt, e.events.hasStateChange = isActive, e.now, true
	}
	if !e.bulk.isActive {
		return monotime.Never
	}
	return expiresAt
}
