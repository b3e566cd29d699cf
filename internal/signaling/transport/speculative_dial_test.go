package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// queuedSYNDelay makes the answer to a SYN overdue, and still earlier than the answers to the SYNs that follow it.
const queuedSYNDelay = connectStagger - filteredRoundTrip/2

func TestSilenceThatEndsFirstCausesNoFurtherClientHellos(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, fronts := newFilteredTransport(t, passes, passes, passes, passes)
		transport.options.GetOtherRoundTrip = func() time.Duration { return filteredRoundTrip }
		fronts[0].dialDelay.Store(int64(filteredRoundTrip * 3 / 2))
		require.NoError(t, postNonce(t.Context(), transport))
		time.Sleep(time.Minute)
		for index, front := range fronts[1:] {
			if hasHello := front.lastHello.Load() != nil; hasHello || front.dialCount.Load() != 1 {
				t.Errorf("front %d got %d SYNs, and a ClientHello: %t; expected only one SYN", index+2, front.dialCount.Load(), hasHello)
			}
		}
	})
}

func TestFrontThatAnswersLateAndThenFailsDoesNotHoldUpTheOthers(t *testing.T) {
	for _, fault := range []frontFault{dropsHello, resetsHello, stallsAfterTLS} {
		synctest.Test(t, func(t *testing.T) {
			transport, fronts := newFilteredTransport(t, fault, dropsSYN, dropsSYN, passes)
			fronts[0].dialDelay.Store(int64(queuedSYNDelay))
			startTime, maxDelay := time.Now(), queuedSYNDelay+maxConnectStagger+6*filteredRoundTrip
			if err := postNonce(t.Context(), transport); err != nil || time.Since(startTime) > maxDelay {
				t.Errorf("fault %d: error %v after %v, expected a reply within %v", fault, err, time.Since(startTime), maxDelay)
			}
		})
	}
}
