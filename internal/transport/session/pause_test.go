package session

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

func TestPausesLessThanARoundTripApartBreakOnlyASessionWithoutAPath(t *testing.T) {
	const pauseDuration, runDuration = 2700 * time.Millisecond, 100 * time.Millisecond
	for _, isClientPaused := range []bool{false, true} {
		s := newConnectedSimulator(1, goodLink)
		s.startDownload(1<<30, 0)
		s.runFor(5 * time.Second)
		paused, input := s.server, s.paths[0].up
		if isClientPaused {
			paused, input = s.client, s.paths[0].down
		}
		runPauses := func(duration time.Duration) {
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
		runPauses(3 * ResumeWindow)
		if s.client.err != nil || s.server.err != nil {
			t.Fatalf("isClientPaused %t: the client ended with %v and the server with %v", isClientPaused, s.client.err, s.server.err)
		}
		s.paths[0].dropSilently()
		runPauses(ResumeWindow + 5*time.Second)
		requireError(t, "the paused endpoint without a path", paused.err, ErrResumeTimeout)
	}
}
