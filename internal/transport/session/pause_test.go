package session

import (
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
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

func TestPausesLessThanARoundTripApartBreakOnlyASessionWithoutAPath(t *testing.T) {
	for _, isClientPaused := range []bool{false, true} {
		s := newConnectedSimulator(1, goodLink)
		s.startDownload(1<<30, 0)
		s.runFor(5 * time.Second)
		paused, input := s.server, s.paths[0].up
		if isClientPaused {
			paused, input = s.client, s.paths[0].down
		}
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
	s := newConnectedSimulator(1, goodLink)
	d := s.startDownload(1<<30, 0)
	s.runFor(5 * time.Second)
	s.runWithPauses(s.server, s.paths[0].up, 10*time.Second)
	previousSize := d.readSize
	s.runWithPauses(s.server, s.paths[0].up, ResumeWindow)
	pausedSize := d.readSize
	s.runFor(10 * time.Second)
	if d.readSize == pausedSize {
		t.Fatal("the download does not continue after the pauses")
	}
	knownbug.ExpectFailure(t, "repeated-pauses-break-sessions", func() error {
		if pausedSize == previousSize {
			return errors.New("no byte arrived in a minute of pauses")
		}
		return nil
	})
}
