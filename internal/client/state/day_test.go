package state

import (
	"testing"
	"testing/synctest"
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
		recorder.Flush()
	}
}

func TestStalledDiskDelaysOnlyTheFirstUseOfADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, startTime := NewDayRecorder(t.TempDir(), false), time.Now()
		recorder.saver.Guard = func(write func() error) error {
			time.Sleep(5 * time.Second)
			return write()
		}
		if !recorder.RecordUse(startTime) || recorder.RecordUse(startTime) || time.Since(startTime) != time.Second {
			t.Errorf("two uses took %v, expected one first use and 1 s", time.Since(startTime))
		}
		recorder.Flush()
		if NewDayRecorder(recorder.files.path, false).RecordUse(startTime) {
			t.Error("the day is not saved once the disk works")
		}
	})
}
