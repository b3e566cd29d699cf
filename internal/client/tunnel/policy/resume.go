package policy

import (
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// A match that works for one session may not reach the owner of another. That owner has either
// crashed or is reachable through other relays, and only a match with another relay shows which.

// The only attempt for an owner that a front finds silent starts between these delays after the session's last relay path.
const minLastAttemptDelay, maxLastAttemptDelay = 15 * time.Second, 45 * time.Second

// requestResumeMatches tries one further relay at a time for each session that awaits its resume
// while the matches work for other sessions. Redials, which cost no slot, are tried first.
func (p *Policy) requestResumeMatches() {
	overdue := filterItems(p.sessions, p.isResumeOverdue)
	if len(overdue) == 0 {
		for kind := range p.retries {
			p.retries[kind].urgent = retry{}
		}
	}
	for _, s := range overdue {
		// After an outage of all matches, each session recovers with its own next probe.
		if p.hasElapsed(p.healthChangeTime, p.scaleTimeout(liveRelaySilence, 4)) && p.isResumeAttemptDue(s) {
			p.requestUrgentMatches(s, filterItems(p.matches, func(m *match) bool { return p.isResumeAttemptFor(m, s) }))
		}
	}
}

// isResumeAttemptDue permits one offer if a front finds the owner of s silent too. It has then almost
// certainly crashed, and all of its users would take slots and handshakes from those of the other bridges.
func (p *Policy) isResumeAttemptDue(s *session) bool {
	if !s.isReportedSilent() {
		return true
	}
	if s.lastAttemptDelay == 0 {
		s.lastAttemptDelay = minLastAttemptDelay + time.Duration(p.drawJitter()*float64(maxLastAttemptDelay-minLastAttemptDelay))
	}
	dueTime := s.relayTime.Add(s.lastAttemptDelay)
	return s.resumeOfferTime.Before(dueTime) && p.hasPassed(dueTime)
}

func (p *Policy) hasAwaitedRelay(s *session, duration time.Duration) bool {
	return s.isAwaitingRelay() && p.hasElapsed(s.relayTime, duration)
}

// needsOwnRelay reports whether the owner of s may be out of reach of the other bridges. If a front finds it silent too,
// it has probably crashed, and the spares of all its sessions would load the other bridges while they create the successors.
func (p *Policy) needsOwnRelay(s *session) bool {
	return !s.isReportedSilent() && p.hasAwaitedRelay(s, longResumeDelay)
}

func (p *Policy) isResumeOverdue(s *session) bool {
	timeout := p.scaleTimeout(minBridgeSilence, 8)
	if s.notice.IsOverloaded {
		timeout = overloadedSilence
	}
	// The standby can keep a session waiting without end, and each attempt discloses a relay.
	return p.hasAwaitedRelay(s, timeout) && !p.hasElapsed(s.relayTime, maxBridgeSilence)
}

// isResumeAttemptFor reports whether m was requested for the resume of s, which is overdue, and may still reach its owner.
func (p *Policy) isResumeAttemptFor(m *match, s *session) bool {
	return m.request.Kind == signaling.KindResume && m.request.OwnerHint == s.owner && m.requestTime.After(s.relayTime) &&
		(m.state < matchOpen || !p.hasElapsed(m.openTime, p.scaleTimeout(minBridgeSilence, 8)))
}

// findResumeTarget returns the session for which m is a resume attempt, or nil.
func (p *Policy) findResumeTarget(m *match) *session {
	return findItem(filterItems(p.sessions, p.isResumeOverdue), func(s *session) bool { return p.isResumeAttemptFor(m, s) })
}
