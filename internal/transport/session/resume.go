package session

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// Each endpoint times the resume window itself, and a path that fails in one
// direction looks different from each end. Three rules keep the two in step:
//
//   - The client restarts its window only once it knows that the server has.
//   - A window stays open for a path whose first frames are arriving at its end.
//   - An unconfirmed path gets stream data only while neither endpoint is more than
//     resumeGrace into an outage, so that an application gets no bytes from a session
//     that is about to expire.

const (
	// resumeGrace lets a path that connects at the end of ResumeWindow finish
	// its handshake and probe.
	resumeGrace = 2 * time.Second
	// confirmationGrace replaces it once the peer's hello has arrived on a new path.
	// It covers two round trips through congested queues.
	confirmationGrace = 10 * time.Second
	// suspectSendDuration is how long a suspect path still gets data. If it
	// delivers that, the peer's window starts that much later.
	suspectSendDuration = 500 * time.Millisecond
	// minPause is more than a loaded host delays a timer.
	minPause = 2 * time.Second
)

// checkPause counts a pause of the process against the window, as the peer does. What the
// sockets received meanwhile is no evidence that a path still works.
func (e *engine) checkPause() {
	switch pause := e.now.Sub(e.deadline); {
	case pause >= ResumeWindow+resumeGrace:
		e.fail(ErrResumeTimeout)
	case pause >= minPause:
		if e.isConfirmed {
			e.isConfirmed, e.confirmedAt = false, e.deadline
		}
		for _, path := range e.paths {
			if path.isVerified() {
				path.requestConfirmation()
			}
		}
	}
}

func (e *engine) updateConnection() {
	isConnected := slices.ContainsFunc(e.paths, func(path *pathState) bool { return path.isVerified() && path.health != healthSuspect })
	if isConnected != e.isConnected {
		e.isConnected, e.connectionChangedAt = isConnected, e.now
	}
	isConfirmed := slices.ContainsFunc(e.paths, func(path *pathState) bool { return path.isConfirmed && path.health != healthSuspect })
	if isConfirmed || e.isConfirmed {
		e.isConfirmed, e.confirmedAt = isConfirmed, e.now
	}
}

func (e *engine) getResumeDeadline() monotime.Time {
	if e.isConnected {
		return monotime.Never
	}
	isArriving := func(path *pathState) bool { return path.addedAt > e.confirmedAt && path.hasHello }
	if e.confirmedAt > 0 && slices.ContainsFunc(e.paths, isArriving) {
		return e.confirmedAt.Add(ResumeWindow + confirmationGrace)
	}
	return e.confirmedAt.Add(ResumeWindow + resumeGrace)
}

func (e *engine) isRecentlyConfirmed() bool { return e.now < e.confirmedAt.Add(resumeGrace) }

// allowsStreamFrames reports whether stream data may be sent on path. A session that has never
// been connected has no accepted stream to lose, and its first request must not wait.
func (e *engine) allowsStreamFrames(path *pathState) bool {
	if path.health == healthSuspect && e.now >= path.suspectAt.Add(suspectSendDuration) {
		return false
	}
	isReplacement := path.addedAt >= e.confirmedAt && e.isRecentlyConfirmed() && (e.isClient || path.isPeerRecent)
	return path.isConfirmed || e.confirmedAt == 0 || isReplacement
}
