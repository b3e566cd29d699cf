package policy

import (
	"slices"
	"time"
)

const (
	// minReplyTimeout covers a bridge's handshake on a short link.
	minReplyTimeout = 400 * time.Millisecond
	// maxPathRetryDelay is below the time for which a bridge keeps a carrier without a channel.
	// maxSuccessorRetryDelay replaces it while another session takes the streams.
	maxPathRetryDelay, maxSuccessorRetryDelay = 3 * time.Second, 30 * time.Second
	// returnedSlotDelay, and up to as much again, lets a waiting client take a slot that
	// the owner took back before this one asks for a spare.
	returnedSlotDelay = time.Second
)

// PathState is the state of one session's path over one match.
type PathState int

// A driver observes the exported states.
const (
	// pathWaiting does not exist in the driver, and is opened at retryTime.
	pathWaiting PathState = iota
	// PathOpening has not been verified.
	PathOpening
	PathResponsive
	// PathLate is healthy, but a reply is overdue. PathSuspect has not answered its probes either.
	PathLate
	PathSuspect
	// PathRetiring carries traffic until the session has a healthy path.
	PathRetiring
)

func (s PathState) isHealthy() bool { return s == PathResponsive || s == PathLate }

type path struct {
	session             *session
	match               *match
	state               PathState
	observed            PathObservation
	openTime, retryTime time.Time
	failureCount        int
	isRetained          bool
}

func (a *path) getID() PathID   { return PathID{a.session.id, a.match.id, a.isRetained} }
func (a *path) isHealthy() bool { return a.state.isHealthy() }

// isOnlyHealthyPath reports whether a is healthy, and its session has no such path over another match.
func (a *path) isOnlyHealthyPath() bool {
	return a.isHealthy() && !slices.ContainsFunc(filterItems(a.session.paths, (*path).isHealthy), func(other *path) bool { return other.match != a.match })
}

// isPrompt reports whether a delivers, and not only in bursts that are many seconds apart.
func (a *path) isPrompt() bool { return a.state == PathResponsive && a.observed.SlowReplyDelay == 0 }

func (m *match) findPath(s *session) *path { return m.paths.findPath(PathID{s.id, m.id, false}) }

func (m *match) findRetainedPath(s *session) *path { return m.paths.findPath(PathID{s.id, m.id, true}) }

// pathList is the paths of one match or one session.
type pathList []*path

func (l pathList) findPath(id PathID) *path {
	return findItem(l, func(a *path) bool { return a.getID() == id })
}

func (l pathList) hasState(state PathState) bool {
	return slices.ContainsFunc(l, func(a *path) bool { return a.state == state })
}

// hasOnlyFailures reports whether every path has ended, and no later one has been verified.
func (l pathList) hasOnlyFailures() bool {
	return len(l) > 0 && !slices.ContainsFunc(l, func(a *path) bool { return a.failureCount == 0 })
}

func (l pathList) sumRates() (rate float64) {
	for _, a := range filterItems(l, (*path).isHealthy) {
		rate += a.observed.BacklogRate
	}
	return rate
}

func (p *Policy) findPath(id PathID) *path {
	if m := p.findMatch(id.Match); m != nil {
		return m.paths.findPath(id)
	}
	return nil
}

func (p *Policy) observePath(a *path, observed PathObservation) {
	m := a.match
	// The packets of an outage are found to be lost with the first replies after it.
	if observed.LossShare > a.observed.LossShare && a.state == PathResponsive && p.now.Sub(p.recovery.lateTime) > relayReturnDelay {
		p.recovery.hasQueue = true
	}
	a.observed, m.byteCount = observed, max(m.byteCount, observed.ByteCount)
	if a.state == PathRetiring {
		return
	}
	a.state = observed.State
	switch a.state {
	case PathResponsive, PathLate:
		a.failureCount = 0
		if m.state == matchOpen {
			p.recordSuccess(m)
		}
	case PathRetiring:
		p.returnSlot(m)
	}
}

// returnSlot follows the owner's retirement of a path over m.
func (p *Policy) returnSlot(m *match) {
	p.retireUnusedMatch(m)
	p.nextSpareTime = p.now.Add(time.Duration((1 + p.drawJitter()) * float64(returnedSlotDelay)))
}

func (p *Policy) retireUnusedMatch(m *match) {
	if !slices.ContainsFunc(m.paths, (*path).isOnlyHealthyPath) {
		p.retireMatch(m)
	}
}

// getReplyTimeout returns how long a handshake or a first probe may take, which need one round trip.
func (p *Policy) getReplyTimeout() time.Duration {
	if !p.hasUsedRelay {
		return max(minReplyTimeout, 2*p.setupDuration) // roundTrip does not include the relay's hop yet.
	}
	return p.scaleTimeout(minReplyTimeout, 2)
}

// isCreating reports whether a handshake of s, which has no owner, is in progress that should succeed soon.
// After the loss of an owner, streams have waited too long to risk a lost packet.
func (p *Policy) isCreating(s *session) bool {
	return (p.hasHealthyMatch || len(p.lostOwners) == 0) && slices.ContainsFunc(s.paths, func(other *path) bool {
		return other.state == PathOpening && !p.hasElapsed(other.openTime, p.getReplyTimeout())
	})
}

// isPathDue is false for a failed path over a lost relay, unless that relay could not be replaced.
func (p *Policy) isPathDue(a *path) bool {
	if a.state != pathWaiting || (a.failureCount > 0 && a.match.fault == faultRelay && p.canReplaceMatch()) {
		return false
	}
	return p.hasPassed(a.retryTime) && (a.session.owner != "" || (a.session == p.primary && !p.isCreating(a.session)))
}

// freeChannel reports whether m has room for a path of s. If s has no other relay, it closes the path of a session that has one.
// Sessions without any other route take turns, so that none waits for longer than relayTurnDuration.
func (p *Policy) freeChannel(m *match, s *session) bool {
	used := filterItems(m.paths, func(a *path) bool { return !a.isRetained })
	if len(used) < maxMatchSessions {
		return true
	}
	redundant := findItem(used, func(a *path) bool {
		return slices.ContainsFunc(a.session.paths, func(other *path) bool { return other.match != m && other.isHealthy() })
	})
	if redundant == nil && s.isAwaitingResume() && m.isHealthy() && p.hasElapsed(s.workingTime, relayTurnDuration) {
		// m.paths is in the order of their creation.
		redundant = findItem(used, func(a *path) bool {
			return a.session != p.current && (a.state == pathWaiting || p.hasElapsed(a.openTime, longResumeDelay))
		})
	}
	if redundant == nil || slices.ContainsFunc(s.paths, func(a *path) bool { return a.match.mayReachBridges() }) {
		return false
	}
	p.closePath(redundant)
	return true
}

// openPaths gives every session a path over every open match that has room. Handshakes take turns,
// because each one that is answered makes a session at some bridge.
func (p *Policy) openPaths() {
	for _, s := range p.sessions {
		for _, m := range p.listOpen() {
			next := m.findPath(s)
			if next == nil {
				if !p.freeChannel(m, s) {
					continue
				}
				next = &path{session: s, match: m}
				s.paths, m.paths = append(s.paths, next), append(m.paths, next)
			}
			if next.isPrompt() {
				updateItem(m.findRetainedPath(s), p.closePath)
			}
			if p.isPathDue(next) {
				next.state, next.openTime = PathOpening, p.now
				p.addAction(OpenPath{next.getID(), slices.Clone(p.lostOwners)})
			}
		}
	}
}

func (p *Policy) closePath(closed *path) {
	removePaths(closed)
	p.addAction(ClosePath{closed.getID()})
}

func (p *Policy) closePaths(m *match) {
	for _, closed := range slices.Clone(m.paths) {
		p.closePath(closed)
	}
}

func removePaths(paths ...*path) {
	for _, a := range slices.Clone(paths) {
		a.session.paths, a.match.paths = removeItem(a.session.paths, a), removeItem(a.match.paths, a)
	}
}

func (p *Policy) endPath(ended *path, event PathEnded) {
	s, m, wasVerified := ended.session, ended.match, ended.state > PathOpening
	ended.state = pathWaiting
	// A verified path is refused when a bridge process on its route exits, and the next may take another route.
	if !m.takesPaths() || ended.isRetained || (wasVerified && event.Refusal != nil) {
		removePaths(ended)
		return
	}
	maxDelay := max(clampToResumeWindow(maxPathRetryDelay, s.getResumeTimeLeft()), time.Second)
	if s.owner == "" && m.isHealthy() {
		maxDelay = maxSuccessorRetryDelay
	} else if p.hasOwnerCrashed(s) && m.isHealthy() {
		maxDelay = max(maxDelay, min(s.observed.ResumeTimeLeft/recoveryAttemptCount, minBridgeSilence))
	}
	ended.retryTime = p.now.Add(getBackoffDelay(minRetryDelay, maxDelay, ended.failureCount, p.drawJitter()))
	ended.failureCount++
	switch {
	case event.IsRetired:
		p.returnSlot(m)
	case event.Refusal != nil:
		s.refusal, m.refusal = event.Refusal, event.Refusal
	case m.isHealthy() && !slices.ContainsFunc(m.paths, (*path).isHealthy):
		// The owner has lost the WebSocket. If the relay is live, its report is on its way.
		m.silentTime = ended.retryTime
	}
}
