package session

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// journal/fallback-paths.md has the measurements.
const (
	// fallbackHoldoff is how long every ordinary path must be late before data moves to a
	// fallback path. Bursts of loss on a mobile link last up to 50 ms on average, so each further
	// 50 ms cuts the bytes that they move by two thirds, and adds as much to every stall.
	fallbackHoldoff = 150 * time.Millisecond
	// An unused fallback path is probed by the client after fallbackProbeInterval, and by the
	// server only if that probe has not arrived within serverFallbackProbeInterval.
	fallbackProbeInterval       = 30 * time.Second
	serverFallbackProbeInterval = fallbackProbeInterval * 3 / 2
)

// getFallbackTime returns from when path no longer keeps data off the fallback paths, or Never.
// A path that awaits its confirmation does so only if no fallback path has one.
func (e *engine) getFallbackTime(path *pathState, hasConfirmedFallback bool) monotime.Time {
	switch {
	case path.IsFallback, path.health == healthSuspect, path.isHopSilent, hasConfirmedFallback && !path.isConfirmed():
		return monotime.LongAgo
	case path.health == healthLate:
		// An overloaded owner or a throttled link would delay a fallback path as much.
		return path.lateAt.Add(fallbackHoldoff + e.getCongestionMargin(path))
	}
	return monotime.Never
}

// followPeerToFallback runs when data, or the acknowledgement of another path, arrives on an unused fallback path. The peer has then waited
// for the ordinary paths, and a reply on one that has been silent since would wait as long again.
func (e *engine) followPeerToFallback() {
	silentSince := e.now.Add(-fallbackHoldoff)
	for _, path := range e.paths {
		if path.IsFallback || path.lastPacketAt > silentSince {
			continue
		}
		if path.health == healthResponsive {
			e.markLate(path)
		}
		path.lateAt = min(path.lateAt, silentSince)
	}
}

// isActiveFallback reports whether p is a fallback path that works and is in use.
func (p *pathState) isActiveFallback() bool { return p.IsFallback && !p.isUnused && p.isConnected() }

// updateFallback decides whether the fallback paths are in use, and returns when that changes
// unless a packet arrives.
func (e *engine) updateFallback() monotime.Time {
	hasConfirmedFallback := slices.ContainsFunc(e.paths, func(path *pathState) bool { return path.IsFallback && path.isConfirmed() })
	useAt := monotime.LongAgo
	for _, path := range e.paths {
		useAt = max(useAt, e.getFallbackTime(path, hasConfirmedFallback))
	}
	deadline := monotime.Never
	for _, path := range e.paths {
		if !path.IsFallback {
			continue
		}
		if isUnused := e.now < useAt; isUnused != path.isUnused {
			if path.isUnused = isUnused; !isUnused {
				// A suspect path was probed rarely while a relay worked.
				path.retryAt = min(path.retryAt, e.now)
				path.history.ExpectReordering()
				e.controller.RestartFallback(e.now, &path.limit)
			}
			e.events.hasStateChange = e.events.hasStateChange || e.isClient
		}
		if path.isUnused {
			deadline = useAt
		}
	}
	return deadline
}

// canReplace reports whether p makes other dispensable, provided that p works.
func (p *pathState) canReplace(other *pathState) bool { return !p.IsFallback || other.IsFallback }

// hasReplacement reports whether a path that can replace path satisfies isSuitable.
func (e *engine) hasReplacement(path *pathState, isSuitable func(*pathState) bool) bool {
	return slices.ContainsFunc(e.paths, func(other *pathState) bool { return other.canReplace(path) && isSuitable(other) })
}

// getUnusedProbeTime returns when an unused fallback path needs a probe.
func (e *engine) getUnusedProbeTime(path *pathState) monotime.Time {
	if e.isClient {
		return path.progressAt.Add(fallbackProbeInterval)
	}
	return path.lastPacketAt.Add(serverFallbackProbeInterval)
}
