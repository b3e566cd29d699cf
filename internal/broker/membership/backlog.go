package membership

import (
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
)

const (
	// maxQueueDelay is how much longer than the fastest one a heartbeat may take. A lease has
	// room for it in both directions.
	maxQueueDelay = LeaseDuration / 5
	// minBacklogDuration tells a standing queue from the burst after a retransmission or a pause.
	minBacklogDuration = 2 * HeartbeatInterval
	// The fastest transit time rises by 1/transitDriftDivisor of the time that passes, so that
	// it follows a slower route.
	transitDriftDivisor = 50
)

// backlog measures for how long one peer's heartbeats have waited behind its other messages.
type backlog struct {
	// minTransit includes the offset between the two clocks.
	minTransit           time.Duration
	receivedAt, lateFrom timing.Instant
	isMeasured, isLate   bool
}

func (b *backlog) addHeartbeat(sentAt, now timing.Instant) {
	transit := now.Sub(sentAt)
	if b.minTransit += now.Sub(b.receivedAt) / transitDriftDivisor; !b.isMeasured || transit < b.minTransit {
		b.minTransit = transit
	}
	if !b.isLate {
		b.lateFrom = now
	}
	b.receivedAt, b.isMeasured, b.isLate = now, true, transit-b.minTransit > maxQueueDelay
}

// HasBacklog reports whether the peer's latest heartbeats have all been read late.
func (n *Node) HasBacklog() bool {
	return n.backlog.isLate && n.backlog.receivedAt.Sub(n.backlog.lateFrom) >= minBacklogDuration
}
