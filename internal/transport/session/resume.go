package session

import (
	"slices"
	"time"
)

// Each endpoint times the resume window itself, and a path that fails in one
// direction looks different from each end. Three rules keep the two in step:
//
//   - The client restarts its window only once it knows that the server has.
//   - A window stays open for a path whose first frames are arriving at its end.
//   - No stream data is sent later than resumeGrace into an outage, so that an
//     application gets no bytes from a session that is about to expire.

const (
	// resumeGrace lets a path that connects at the end of ResumeWindow finish
	// its handshake and probe.
	resumeGrace = 2 * time.Second
	// confirmationGrace replaces it once the peer's hello has arrived on a new path.
	// It covers two round trips through congested queues.
	confirmationGrace = 10 * time.Second
	// suspectSendDuration is how long an outage's suspect paths still get data. If they
	// deliver it, the peer's window starts that much later.
	suspectSendDuration = 500 * time.Millisecond
	// minPause is more than a loaded host delays a timer.
	minPause = 2 * time.Second
)

// advanceConfirmation follows a path's confirmation at the client. Its ping comes
// after its acknowledgement of the server's hello, so both ends have verified the path
// when the server reads the ping, and the client knows so from the reply.
func (e *engine) advanceConfirmation(path *pathState, position uint64) {
	switch {
	case path.confirmPosition > 0:
		path.isConfirmed = position >= path.confirmPosition
	case e.isClient:
		e.requestConfirmation(path)
	}
}

func (e *engine) requestConfirmation(path *pathState) {
	e.sendRecord(path, frame{kind: framePing}, nil)
	path.isConfirmed, path.confirmPosition = false, path.sentPosition
}

// checkPause counts a pause of the process against the window, as the peer does. What the
// sockets received meanwhile is no evidence that a path still works.
func (e *engine) checkPause() {
	switch pause := e.now - e.deadline; {
	case pause >= ResumeWindow+resumeGrace:
		e.fail(ErrResumeTimeout)
	case pause >= minPause:
		if e.isConfirmed {
			e.isConfirmed, e.confirmedAt = false, e.deadline
		}
		for _, path := range e.paths {
			if path.isVerified {
				e.requestConfirmation(path)
			}
		}
	}
}

// handlePing is the server's part of the confirmation.
func (e *engine) handlePing(path *pathState) {
	path.acknowledgeAt = e.now
	path.isConfirmed = path.isConfirmed || (!e.isClient && path.isVerified && path.confirmPosition == 0)
}

func (e *engine) updateConnection() {
	isConnected := slices.ContainsFunc(e.paths, func(path *pathState) bool { return path.isVerified && !path.isSuspect })
	if isConnected != e.isConnected {
		e.isConnected, e.connectionChangedAt = isConnected, e.now
	}
	isConfirmed := slices.ContainsFunc(e.paths, func(path *pathState) bool { return path.isConfirmed && !path.isSuspect })
	if isConfirmed || e.isConfirmed {
		e.isConfirmed, e.confirmedAt = isConfirmed, e.now
	}
}

func (e *engine) getResumeDeadline() instant {
	if e.isConnected {
		return never
	}
	isArriving := func(path *pathState) bool { return path.addedAt > e.confirmedAt && path.hasHello }
	if e.confirmedAt > 0 && slices.ContainsFunc(e.paths, isArriving) {
		return e.confirmedAt + ResumeWindow + confirmationGrace
	}
	return e.confirmedAt + ResumeWindow + resumeGrace
}

// allowsStreamFrames reports whether the scheduler may run. A session that has never
// been connected has no accepted stream to lose, and its first request must not wait.
func (e *engine) allowsStreamFrames() bool {
	if e.isConfirmed || e.confirmedAt == 0 || e.now < e.confirmedAt+suspectSendDuration {
		return true
	}
	return e.now < e.confirmedAt+resumeGrace && slices.ContainsFunc(e.paths, func(path *pathState) bool { return !path.isSuspect })
}
