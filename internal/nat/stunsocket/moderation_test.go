package stunsocket

import (
	"testing"
	"time"
)

// simulateReader reads a second of evenly spaced packets, each in readDuration once it has arrived.
// It returns the number of pauses and the longest time for which a packet waited.
func simulateReader(packetCount int, readDuration time.Duration) (pauseCount int, longestWait time.Duration) {
	var m moderator
	start := time.Unix(1e9, 0)
	now := start
	for index := range packetCount {
		arrival := start.Add(time.Second * time.Duration(index) / time.Duration(packetCount))
		duration := max(arrival.Sub(now), 0) + readDuration
		now = now.Add(duration)
		if pause := m.addRead(now, duration); pause > 0 {
			pauseCount, now = pauseCount+1, now.Add(pause)
		}
		longestWait = max(longestWait, now.Sub(arrival))
	}
	return pauseCount, longestWait
}

func TestOnlyADenseFlowIsReadInBatches(t *testing.T) {
	for packetCount, isModerated := range map[int]bool{50: false, 900: false, 2000: true, 20000: true, 50000: false} {
		pauseCount, longestWait := simulateReader(packetCount, 2*time.Microsecond)
		if (pauseCount > 200) != isModerated || (pauseCount > 0) != isModerated || pauseCount > 250 || longestWait > batchInterval+time.Millisecond {
			t.Errorf("%d packets a second: %d pauses, and a packet waited for %v", packetCount, pauseCount, longestWait)
		}
	}
}

func TestSlowReadsAreNotTakenForAnEmptySocket(t *testing.T) {
	if _, longestWait := simulateReader(5000, 100*time.Microsecond); longestWait > batchInterval+time.Millisecond {
		t.Errorf("a packet waited for %v, expected at most %v", longestWait, batchInterval)
	}
}
