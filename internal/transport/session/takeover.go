package session

import "pathfrost.org/pathfrost/internal/transport/monotime"

// A transfer that has lost its path knows the rate of the client's link, so the next path does not search for
// it from the initial window. journal/takeover.md has the measurements.

// hasTransfer reports whether data has lately waited for the paths.
func (e *engine) hasTransfer() bool { return e.bulk.isActive || e.backlogAt != monotime.Never }

// updateTakeover offers each idle path the part of the transfer that the working relays cannot carry.
func (e *engine) updateTakeover() {
	if !e.hasTransfer() {
		return
	}
	carriedBytes := 0
	for _, path := range e.paths {
		if !path.IsFallback && path.health == healthResponsive && e.isCarrying(path) {
			carriedBytes += path.limit.GetWindow()
		}
	}
	for _, path := range e.paths {
		if !e.isCarrying(path) {
			e.controller.PrepareTakeover(&path.limit, carriedBytes)
		}
	}
}

// isEarlyReplacement reports whether path may carry a transfer before its confirmation, which would
// take a round trip. Another path keeps both endpoints confirmed meanwhile.
func (e *engine) isEarlyReplacement(path *pathState) bool {
	return path.getRank() == rankUnconfirmed && !path.IsFallback && path.peer == peerRecentHello && e.isConfirmed && e.hasTransfer()
}

// canShare reports whether path may carry part of a transfer for which best is the first choice.
func (e *engine) canShare(path, best *pathState) bool {
	if path.IsFallback || !e.allowsStreamFrames(path) {
		return false
	}
	return path.getRank() == best.getRank() || (best.IsFallback && e.isEarlyReplacement(path))
}
