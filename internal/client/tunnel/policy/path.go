package policy

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// A handshake or a first probe takes one round trip. It has stalled after
	// stallRoundTrips, and at least minStallDelay.
	minStallDelay, stallRoundTrips = 400 * time.Millisecond, 2
	// maxPathRetryDelay keeps the retries within a bridge's limit of channels per carrier.
	maxPathRetryDelay = 3 * time.Second
	// returnedSlotDelay, and up to as much again, lets a waiting client take a slot that
	// the owner took back before this one asks for a spare.
	returnedSlotDelay = time.Second
)

// PathState is the state of one session's path over one match.
type PathState int

// A driver observes the exported states.
const (
	// PathOpening has not been verified.
	PathOpening PathState = iota
	PathHealthy
	// PathSuspect was verified, and is silent although a reply is overdue.
	PathSuspect
	// PathRetiring carries traffic until the session has a healthy path.
	PathRetiring
	// pathClosing waits for PathEnded.
	pathClosing
	// pathWaiting does not exist in the driver, and is opened at retryTime.
	pathWaiting
)

type path struct {
	session *session
	match   *match
	state   PathState
	// byteCount is from the last observation.
	byteCount           uint64
	roundTrip           time.Duration
	openTime, retryTime time.Time
	failureCount        int
}

func (a *path) getID() PathID { return PathID{a.session.id, a.match.id} }

func (p *Policy) findPath(id PathID) *path {
	return findItem(p.paths, func(other *path) bool { return other.getID() == id })
}

func (p *Policy) hasPath(m *match, state PathState) bool {
	return slices.ContainsFunc(p.paths, func(other *path) bool { return other.match == m && other.state == state })
}

func (p *Policy) hasHealthyPath(s *session) bool {
	return slices.ContainsFunc(p.paths, func(other *path) bool { return other.session == s && other.state == PathHealthy })
}

func (p *Policy) observePath(observed *path, observation PathObservation) {
	m := observed.match
	if observation.ByteCount > observed.byteCount {
		m.byteCount += observation.ByteCount - observed.byteCount
		observed.byteCount = observation.ByteCount
	}
	if observed.state >= PathRetiring {
		return
	}
	observed.state, observed.roundTrip = observation.State, observation.RoundTrip
	switch observed.state {
	case PathHealthy:
		observed.failureCount = 0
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
	retryTime := p.now.Add(time.Duration((1 + p.drawJitter()) * float64(returnedSlotDelay)))
	p.spareRetry.retryTime, p.furtherRetry.retryTime = retryTime, retryTime
}

func (p *Policy) retireUnusedMatch(m *match) {
	if !slices.ContainsFunc(p.paths, func(other *path) bool { return other.match == m && p.isOnlyHealthyPath(other) }) {
		p.retireMatch(m)
	}
}

func (p *Policy) isOnlyHealthyPath(a *path) bool {
	return a.state == PathHealthy && !slices.ContainsFunc(p.paths, func(other *path) bool {
		return other != a && other.session == a.session && other.state == PathHealthy
	})
}

// getStallDelay returns how long a path over m may take to be answered.
func (p *Policy) getStallDelay(m *match) time.Duration {
	if p.roundTrip == 0 {
		// Opening the data channel took at least two round trips to the relay.
		return max(minStallDelay, 2*m.openTime.Sub(m.answerTime))
	}
	return max(minStallDelay, stallRoundTrips*p.roundTrip)
}

// isCreating reports whether a handshake of s is in progress that should succeed soon.
func (p *Policy) isCreating(s *session) bool {
	return s.owner == "" && slices.ContainsFunc(p.paths, func(other *path) bool {
		return other.session == s && other.state == PathOpening && !p.isSuspect(other.match) &&
			!p.hasElapsed(other.openTime, p.getStallDelay(other.match))
	})
}

// openPaths gives every session a path over every open match. Handshakes take turns,
// because each one that is answered makes a session at some bridge.
func (p *Policy) openPaths() {
	for _, s := range p.sessions {
		for _, m := range filterItems(p.matches, (*match).takesPaths) {
			next := p.findPath(PathID{s.id, m.id})
			if next == nil {
				next = &path{session: s, match: m, state: pathWaiting}
				p.paths = append(p.paths, next)
			}
			if next.state == pathWaiting && p.hasPassed(next.retryTime) && !p.isCreating(s) && (s.owner != "" || s == p.primary) {
				next.state, next.openTime, next.byteCount = PathOpening, p.now, 0
				p.addAction(OpenPath{next.getID(), slices.Clone(p.lostOwners)})
			}
		}
	}
}

func (p *Policy) closePath(closed *path) {
	if closed.state < pathClosing {
		closed.state = pathClosing
		p.addAction(ClosePath{closed.getID()})
	}
}

// abandonPaths is for paths that the driver ends along with their session or match.
func (p *Policy) abandonPaths(isAbandoned func(*path) bool) {
	p.paths = slices.DeleteFunc(p.paths, func(other *path) bool { return other.state == pathWaiting && isAbandoned(other) })
	for _, abandoned := range filterItems(p.paths, isAbandoned) {
		abandoned.state = pathClosing
	}
}

func (p *Policy) endPath(ended *path, event PathEnded) {
	s, m, wasClosing := ended.session, ended.match, ended.state == pathClosing
	p.withdrawActions(RetirePath{event.PathID}, ClosePath{event.PathID})
	if ended.state = pathWaiting; s.state == sessionClosed || !m.takesPaths() {
		p.paths = removeItem(p.paths, ended)
		return
	}
	if wasClosing {
		return
	}
	delay := backoff.Exponential{Initial: minRetryDelay, Limit: maxPathRetryDelay}.GetDelayWithJitter(ended.failureCount, p.drawJitter())
	ended.retryTime = p.now.Add(min(delay, max(clampToResumeWindow(delay, s.getResumeTimeLeft()), time.Second)))
	ended.failureCount++
	switch event.Reason {
	case PathRetired:
		p.returnSlot(m)
	case PathRefused:
		s.refusal = &Failure{Stage: StageBridge, Cause: event.Cause}
		m.refusal = s.refusal
	case PathClosed:
		// The owner has lost the carrier, or the session has given up on it.
		if m.state == matchVerified && !p.hasPath(m, PathHealthy) && p.hasHealthyPath(s) {
			p.closeMatch(m)
		}
	}
}
