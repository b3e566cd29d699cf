package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAgeCountsASleepAndIgnoresABackwardStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wallStep, expected := range map[time.Duration]time.Duration{0: time.Minute, -time.Hour: time.Minute, time.Hour: time.Hour + time.Minute} {
			start := Now()
			time.Sleep(time.Minute)
			start.Wall = start.Wall.Add(-wallStep)
			if age := start.GetAge(); age != expected {
				t.Errorf("the age after a step of %v is %v, expected %v", wallStep, age, expected)
			}
		}
	})
}
