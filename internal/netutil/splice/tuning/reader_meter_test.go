package tuning

import (
	"math"
	"testing"
	"time"
)

// measureMaxLevel returns the highest level of an application that takes stepBytes at each of stepCount intervals.
func measureMaxLevel(hasSocket bool, stepBytes, stepCount int, interval time.Duration) (maxLevel int) {
	edge, now := uint32(math.MaxUint32-100_000), time.Now()
	var getWindowEdge func() uint32
	if hasSocket {
		getWindowEdge = func() uint32 { return edge }
	}
	meter := NewReaderMeter(getWindowEdge, func(level int) { maxLevel = max(maxLevel, level) })
	for range stepCount {
		edge, now = edge+uint32(stepBytes), now.Add(interval)
		meter.RecordDelivery(now, stepBytes)
	}
	return maxLevel
}

func TestReaderLevelFollowsTheRecentRate(t *testing.T) {
	for name, test := range map[string]struct {
		stepBytes, stepCount int
		interval             time.Duration
		expected             int
	}{
		"8 kB/s without a pause":   {2000, 10_000, 250 * time.Millisecond, 0},
		"8 kB/s in large reads":    {64 << 10, 100, 8 * time.Second, 0},
		"100 KiB at once":          {10 << 10, 10, time.Millisecond, 1},
		"1 MB at once":             {10_000, 100, time.Millisecond, 3},
		"beyond the highest level": {32 << 10, 10_000, time.Microsecond, maxReaderLevel},
	} {
		for _, hasSocket := range []bool{false, true} {
			if level := measureMaxLevel(hasSocket, test.stepBytes, test.stepCount, test.interval); level != test.expected {
				t.Errorf("%s, hasSocket %v: the highest level is %d, expected %d", name, hasSocket, level, test.expected)
			}
		}
	}
}

func TestBytesInTheSendQueueRaiseNoLevel(t *testing.T) {
	meter := NewReaderMeter(func() uint32 { return 1 << 20 }, func(level int) { t.Errorf("the level is %d although the window has not moved", level) })
	meter.RecordDelivery(time.Now(), 1<<20)
}
