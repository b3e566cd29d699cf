package policy

import (
	"slices"
	"time"
)

const (
	// maxSessions bounds the sessions that forged refusals can make a client hold.
	maxSessions = 4
	// successorTimeout is how long new streams wait for the successor of a draining
	// session, which takes two round trips, before they use the draining one again.
	successorTimeout = 2 * time.Second
	// scarceIdleTimeout replaces Config.IdleTimeout while other clients wait for slots.
	// It spans the pause between the requests of one page.
	scarceIdleTimeout = 2 * time.Second
	// firstUseTimeout lets a user who waited for a slot open an application.
	firstUseTimeout = 15 * time.Second
	// singleMatchSilence makes one live relay's silence as telling as that of two.
	singleMatchSilence = 500 * time.Millisecond
)

type sessionState int

const (
	// sessionStarting has not had a verified path.
	sessionStarting sessionState = iota
	sessionHealthy
	sessionInterrupted
	sessionClosed
)

type session struct {
	id        SessionID
	state     sessionState
	startTime time.Time
	// owner is empty until the session is created.
	owner    string
	observed SessionObserved
	notice   OwnerNotified
	// refusal is the last refused path since the session was healthy.
	refusal *Failure
	// isOwnerSuspect is set until the session is healthy again. A relay can cause it, so
	// it only sends new streams to a second session.
	isOwnerSuspect bool
	// requestTime is when the session was last healthy, or had a match requested for it.
	requestTime time.Time
}

func (s *session) isHealthy() bool    { return s.state == sessionHealthy }
func (s *session) hasStreams() bool   { return s.observed.StreamCount > 0 }
func (s *session) hasLostOwner() bool { return s.notice.IsDraining || s.isOwnerSuspect }

// getResumeTimeLeft is positive while streams break unless a path is found in time.
func (s *session) getResumeTimeLeft() time.Duration {
	if s.state == sessionInterrupted && s.hasStreams() {
		return s.observed.ResumeTimeLeft
	}
	return 0
}

// getResumeTimeLeft returns the shortest time of any session, or 0 if none waits.
func (p *Policy) getResumeTimeLeft() (shortest time.Duration) {
	for _, s := range p.sessions {
		if timeLeft := s.getResumeTimeLeft(); timeLeft > 0 && (shortest == 0 || timeLeft < shortest) {
			shortest = timeLeft
		}
	}
	return shortest
}

func (p *Policy) findSession(id SessionID) *session {
	return findItem(p.sessions, func(s *session) bool { return s.id == id })
}

func (p *Policy) updateSessionHealth(s *session) {
	switch {
	case p.hasHealthyPath(s):
		if s.state == sessionStarting {
			p.connectTime = p.now
		}
		s.state, s.refusal, s.isOwnerSuspect, s.requestTime = sessionHealthy, nil, false, p.now
	case s.isHealthy():
		s.state = sessionInterrupted
	}
}

// isOwnerSilent reports whether the owner of s, rather than its relays, seems lost.
func (p *Policy) isOwnerSilent(s *session) bool {
	switch hasOpens := s.observed.PendingOpenCount > 0; {
	case s.owner != "" && s.refusal != nil:
		// A second session would compete with open streams, and is only for new ones.
		return hasOpens || !s.hasStreams()
	case s.state != sessionInterrupted || !hasOpens:
		return false
	}
	silent, delay := filterItems(p.matches, p.isSilentBeyondRelay), singleMatchSilence
	if p.isBridgeSlow() {
		delay = slowBridgeSilence
	} else if len(silent) > 1 {
		delay = 0
	}
	return slices.ContainsFunc(silent, func(m *match) bool { return p.hasElapsed(m.suspectTime, delay) })
}

func (p *Policy) hasIdleTimeoutPassed() bool {
	if p.connectTime.IsZero() || slices.ContainsFunc(p.sessions, (*session).hasStreams) {
		return false // Launch never idles.
	}
	isScarce := p.isPrimaryHealthy() && p.primary.notice.IsScarce
	if isScarce && p.hasElapsed(p.lastStreamTime, scarceIdleTimeout) &&
		(p.lastStreamTime.After(p.connectTime) || p.hasElapsed(p.connectTime, firstUseTimeout)) {
		return true
	}
	return p.hasElapsed(p.lastStreamTime, p.config.IdleTimeout) && p.hasElapsed(p.connectTime, p.config.IdleTimeout)
}

// selectSessions prefers the oldest session that works, so that a needless second
// one ends, and starts a successor when the primary one can take no streams.
func (p *Policy) selectSessions() {
	if p.isIdle = p.isIdle || p.hasIdleTimeoutPassed(); p.isIdle || p.isClosed {
		p.primary, p.current, p.lostOwners = nil, nil, nil
		return
	}
	if p.primary != nil && !p.primary.isHealthy() && p.isOwnerSilent(p.primary) {
		p.primary.isOwnerSuspect = true
	}
	switch working := findItem(p.sessions, func(s *session) bool { return s.isHealthy() && !s.notice.IsDraining }); {
	case working != nil:
		p.primary, p.lostOwners = working, nil
	case p.primary == nil:
		p.startSession()
	case p.primary.hasLostOwner() && len(p.sessions) < maxSessions:
		p.lostOwners = append(p.lostOwners[max(len(p.lostOwners)+1-maxSessions, 0):], p.primary.owner)
		p.startSession()
	}
	p.current = p.primary
	if fallback := p.findFallback(); fallback != nil && (p.primary.refusal != nil || p.hasElapsed(p.primary.startTime, successorTimeout)) {
		p.current = fallback
	}
	// An open of a session that once worked may have been dialed already, so it moves
	// only to one that works, or whose owner has just answered its handshake.
	isCurrentUsable := p.current.isHealthy() || (p.current.state == sessionStarting && p.current.owner != "")
	for _, s := range p.sessions {
		if s != p.current && s.observed.PendingOpenCount > 0 && (s.state == sessionStarting || (!s.isHealthy() && isCurrentUsable)) {
			p.addAction(MoveOpens{s.id})
		}
	}
}

// findFallback returns a healthy draining session, if the primary one is not healthy.
func (p *Policy) findFallback() *session {
	if p.primary == nil || p.primary.isHealthy() {
		return nil
	}
	return findItem(p.sessions, (*session).isHealthy)
}

func (p *Policy) startSession() {
	p.primary = &session{id: SessionID(p.allocateID()), startTime: p.now}
	p.sessions = append(p.sessions, p.primary)
	p.addAction(StartSession{p.primary.id})
}

func (p *Policy) closeUnusedSessions() {
	fallback := p.findFallback()
	for _, s := range slices.Clone(p.sessions) {
		if p.isClosed || (s != p.primary && s != fallback && !s.hasStreams()) {
			p.closeSession(s)
		}
	}
}

func (p *Policy) closeSession(s *session) {
	s.state, p.sessions = sessionClosed, removeItem(p.sessions, s)
	if p.primary == s {
		p.primary = nil
	}
	p.abandonPaths(func(other *path) bool { return other.session == s })
	p.addAction(CloseSession{s.id})
}
