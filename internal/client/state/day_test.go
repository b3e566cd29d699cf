package state

import (
	"testing"
	"time"
)

func TestUseCountsOnceADayAcrossRestarts(t *testing.T) {
	stateDirectory, morning := t.TempDir(), time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)
	for index, step := range []struct {
		offset               time.Duration
		isReadOnly, expected bool
	}{{0, true, false}, {0, false, true}, {14 * time.Hour, false, false}, {15 * time.Hour, false, true}} {
		recorder := NewDayRecorder(stateDirectory, step.isReadOnly)
		if actual := recorder.RecordUse(morning.Add(step.offset)); actual != step.expected || recorder.RecordUse(morning.Add(step.offset)) {
			t.Errorf("step %d: the first result is %v, expected %v and then false", index, actual, step.expected)
		}
	}
}
