package session

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/congestion"
	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// A transfer that has lost its path knows the rate of the client's link, so the next path does not search for
// it from the initial window. journal/takeover.md has the measurements.

const (
	// A path that carries its share of a transfer rarely pauses for stopReportDelay, and for the time of stopReportBytes.
	stopReportDelay, stopReportBytes = 80 * time.Millisecond, 12 << 10
	// That holds from stopReportStart into the transfer.
	stopReportStart = 2 * time.Second
)

// hasTransfer reports whether data has lately waited for the paths.
func (e *engine) hasTransfer() bool { return e.bulk.isActive || e.backlogAt != monotime.Never }

// updateTakeover offers each idle path the part of the transfer that the working relays cannot carry.
func (e *engine) updateTakeover() {
	e.shortfall = 0
	if !e.hasTransfer() {
		return
	}
	carriedBytes, relayRates := 0, congestion.RelayRates{}
	for _, path := range e.paths {
		if !path.IsFallback && path.health == healthResponsive && e.isCarrying(path) {
			carriedBytes += path.limit.GetWindow()
		}
		if !path.IsFallback && path.health != healthSuspect && !path.isHopSilent && (e.isCarrying(path) || path == e.primaryPath) {
			relayRates.AddPath(e.now, &path.limit)
		}
	}
	if e.allowsCopies() && e.ackPacer.GetInterval() == 0 {
		e.shortfall = e.controller.GetShortfall(e.now, relayRates)
	}
	for _, path := range e.paths {
		if path.IsFallback {
			path.limit.SetShortfall(e.shortfall)
		}
		if !e.isCarrying(path) {
			e.controller.PrepareTakeover(&path.limit, carriedBytes)
		}
	}
}

// getPathWindow returns the bytes that path may have in flight. A fallback path
// stays near the relays' rate while one of them is probably only waiting in its queue.
func (e *engine) getPathWindow(path *pathState) int {
	window := path.limit.GetWindow()
	if !path.IsFallback || !e.bulk.isActive || e.now.Sub(e.bulk.startedAt) < stopReportStart {
		return window
	}
	if slices.ContainsFunc(e.paths, func(relay *pathState) bool { return relay.isLateBehindQueue(path) }) {
		return min(window, e.controller.GetLateRelayWindow(e.now, path.rtt.Smoothed))
	}
	return window
}

// isLateBehindQueue reports whether p is an ordinary path that is late with no further
// sign of a failure, and whose round trip is over twice that of fallback.
func (p *pathState) isLateBehindQueue(fallback *pathState) bool {
	return !p.IsFallback && p.health == healthLate && !p.isHopSilent && p.isConfirmed() && p.rtt.Smoothed > 2*fallback.rtt.Smoothed
}

// isEarlyReplacement reports whether path may carry a transfer before its confirmation, which would
// take a round trip. Another path keeps both endpoints confirmed meanwhile.
func (e *engine) isEarlyReplacement(path *pathState) bool {
	return path.getRank() == rankUnconfirmed && !path.IsFallback && (e.isClient || path.peer == peerRecentHello) && e.isConfirmed && e.hasTransfer()
}

// canShare reports whether path may carry part of a transfer for which best is the first choice.
func (e *engine) canShare(path, best *pathState) bool {
	if path.IsFallback {
		return !best.IsFallback && path.history.GetBytesInFlight() < e.shortfall && path.canTakeOver() && !e.isOvertaken(path)
	}
	if !e.allowsStreamFrames(path) {
		return false
	}
	return path.getRank() == best.getRank() || (best.IsFallback && e.isEarlyReplacement(path))
}

// reportStoppedPaths runs when data arrives. It tells the sender of a transfer what has arrived on each path that
// has been silent meanwhile, once. A gap from before the silence would otherwise hold up the reader until a probe.
func (e *engine) reportStoppedPaths() {
	// A startup pauses in each round trip, and so does a sender that has had to limit acknowledgements.
	if !e.bulk.isActive || e.now.Sub(e.bulk.startedAt) < stopReportStart || e.hasHadAckLimit {
		return
	}
	if e.now.Sub(e.bulk.arrivedAt) > stopReportDelay {
		// The client's link has paused, which silences every path.
		e.bulk.resumedAt = e.now
	}
	e.bulk.arrivedAt = e.now
	for _, path := range e.paths {
		silence := e.now.Sub(max(path.dataReceivedAt, e.bulk.resumedAt))
		if silence > stopReportDelay && path.stopReportedAt <= path.dataReceivedAt && path.receiveMeter.GetRate(e.now)*silence.Seconds() > stopReportBytes {
			path.needsCrossPathAck, path.stopReportedAt = true, e.now
		}
	}
}
