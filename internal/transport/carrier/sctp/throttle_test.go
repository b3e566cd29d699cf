package sctp

import (
	"testing"
	"time"
)

func TestThrottledUplinkGetsFewSACKs(t *testing.T) {
	f, isThrottled, offset := newFixture(t, dcSCTPCookiePrefix, false), false, 0
	f.acknowledger.(*lossHider).isThrottled = func() bool { return isThrottled }
	// It returns the SACKs for a second of 100 large datagrams, of which every tenth shows a full window.
	countSACKs := func() int {
		for range 100 {
			flags := uint8(wholeData)
			if offset%10 == 9 {
				flags = flagBeginning
			}
			_ = f.receiveData(offset, flags, make([]byte, 1000))
			offset++
			f.advanceTime(10 * time.Millisecond)
		}
		return len(f.takeAcknowledged())
	}
	usualCount := countSACKs()
	isThrottled = true
	throttledCount := countSACKs()
	isThrottled = false
	if laterCount := countSACKs(); throttledCount < 9 || throttledCount > 16 || min(usualCount, laterCount) < 500 {
		t.Errorf("SACKs per second: %d before, %d while throttled and %d after; expected 9 to 16, and otherwise at least 500", usualCount, throttledCount, laterCount)
	}
}
