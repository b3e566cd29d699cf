package session

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// runWithPauses lets paused, whose packets arrive through input, run for less than a round trip at a time.
func (s *simulator) runWithPauses(paused *simulatedEndpoint, input *direction, duration time.Duration) {
	const pauseDuration, runDuration = 2700 * time.Millisecond, 100 * time.Millisecond
	for endAt := s.now.Add(duration); s.now < endAt; {
		// No timer fires while timerDeadline is in the past.
		input.frozenUntil, paused.timerDeadline = s.now.Add(pauseDuration), monotime.LongAgo
		paused.deadline = s.now // A timer is due, as it is before a delayed acknowledgement.
		s.runFor(pauseDuration)
		paused.timerDeadline = monotime.Never
		paused.apply(func() {})
		s.runFor(runDuration)
	}
}

// startPausedDownload returns a running download, and the arguments of runWithPauses.
func startPausedDownload(isClientPaused bool) (s *simulator, d *download, paused *simulatedEndpoint, input *direction) {
	s = newConnectedSimulator(1, goodLink)
	d = s.startDownload(1<<30, 0)
	s.runFor(5 * time.Second)
	if isClientPaused {
		return s, d, s.client, s.paths[0].down
	}
	return s, d, s.server, s.paths[0].up
}

func TestPausesLessThanARoundTripApartBreakOnlyASessionWithoutAPath(t *testing.T) {
	for _, isClientPaused := range []bool{false, true} {
		s, _, paused, input := startPausedDownload(isClientPaused)
		s.runWithPauses(paused, input, 3*ResumeWindow)
		if s.client.err != nil || s.server.err != nil {
			t.Fatalf("isClientPaused %t: the client ended with %v and the server with %v", isClientPaused, s.client.err, s.server.err)
		}
		s.paths[0].dropSilently()
		s.runWithPauses(paused, input, ResumeWindow+5*time.Second)
		requireError(t, "the paused endpoint without a path", paused.err, ErrResumeTimeout)
	}
}

func TestDownloadContinuesBetweenPausesLessThanARoundTripApart(t *testing.T) {
	for _, isClientPaused := range []bool{false, true} {
		s, d, paused, input := startPausedDownload(isClientPaused)
		s.runWithPauses(paused, input, ResumeWindow)
		previousSize := d.readSize
		s.runWithPauses(paused, input, 10*time.Second)
		if d.readSize == previousSize {
			t.Errorf("isClientPaused %t: no byte arrived in 10 s of pauses", isClientPaused)
		}
	}
}

func TestSessionSurvivesTheResumeWindowAfterDataSentBetweenPauses(t *testing.T) {
	for cutDelay := time.Duration(0); cutDelay < 3*time.Second; cutDelay += 130 * time.Millisecond {
		s, _, paused, input := startPausedDownload(false)
		s.runWithPauses(paused, input, 10*time.Second)
		s.scheduleAfter(cutDelay, func() { input.remainingPackets = 0 })
		serverPath := s.paths[0].down.senderPath
		s.runWithPauses(paused, input, ResumeWindow+15*time.Second)
		for _, endpoint := range []*simulatedEndpoint{s.client, s.server} {
			requireError(t, "an endpoint without a path", endpoint.err, ErrResumeTimeout)
			if duration := endpoint.endedAt.Sub(serverPath.dataSentAt); duration < ResumeWindow {
				t.Errorf("cutDelay %v, isClient %t: the session broke %v after the last data, expected at least %v", cutDelay, endpoint.isClient, duration, ResumeWindow)
			}
		}
	}
}
