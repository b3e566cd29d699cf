package backoff

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const stallTimeout = 400 * time.Millisecond

// A PING and its reply need four passes through the run queue. The timeout must
// outlast them however long a pass takes, and add nothing on an idle core.
func TestTimeoutExcludesSchedulingDelay(t *testing.T) {
	for _, passDuration := range []time.Duration{0, stallTimeout, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			hasExpired := waitInSteps(t.Context(), stallTimeout, func() { time.Sleep(passDuration) })
			if elapsed, expected := time.Since(startTime), stallTimeout+8*passDuration; !hasExpired || elapsed != expected {
				t.Errorf("with passes of %v: hasExpired is %v after %v, expected true after %v", passDuration, hasExpired, elapsed, expected)
			}
		})
	}
}

func TestOnlyATimeoutThatIsNotStoppedFires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var expiryCount atomic.Int64
		defer StartTimeout(stallTimeout, func() { expiryCount.Add(1) })()
		time.AfterFunc(stallTimeout-time.Millisecond, StartTimeout(stallTimeout, func() { expiryCount.Add(10) }))
		time.Sleep(2 * stallTimeout)
		if count := expiryCount.Load(); count != 1 {
			t.Errorf("expiryCount is %d, expected 1", count)
		}
	})
}
