package policy

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// A match that works for one session may not reach the owner of another. That owner has either
// crashed or is reachable through other relays, and only a match with another relay shows which.

const (
	// A crashed owner's session tries a relay between these delays after its last relay path.
	minRouteAttemptDelay, maxRouteAttemptDelay = 15 * time.Second, 45 * time.Second
	// Its standbys are that delay divided by standbyIntervalDivisor apart, until finalAttemptPeriod remains of the resume window.
	standbyIntervalDivisor = 3
	finalAttemptPeriod     = 10 * time.Second
	// A first dial that has lasted ownerDialTimeout is taken to be one to the owner.
	ownerDialTimeout = 2 * time.Second
)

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
		if p.hasElapsed(p.healthChangeTime, p.scaleTimeout(liveRelaySilence, 4)) && p.allowsRelayAttempt(s) {
			p.requestUrgentMatches(s, filterItems(p.matches, func(m *match) bool { return p.isResumeAttemptFor(m, s) }))
		}
	}
}

// hasOwnerCrashed reports whether a front finds the owner of s silent, and another bridge does not reach it either. All
// of its users then wait at once, and their attempts would take slots, handshakes and requests from the other users.
// The path through that bridge, which is retried at little cost, shows the owner's return.
func (p *Policy) hasOwnerCrashed(s *session) bool {
	hasDependedOnStandby := s.workingTime.Sub(s.relayTime) >= minBridgeSilence
	return s.isReportedSilent() && !s.hasHealthyPath && !hasDependedOnStandby && !s.ownerListedTime.After(s.relayTime) &&
		(p.hasHealthyMatch || p.getRelayEvidence(s) != evidenceNone)
}

// updateOwnerListedTime detects that the brokers still hear the owner of s. They send the relay of a resume to the owner
// only then, and otherwise to another bridge, which answers its first dial at once unless it is slow.
func (p *Policy) updateOwnerListedTime(s *session) {
	isDialingOwner := func(m *match) bool {
		return m.request.OwnerHint == s.owner && m.requestTime.Sub(s.relayTime) >= minBridgeSilence &&
			m.isAwaitingFirstDial() && p.hasElapsed(m.openTime, p.scaleTimeout(ownerDialTimeout, 8))
	}
	if p.hasOwnerCrashed(s) && !p.isBridgeSlow() && slices.ContainsFunc(p.matches, isDialingOwner) {
		s.ownerListedTime = p.now
	}
}

// getRouteAttemptDelay spreads the attempts of a crashed owner's sessions, which all lose it at once.
func (p *Policy) getRouteAttemptDelay(s *session) time.Duration {
	if s.routeAttemptDelay == 0 {
		s.routeAttemptDelay = minRouteAttemptDelay + time.Duration(p.drawJitter()*float64(maxRouteAttemptDelay-minRouteAttemptDelay))
	}
	return s.routeAttemptDelay
}

// allowsRelayAttempt permits a session whose owner has crashed to try one further relay, in case only that one reaches it.
func (p *Policy) allowsRelayAttempt(s *session) bool {
	if !p.hasOwnerCrashed(s) {
		return true
	}
	dueTime := s.relayTime.Add(p.getRouteAttemptDelay(s))
	return s.resumeOfferTime.Before(dueTime) && p.hasPassed(dueTime)
}

// allowsStandbyAttempt spaces the standbys of a session whose owner has crashed. Shortly before its streams break it
// tries front after front, since the owner may be only paused, and in reach of only some.
func (p *Policy) allowsStandbyAttempt(s *session) bool {
	if !p.hasOwnerCrashed(s) {
		return true
	}
	interval := p.getRouteAttemptDelay(s) / standbyIntervalDivisor
	return p.hasElapsed(getLaterTime(s.standby.openTime, s.relayTime), interval) || p.hasPassed(p.now.Add(s.observed.ResumeTimeLeft-finalAttemptPeriod))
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
