package statefile

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSaveAndWaitOutlastsAnEarlierWriteUnlessTheDiskStalls(t *testing.T) {
	for _, writeDuration := range []time.Duration{time.Millisecond, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var saver Saver
			var isWritten atomic.Bool
			go saver.SaveAndWait(func() error { time.Sleep(writeDuration); return nil })
			synctest.Wait()
			startTime := time.Now()
			saver.SaveAndWait(func() error { isWritten.Store(true); return nil })
			if expected := min(writeDuration, saveTimeout); time.Since(startTime) != expected || isWritten.Load() != (writeDuration < saveTimeout) {
				t.Errorf("behind a write of %v it took %v, expected %v; written: %t", writeDuration, time.Since(startTime), expected, isWritten.Load())
			}
			saver.Flush()
		})
	}
}
