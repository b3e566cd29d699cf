package transport

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

func TestStalledDialIsRepeatedBeforeTheResumeDeadline(t *testing.T) {
	const stallDuration = 9 * time.Second
	for name, test := range map[string]struct {
		// Dials that start before recoveryDelay take stallDuration.
		timeLeft, recoveryDelay, expectedDuration time.Duration
		expectedDialCount                         int64
	}{
		"distant deadline":    {time.Minute, time.Second, stallDuration, 1},
		"past deadline":       {-time.Second, time.Second, stallDuration, 1},
		"first parallel dial": {9 * time.Second, time.Second, 9*time.Second - firstParallelDialLeadTime, 2},
		"last parallel dial":  {9 * time.Second, 4 * time.Second, 9*time.Second - lastParallelDialLeadTime, 3},
		"recent dial":         {7 * time.Second, time.Millisecond, 7*time.Second - lastParallelDialLeadTime, 2},
		"slow link":           {9 * time.Second, time.Minute, stallDuration, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(t, time.Now())
				front := network.addFront("a.front.example", "h2")
				transport := network.newTransport(NewClient, "")
				front.dialDelay.Store(int64(stallDuration))
				time.AfterFunc(test.recoveryDelay, func() { front.dialDelay.Store(0) })
				startTime := time.Now()
				request := signaling.Request{ResumeDeadline: startTime.Add(test.timeLeft)}
				var requests sync.WaitGroup
				for range 2 {
					requests.Go(func() {
						if err := postNonceWith(t.Context(), transport, request); err != nil || time.Since(startTime) != test.expectedDuration {
							t.Errorf("Post returned %v after %v, expected nil after %v", err, time.Since(startTime), test.expectedDuration)
						}
					})
				}
				requests.Wait()
				time.Sleep(2 * stallDuration)
				expectCount(t, "dials", &front.dialCount, test.expectedDialCount)
				expectCount(t, "requests", &front.requestCount, 2)
				if roundTrip := transport.GetRoundTrip(); test.expectedDuration < stallDuration && roundTrip > 0 {
					t.Errorf("the stalled dial set the round trip to %v, expected its cancellation", roundTrip)
				}
			})
		})
	}
}

func TestRefusedParallelDialDoesNotEndTheFirstDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		front := network.addFront("a.front.example", "h2")
		front.dialDelay.Store(int64(8 * time.Second))
		front.isRefusing.Store(true)
		time.AfterFunc(time.Second, func() { front.dialDelay.Store(0) })
		time.AfterFunc(7*time.Second, func() { front.isRefusing.Store(false) })
		if err := postNonceWith(t.Context(), network.newTransport(NewClient, ""), signaling.Request{ResumeDeadline: time.Now().Add(9 * time.Second)}); err != nil {
			t.Fatal(err)
		}
		expectCount(t, "dials", &front.dialCount, 3)
	})
}

func TestCancelDialsEndsADialThatHasOutlivedItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		front := network.addFront("a.front.example", "h2")
		front.dialDelay.Store(int64(2 * time.Second))
		transport := network.newTransport(NewClient, "")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = transport.Preconnect(ctx, time.Time{})
		transport.ResetConnections()
		transport.CancelDials()
		time.Sleep(2 * time.Second)
		if front.lastHello.Load() != nil || transport.HasConnection() {
			t.Fatal("the cancelled dial has made a handshake")
		}
		expectSuccessAfter(t, transport, 2*time.Second)
	})
}
