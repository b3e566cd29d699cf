package policy

import (
	"slices"
	"time"
)

// Each session may have one standby: a path through a front to its owner, which takes no slot. The session
// sends data on it while no relay delivers, and the shortfall of a transfer. It keeps the session connected, but is no match: the
// client looks for a relay as it would without it. journal/standby-policy.md has the measurements.

const (
	// standbyIdleTimeout spans the pauses of a conversation. A held standby costs the front two requests.
	standbyIdleTimeout = 2 * time.Minute
	// standbyLinger keeps a standby that was opened for a fault until the new relay has carried data for a while.
	standbyLinger = 5 * time.Second
	// standbyOpenTimeout is how long a spare's request waits for a standby that has not failed before.
	standbyOpenTimeout = 2 * time.Second
	// The checks of a front are minCheckInterval apart, and up to a quarter more.
	minCheckInterval = time.Second
	// A second standby gets minFrontChangeDelay to deliver, doubling with each further one.
	minFrontChangeDelay = time.Second
	// Whatever a front's hint, resumeStandbyCount attempts fit in what remains of the resume window, at least minResumeStandbyDelay apart.
	resumeStandbyCount, minResumeStandbyDelay = 4, time.Second
	// A standby that lasts for stableStandbyAge clears the count of failures.
	stableStandbyAge = 30 * time.Second
	// A transfer is too heavy for the standby once it has had a backlog for bulkBacklog, or has
	// kept bulkRate, a quarter of what a front gives one session by default, for bulkDuration.
	bulkRate                  = 62_500
	bulkBacklog, bulkDuration = time.Second, 3 * time.Second
	// bulkSpareTimeout keeps the spare between heavy transfers. A longer one would pass 1.3 slots a user on mixed traffic.
	bulkSpareTimeout = 15 * time.Second
	// catchUpDuration is how long a light flow may have a backlog after the loss of its relay.
	catchUpDuration = time.Second
)

type standby struct {
	// state is pathWaiting while the driver has no standby.
	state    PathState
	openTime time.Time
	// The next one may be opened retryDelay after failureTime.
	failureTime  time.Time
	retryDelay   time.Duration
	failureCount int
	// isOwnerSilent is the front's report, which counts from reportTime.
	isOwnerSilent bool
	reportTime    time.Time
}

func (p *Policy) setSilenceReport(s *session, isSilent bool) {
	if !s.standby.isOwnerSilent {
		s.standby.reportTime = p.now
	}
	s.standby.isOwnerSilent = isSilent
}

// isReportedSilent reports whether a front finds the owner silent, and no relay has delivered since.
func (s *session) isReportedSilent() bool {
	return s.standby.isOwnerSilent && !s.relayReceiveTime.After(s.standby.reportTime)
}

// renewSilenceReport applies once the relays have fallen silent too. What they delivered after the report had waited in a queue.
func (p *Policy) renewSilenceReport(s *session) {
	if s.standby.isOwnerSilent && !s.isReportedSilent() && !s.paths.hasState(PathResponsive) && p.hasElapsed(s.relayReceiveTime, p.getReplyTimeout()) {
		s.standby.reportTime = s.relayReceiveTime
	}
}

// isOwnerHeard reports whether a front would have reported the loss of the owner of s.
func (s *session) isOwnerHeard() bool {
	return s.standby.state > PathOpening && !s.standby.isOwnerSilent && !s.observed.Standby.IsFrontLate
}

// observeStandby keeps the report of an earlier standby until the owner has answered this one.
func (p *Policy) observeStandby(s *session, observed StandbyObservation) {
	if s.standby.state == pathWaiting {
		return
	}
	s.standby.state = max(observed.State, PathOpening)
	if observed.IsBridgeSilent {
		p.setSilenceReport(s, true)
		// A slow owner makes the uplink seem throttled, and could not attach another standby in time.
		s.holdStandby(p.now.Add(standbyIdleTimeout))
	} else if observed.State > PathOpening {
		p.setSilenceReport(s, false)
		p.lacksFronts = false
	}
}

func (s *session) holdStandby(endTime time.Time) {
	s.standbyEndTime = getLaterTime(s.standbyEndTime, endTime)
}

func (p *Policy) endStandby(s *session, event StandbyEnded) {
	ended := &s.standby
	if ended.state > PathOpening && p.now.Sub(ended.openTime) >= stableStandbyAge {
		ended.failureCount = 0
	}
	if ended.state > PathOpening && !s.hasHealthyPath {
		event.RetryAfter = 0 // It concerns one front, and the others have not been asked.
	}
	maxDelay := maxSignalingDelay
	if s.hasHealthyPath {
		maxDelay = maxMatchDelay
	} else if s.isAwaitingRelay() {
		maxDelay = maxPathRetryDelay
	}
	ended.retryDelay = max(event.RetryAfter, getBackoffDelay(minRetryDelay, maxDelay, ended.failureCount, p.drawJitter())-p.now.Sub(ended.openTime))
	ended.state, ended.failureTime, ended.failureCount = pathWaiting, p.now, ended.failureCount+1
	s.observed.Standby = StandbyObservation{}
	p.setSilenceReport(s, event.IsBridgeUnreachable || p.hasOwnerCrashed(s)) // A refusal says nothing of the owner.
	p.lacksFronts = event.HasFrontFailed
}

func (p *Policy) closeStandby(s *session) {
	if s.standby.state != pathWaiting {
		s.standby, s.observed.Standby = standby{}, StandbyObservation{}
		p.addAction(CloseStandby{s.id})
	}
}

// needsStandby reports whether s has no relay, or has traffic that would notice the loss of one.
func (p *Policy) needsStandby(s *session) bool {
	if s.owner == "" {
		return s == p.primary && p.hasPassed(s.standbyCreateTime)
	}
	s.holdStandby(s.relayLossTime.Add(standbyLinger))
	return !p.hasPassed(s.standbyEndTime) || (!p.config.IsMetered && !s.observed.IsThrottled && !p.hasElapsed(s.activeTime, standbyIdleTimeout))
}

// getRefusalCutoff returns the time up to which no refusal or failure of a standby delays the next, or zero. One from before
// the loss of the relays does not, since a front keeps a reserve for sessions that have lost theirs.
func (p *Policy) getRefusalCutoff(s *session) time.Time {
	switch {
	case s.hasHealthyPath:
		return time.Time{}
	case s.dependsOnStandby():
		return getLaterTime(s.relayTime, p.now.Add(-s.getMaxStandbyDelay()))
	}
	return s.relayTime
}

// dependsOnStandby is isAwaitingResume, and also holds if the first path was lost between a stream's start and its own verification.
func (s *session) dependsOnStandby() bool { return s.owner != "" && s.hasStreams() && !s.isConnected }

// getMaxStandbyDelay applies while s depends on its standby.
func (s *session) getMaxStandbyDelay() time.Duration {
	return max(s.observed.ResumeTimeLeft/resumeStandbyCount, minResumeStandbyDelay)
}

// isStandbyDue applies while s has no standby.
func (p *Policy) isStandbyDue(s *session) bool {
	delay := s.standby.retryDelay
	if s.dependsOnStandby() {
		delay = min(delay, s.getMaxStandbyDelay())
	}
	return s.standby.failureTime.Before(p.getRefusalCutoff(s)) || p.hasElapsed(s.standby.failureTime, delay)
}

// needsOtherFront reports whether the fault may be at the standby's front: its report of a silent owner is all
// the evidence that s has, or half of the resume window has passed.
func (p *Policy) needsOtherFront(s *session) bool {
	isUnconfirmed := s.observed.Standby.IsBridgeSilent && !slices.ContainsFunc(p.listOpen(), (*match).mayReachBridges)
	return s.isAwaitingRelay() && (isUnconfirmed || s.observed.ResumeTimeLeft <= minResumeTimeLeft) && p.hasElapsed(s.standby.openTime, s.standby.retryDelay)
}

func (p *Policy) updateStandbys() {
	for _, s := range p.sessions {
		switch {
		case !p.needsStandby(s):
			p.closeStandby(s)
		case s.standby.state == pathWaiting:
			if p.isStandbyDue(s) && p.allowsStandbyAttempt(s) && p.allowsRecovery() {
				p.openStandby(s)
			}
		case p.needsOtherFront(s) && p.allowsStandbyAttempt(s) && p.allowsRecovery():
			s.standby.retryDelay = getBackoffDelay(minFrontChangeDelay, maxSignalingDelay, s.standby.failureCount, p.drawJitter())
			s.standby.failureCount++
			p.openStandby(s)
		}
	}
}

func (p *Policy) openStandby(s *session) {
	p.chargeRecovery()
	s.standby.state, s.standby.openTime = max(s.standby.state, PathOpening), p.now
	p.addAction(OpenStandby{Session: s.id, AvoidedOwners: slices.Clone(p.lostOwners), RefusalCutoff: p.getRefusalCutoff(s)})
}

// checkStandby finds a blocked front while the only relay can still carry the request for a spare.
// It follows the session's data, for which a phone's radio is awake already.
func (p *Policy) checkStandby() {
	s := p.current
	if s.standby.state == PathResponsive && len(p.listHealthy()) == 1 && p.config.MaxMatches > 1 &&
		s.activeTime.After(p.checkTime) && p.hasPassed(p.nextCheckTime) {
		p.checkTime, p.nextCheckTime = p.now, p.now.Add(time.Duration((1+p.drawJitter()/4)*float64(minCheckInterval)))
		p.addAction(CheckStandby{s.id})
	}
}

// lacksStandby reports whether s should have a spare in place of its standby. While the answer is
// unknown, the client neither requests a spare nor releases one.
func (p *Policy) lacksStandby(s *session) bool {
	switch {
	case s.owner == "" || s.isReportedSilent():
		return p.hasSpare()
	case s.standby.state == PathOpening && s.standby.failureCount == 0:
		return p.hasSpare() || p.hasElapsed(s.standby.openTime, p.scaleTimeout(standbyOpenTimeout, 4))
	case s.standby.state == PathSuspect && s.isOwnerHeard():
		// A slow owner is late on every route, and may answer a relay first.
		return p.hasSpare() || p.hasElapsed(s.lateTime, p.scaleTimeout(standbyOpenTimeout, 4))
	}
	return !s.standby.state.isHealthy() || s.standby.isOwnerSilent || s.observed.Standby.IsFrontLate
}

// updateBulkTime ignores the backlog that the loss of a relay leaves behind.
func (p *Policy) updateBulkTime() {
	for _, s := range p.sessions {
		if s.observed.Rate < bulkRate && !s.observed.Standby.NeedsSpare {
			s.lightTime = p.now
		}
		if s.observed.isFastTransfer() || p.now.Sub(s.lightTime) >= bulkDuration || min(s.observed.BacklogDuration, p.now.Sub(s.relayLossTime)-catchUpDuration) >= bulkBacklog {
			p.bulkTime = p.now
		}
	}
}

// canStandbyReplaceSpare reports whether the client's traffic would pass the loss of a relay on its standbys.
func (p *Policy) canStandbyReplaceSpare() bool {
	used := filterItems(p.sessions, (*session).hasStreams)
	if len(used) == 0 {
		used = p.sessions
	}
	return !slices.ContainsFunc(used, p.lacksStandby) && p.hasElapsed(p.bulkTime, bulkSpareTimeout)
}
