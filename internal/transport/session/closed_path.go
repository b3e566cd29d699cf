package session

import "pathfrost.org/pathfrost/internal/transport/monotime"

// When a relay announces its end, most of a download's packets in flight have already passed it. Resending
// them would keep a narrow spare from those that have not. journal/narrow-spare-stall.md has the measurements.

// setClosedPath keeps path for its final acknowledgements, and returns from when its packets must be resent
// at once. The earlier ones wait for the client's report, or for a round trip.
func (e *engine) setClosedPath(path *pathState) (sentFrom monotime.Time) {
	e.requeueClosedPath()
	e.closedPath, path.needsCrossPathAck = path, e.isReceiving(path)
	// A client hears of the end only after its whole flight has left, and a thin flow costs little to resend.
	if e.isClient || path.health != healthResponsive || !e.bulk.isActive {
		return monotime.LongAgo
	}
	e.closedRequeueAt = e.now.Add(path.rtt.Smoothed + path.rtt.GetMargin(0))
	return e.now.Add(-e.getHeldDuration(path))
}

// requeueClosedPath queues what setClosedPath has deferred, unless it has been acknowledged.
func (e *engine) requeueClosedPath() {
	if e.closedRequeueAt != monotime.Never {
		e.closedRequeueAt = monotime.Never
		e.requeuePackets(e.closedPath, monotime.LongAgo)
	}
}

func (e *engine) requeuePackets(path *pathState, sentFrom monotime.Time) {
	for packet := range path.history.Since(0) {
		if packet.SentAt >= sentFrom {
			e.requeueFrames(packet)
		}
	}
}

// handleForeignAck runs after an acknowledgement of path has arrived on carrier. The peer sends one when
// the flow has stopped, so a packet that is overdue and still missing needs no margin for lost replies.
func (e *engine) handleForeignAck(carrier, path *pathState) {
	if carrier.isUnused {
		e.followPeerToFallback()
	}
	if path == e.closedPath {
		e.requeueClosedPath()
	} else if path.health == healthResponsive && e.getOldestAge(path) > path.rtt.Smoothed+e.getSerializationMargin() {
		e.markLate(path)
	}
	// What is left is missing, and the oldest holds up the reader.
	path.resendFrom, path.heldNumber = 0, 0
}
