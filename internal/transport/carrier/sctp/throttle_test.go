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

func TestTimeoutOnAThrottledUplinkCausesOneDelayedSACKAndNoRestart(t *testing.T) {
	f := newFixture(t, dcSCTPCookiePrefix, false)
	f.acknowledger.(*lossHider).isThrottled = func() bool { return true }
	for offset := range 3 {
		_ = f.receiveChunk(chunkForwardTSN, 0, encodeWords(uint32(peerTSN+tsn(offset))))
	}
	f.expectAcknowledged()
	f.advanceTime(throttledSACKDelay)
	f.expectAcknowledged(2)
	if count := f.GetRestartCount(); count != 0 {
		t.Errorf("the association restarted %d times, expected 0", count)
	}
}

func TestQueuedHandshakeIsNotRepeated(t *testing.T) {
	const queueDelay = 2 * time.Second
	f := newFixture(t, dcSCTPCookiePrefix, false)
	f.config.GetQueueDelay = func() time.Duration { return queueDelay }
	f.requestRestart(f.now)
	if f.advanceTime(queueDelay); len(f.takeBodies(chunkInit)) != 1 {
		t.Errorf("INIT was repeated within the queue's delay of %v", queueDelay)
	}
	if f.advanceTime(maxHandshakeInterval); len(f.takeBodies(chunkInit)) != 1 {
		t.Error("INIT was not repeated once after the queue's delay")
	}
}
