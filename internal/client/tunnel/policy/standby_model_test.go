package policy

import (
	"cmp"
	"testing"
	"time"
)

const (
	// A front reports a silent bridge after silenceReportDelay. A standby fails after frontTimeout without a front.
	silenceReportDelay, frontTimeout = 400 * time.Millisecond, 5 * time.Second
	// standbyRate is what a front gives one session, in bytes per second.
	standbyRate = 250_000
	// The reply to a check is overdue after lateCheckDelay.
	lateCheckDelay = 4*roundTrip + 600*time.Millisecond
)

// frontModel is the fronts' side of the standby. The zero value offers none.
type frontModel struct {
	hasStandby bool
	// isUplinkThrottled is what the sessions report of the link to the fronts.
	isUplinkThrottled bool
	// refusalHint is positive while the budget refuses new standbys.
	refusalHint time.Duration
	// unreachableBridge is a node to which the fronts have no route.
	unreachableBridge                  string
	openCount, attachCount, checkCount int
	// useDuration is how long sessions with streams have had only the standby.
	useDuration time.Duration
}

type standbyModel struct {
	OpenStandby
	StandbyObservation
	// changeTime is when isWorking last changed, and frontTime when the client last reached a front.
	openTime, changeTime, frontTime time.Time
	// checkTime is that of the unanswered check, or zero.
	checkTime             time.Time
	isCreating, isWorking bool
	// isCutOff means that this standby's front reaches no bridge.
	isCutOff bool
	// extraRoundTrip delays the first reply after a silence.
	extraRoundTrip time.Duration
}

func (m *sessionModel) isOnHealthyStandby() bool {
	return m.standby != nil && m.standby.State == PathResponsive
}

// startWithStandby returns a client with one stream, one relay and a standby.
func startWithStandby(t *testing.T, maxMatches int) *simulation {
	s := newSimulation(t, maxMatches, 1)
	s.front.hasStandby = true
	s.openStream()
	s.waitForMatches(1, 5*time.Second)
	s.runFor(2 * time.Second)
	return s
}

func (s *simulation) openStandby(action OpenStandby) {
	model := s.sessions[action.Session]
	if model.standby != nil && !model.standby.isCutOff {
		s.front.openCount++ // The second standby has the fault of the first, which stays.
		return
	}
	if !s.front.hasStandby {
		s.handle(StandbyEnded{Session: action.Session, RetryAfter: time.Minute})
		return
	}
	s.front.openCount++
	model.standby = &standbyModel{OpenStandby: action, openTime: s.now, changeTime: s.now, frontTime: s.now, isCreating: model.owner == ""}
	model.standby.State = PathOpening
}

func (s *simulation) checkStandby(standby *standbyModel) {
	s.front.checkCount++
	standby.checkTime = cmp.Or(standby.checkTime, s.now)
}

func (s *simulation) advanceStandby(id SessionID, model *sessionModel) {
	standby := model.standby
	if standby == nil {
		return
	}
	previous, isUsed := standby.StandbyObservation, s.countHealthyPaths(id) == 0
	reachesFront, owner := !s.isFrontBlocked && !s.isLinkDown(), s.bridges[model.owner]
	isOwnerSilent := owner != nil && (owner.isSilent || s.isBetweenBursts(owner, standby) || standby.isCutOff || model.owner == s.front.unreachableBridge)
	if isWorking := reachesFront && !isOwnerSilent && (owner == nil || !owner.isDroppingPackets); isWorking != standby.isWorking {
		standby.isWorking, standby.changeTime = isWorking, s.now
	}
	duration := s.now.Sub(standby.changeTime)
	if reachesFront {
		standby.frontTime, standby.IsBridgeSilent = s.now, isOwnerSilent && duration >= silenceReportDelay
		standby.checkTime = time.Time{}
	}
	standby.IsFrontLate = s.now.Sub(cmp.Or(standby.checkTime, s.now)) > lateCheckDelay
	switch isAnswered := standby.isWorking && duration >= s.roundTrip+standby.extraRoundTrip; {
	case s.now.Sub(standby.frontTime) > frontTimeout || (!standby.isWorking && isUsed && duration > resumeWindow):
		s.endStandby(model, StandbyEnded{Session: id, HasFrontFailed: !reachesFront})
	case isAnswered && standby.State == PathOpening && s.front.refusalHint > 0:
		s.endStandby(model, StandbyEnded{Session: id, RetryAfter: s.front.refusalHint})
	case isAnswered && standby.isCreating:
		s.createOverStandby(id, model)
	case isAnswered:
		if standby.State == PathOpening {
			s.front.attachCount++
		}
		standby.State = PathResponsive
		if isUsed {
			model.standbyByteCount++
			s.front.useDuration += tickDuration * time.Duration(min(model.streamCount, 1))
		}
	case standby.isWorking || !isUsed || standby.State == PathOpening: // An unused standby is hardly probed.
	case duration >= 3*s.roundTrip:
		standby.State = PathSuspect
	case duration >= s.roundTrip:
		standby.State = PathLate
	}
	s.hasChanged = s.hasChanged || standby.StandbyObservation != previous
}

func (s *simulation) endStandby(model *sessionModel, event StandbyEnded) {
	model.standby = nil
	s.handle(event)
}

func (s *simulation) createOverStandby(id SessionID, model *sessionModel) {
	owner := s.chooseOwner(s.drawBridge(), model.standby.AvoidedOwners)
	if owner == "" || model.owner != "" {
		s.endStandby(model, StandbyEnded{Session: id})
		return
	}
	model.owner, model.upgradeCount = owner, s.bridges[owner].upgradeCount
	model.standby.isCreating, model.standby.changeTime = false, s.now
	s.createdCount++
	s.handle(SessionCreated{PathID{Session: id}, owner})
}
