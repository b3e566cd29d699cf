package session

import (
	"math"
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
	// sharingWeight is that of one comparison.
	sharingWeight = 0.3
)

// bulkState tells the client whether more relays would raise throughput.
type bulkState struct {
	isActive bool
	// reportedAt is the last report of a backlog by either endpoint, and isLimitShared
	// what it said about the bottleneck.
	startedAt, reportedAt monotime.Time
	isLimitShared         bool

	// This endpoint is limited by a link that its paths share, or by SetRateLimit.
	isLinkFull, isRateLimited bool
}

func (b *bulkState) recordBacklog(now monotime.Time, isLimitShared bool) {
	b.reportedAt, b.isLimitShared = now, isLimitShared
}

// getBacklogFlags returns the flags for a data frame that is sent now.
func (e *engine) getBacklogFlags() wire.Flags {
	if e.now.Sub(e.backlogAt) < bulkDelay {
		return 0
	}
	if e.bulk.recordBacklog(e.now, e.bulk.isRateLimited || e.bulk.isLinkFull); e.bulk.isLimitShared {
		return wire.FlagBacklog | wire.FlagSharedLimit
	}
	return wire.FlagBacklog
}

// compareWithOtherPaths runs after an acknowledgement on path. A queue on the client's own
// link delays all paths, so one that only path has belongs to its relay.
func (e *engine) compareWithOtherPaths(path *pathState) {
	queue, otherQueue := path.controller.GetQueueDelay(), time.Duration(math.MaxInt64)
	largestWindow, isShared := 0, false
	for _, other := range e.paths {
		if other != path && other.health == healthResponsive && e.isCarrying(other) {
			otherQueue, largestWindow = min(otherQueue, other.controller.GetQueueDelay()), max(largestWindow, other.controller.GetWindow())
			isShared = isShared || (other.scoredAt > 0 && other.sharingScore > sharedLimitScore)
		}
	}
	if largestWindow > 0 && queue > 0 && path.controller.GetReductionTime() == e.now && path.scoredAt < e.now {
		weight := sharingWeight
		if path.scoredAt == 0 {
			weight = 2 * sharingWeight
		}
		path.sharingScore += weight * (min(queue, otherQueue).Seconds()/max(queue, otherQueue).Seconds() - path.sharingScore)
		path.scoredAt = e.now
	}
	e.bulk.isLinkFull = largestWindow > 0 && (isShared || (path.scoredAt > 0 && path.sharingScore > sharedLimitScore))
	// Equal shares of a common link show whether each relay could stand in for the other.
	path.controller.SetSiblingWindow(int(float64(largestWindow) * path.sharingScore))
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
