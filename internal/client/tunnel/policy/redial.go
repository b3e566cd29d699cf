package policy

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// A relay replaces a failed WebSocket by itself. The client asks it to redial if the ingress does
// not reach an owner or is about to exit, and when a new stream waits for an owner that may be lost.

// redialInterval separates the requests to one relay, which makes no more than that.
const redialInterval = 4 * time.Second

// After relayTurnDuration without a path, a session takes the relay that other streams depend on. A further relay has
// been tried by then. Sessions whose owners cannot reach each other alternate from then on.
const relayTurnDuration = minBridgeSilence + longResumeDelay

// A forwarded path costs two bridges. The users of a lost owner all have one, and their redials are spread over these delays.
const minDirectRouteDelay, maxDirectRouteDelay = 10 * time.Second, 40 * time.Second

func (m *match) hasStableHop() bool {
	return m.hop.Status == carrier.HopConnected && !m.hop.IsRedialing
}

// isForwardedTo reports whether the relay of m is connected to another node than the owner of s.
func (m *match) isForwardedTo(s *session) bool {
	return m.hop.Status == carrier.HopConnected && m.hasReachedBridge() && s.owner != "" && m.hop.Bridge != s.owner
}

// lacksDirectRoute is false while a slow owner answers on a retained path. A redial would gain
// nothing, and put the other sessions behind that owner's link.
func (m *match) lacksDirectRoute(s *session) bool {
	return m.isForwardedTo(s) && cmp.Or(m.findRetainedPath(s), &path{}).observed.SlowReplyDelay == 0
}

func (s *session) isForwardedBy(m *match) bool { return m.isForwardedTo(s) }

// changeHop attaches the sessions again if the relay has replaced its WebSocket.
func (p *Policy) changeHop(m *match, hop carrier.HopState) {
	if hop.Generation != m.hop.Generation {
		m.previousBridge = m.hop.Bridge
		for _, a := range filterItems(m.paths, func(a *path) bool { return !a.isRetained }) {
			p.leavePath(a)
		}
	}
	m.hop, m.hopTime = hop, p.now
}

// leavePath closes a path whose relay has left its ingress, unless that is the owner, which is silent or had to
// yield the relay to another session. A new path to a slow or isolated owner might never work.
func (p *Policy) leavePath(a *path) {
	s, m := a.session, a.match
	// maxMatchSessions leaves a channel for only one retained path.
	hasRetained := slices.ContainsFunc(m.paths, func(other *path) bool { return other.isRetained })
	isNeeded := !a.isPrompt() || slices.ContainsFunc(p.sessions, (*session).isAwaitingRelay)
	if a.state <= PathOpening || !isNeeded || s.owner != m.previousBridge || hasRetained {
		p.closePath(a)
		return
	}
	p.addAction(RetainPath{a.getID()})
	a.isRetained = true
}

// hasRouteFailed reports whether the path of s over the live relay of m has ended, or has had time to be answered.
func (p *Policy) hasRouteFailed(s *session, m *match) bool {
	a := m.findPath(s)
	return a != nil && m.isRelayLive() && (a.failureCount > 0 || p.hasElapsed(getLaterTime(m.silentTime, a.openTime), p.getReplyTimeout()))
}

func (p *Policy) requestRedials() {
	interval := redialInterval
	if p.isOverloaded() {
		interval = max(interval, clampToResumeWindow(overloadedSilence, p.getResumeTimeLeft()))
	}
	p.updateRoutedOwner()
	for _, m := range filterItems(p.listOpen(), (*match).hasStableHop) {
		target, request := p.chooseRedialTarget(m), p.getLeaveRequest(m)
		if m.lacksDirectRoute(target) && p.allowsRedialTo(target) {
			request = carrier.RedialRequest{Bridge: target.owner, RequiresSilence: !m.isHealthy() && cmp.Or(m.refusal, target.refusal) == nil}
		}
		if request.Bridge != "" && p.hasElapsed(m.redialTime, interval) && p.allowsRecovery() {
			p.chargeRecovery()
			m.hop.IsRedialing, m.redialTime, p.redialTime = true, p.now, p.now
			if !request.AvoidsBridge {
				target.redialTime, m.needsDirectRoute = p.now, false
			}
			p.addAction(RequestRedial{m.id, request})
		}
	}
}

// updateRoutedOwner marks the matches whose ingress was chosen without the primary session's owner. After the loss
// of an owner it waits until that one's sessions have ended, since they may need the relays, and then for a random delay.
func (p *Policy) updateRoutedOwner() {
	if slices.ContainsFunc(p.sessions, func(s *session) bool { return s.isOwnerUnreachable }) {
		p.ownerLossTime = p.now
		return
	}
	owner := cmp.Or(p.primary.owner, p.routedOwner)
	if owner == p.routedOwner {
		return
	}
	p.routedOwner, p.directRouteTime = owner, p.now
	if !p.ownerLossTime.IsZero() {
		p.directRouteTime = p.ownerLossTime.Add(minDirectRouteDelay + time.Duration(p.drawJitter()*float64(maxDirectRouteDelay-minDirectRouteDelay)))
	}
	for _, m := range p.matches {
		m.needsDirectRoute = true
	}
}

// getLeaveRequest returns the request with which the relay of m leaves the owner for which a new stream
// waits, or the zero value. Only one relay is asked, since a busy node is late for all of its clients.
func (p *Policy) getLeaveRequest(m *match) carrier.RedialRequest {
	s := p.primary
	hasOtherLeft := slices.ContainsFunc(filterItems(p.matches, (*match).isRelayLive), s.isForwardedBy)
	isOnLostOwner := slices.ContainsFunc(p.sessions, func(lost *session) bool { return lost.isOwnerUnreachable && lost.owner == m.hop.Bridge })
	switch {
	case isOnLostOwner && !s.hasHealthyPath && !s.isOwnerUnreachable:
		// The successor would otherwise have only its standby, where a lost packet costs more.
		return carrier.RedialRequest{Bridge: m.hop.Bridge, AvoidsBridge: true, RequiresSilence: true}
	case s.observed.PendingOpenCount == 0 || m.hop.Bridge != s.owner || p.isBridgeSlow() || !p.hasElapsed(p.redialTime, redialInterval):
	case m.isVerifiedAndLive() && !hasOtherLeft && p.hasElapsed(s.workingTime, p.scaleTimeout(longResumeDelay, 8)):
		// The relay would have reported a silent node by now. One that sends but does not receive looks live to it.
		return carrier.RedialRequest{Bridge: s.owner, AvoidsBridge: true}
	case cmp.Or(m.findPath(s), &path{}).state == PathLate && !s.isOwnerHeard():
		// This is a second before the relay would notice a loss. The reply of a live node cancels the redial.
		return carrier.RedialRequest{Bridge: s.owner, AvoidsBridge: true, RequiresSilence: true}
	}
	return carrier.RedialRequest{}
}

// chooseRedialTarget returns the session whose owner m should reach directly, or noSession. Working
// matches move one at a time, so that another carries the traffic meanwhile.
func (p *Policy) chooseRedialTarget(m *match) *session {
	waiting := p.getWaitingSession()
	resuming, nextMatch := p.chooseResumeRedial()
	isOtherMoving := slices.ContainsFunc(p.listOpen(), func(other *match) bool {
		return other.hop.IsRedialing || (other.previousBridge != "" && other.fault == faultNone)
	})
	switch target := p.findResumeTarget(m); {
	case m.previousBridge == waiting.owner && !p.hasElapsed(m.hopTime, longResumeDelay): // The relay has just found it silent.
	case p.hasRouteFailed(waiting, m):
		return waiting
	case !m.isHealthy():
	case target != nil && p.canMoveFor(m, target):
		return target // The redial of another relay may take as long as this attempt has.
	case isOtherMoving:
	case m == nextMatch:
		return resuming
	case m.needsDirectRoute && p.primary.hasHealthyPath && p.primary.owner == p.routedOwner && p.hasPassed(p.directRouteTime):
		return p.primary
	}
	return &p.noSession
}

// chooseResumeRedial returns a session that awaits a relay and a working match that may dial its owner, or nil. Each is the
// one that was in a redial least recently, so that neither an older session nor a lost owner starves another.
func (p *Policy) chooseResumeRedial() (*session, *match) {
	waiting := filterItems(p.sessions, (*session).isAwaitingRelay)
	slices.SortStableFunc(waiting, func(a, b *session) int { return a.redialTime.Compare(b.redialTime) })
	for _, s := range waiting {
		candidates := filterItems(p.listHealthy(), func(m *match) bool { return m.lacksDirectRoute(s) && p.canMoveFor(m, s) })
		if len(candidates) > 0 && (s.refusal != nil || p.hasElapsed(s.relayTime, minBridgeSilence)) {
			return s, slices.MinFunc(candidates, func(a, b *match) int { return a.redialTime.Compare(b.redialTime) })
		}
	}
	return nil, nil
}

// canMoveFor reports whether the resuming session s may take the relay of m from the other sessions.
func (p *Policy) canMoveFor(m *match, s *session) bool {
	return p.hasElapsed(s.workingTime, relayTurnDuration) || !slices.ContainsFunc(m.paths, func(a *path) bool { return a.session.hasStreams() && a.isOnlyHealthyPath() })
}
