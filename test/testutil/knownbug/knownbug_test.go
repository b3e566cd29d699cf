package knownbug

import (
	"errors"
	"testing"
)

// failureRecorder records Errorf instead of failing the test.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAnAbsentBugFailsTheTest(t *testing.T) {
	symptom := errors.New("symptom")
	for _, c := range []struct {
		name            string
		result          error
		expectedFailure bool
	}{
		{"bug shows", symptom, false},
		{"bug is absent", nil, true},
	} {
		recorder := &failureRecorder{TB: t}
		callCount := 0
		ExpectFailure(recorder, "example", func() error { callCount++; return c.result })
		if callCount != 1 || recorder.hasFailed != c.expectedFailure {
			t.Errorf("%s: %d calls, hasFailed=%t; expected 1 call, hasFailed=%t", c.name, callCount, recorder.hasFailed, c.expectedFailure)
		}
	}
}
