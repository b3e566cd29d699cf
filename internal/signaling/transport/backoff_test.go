package transport

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

func TestRefusedHandshakesBackOffHoweverOftenCallerRetries(t *testing.T) {
	for _, hasPass := range []bool{false, true} {
		runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
			first.isRefusing.Store(true)
			second.isRefusing.Store(true)
			transport := network.newTransport(NewClient, "")
			transport.options.TakePass = func() (signaling.Pass, bool) { return signaling.Pass{}, hasPass }
			for range 600 {
				if err := postNonce(t.Context(), transport); !errors.Is(err, ErrHandshakeRefused) {
					t.Fatalf("got %v, expected ErrHandshakeRefused", err)
				}
				time.Sleep(100 * time.Millisecond)
			}
			// The shortest delays are 1, 2, 4, 8, 15 and 15 s.
			minCount, maxCount := int64(5), int64(7)
			if hasPass {
				minCount, maxCount = minCount+12, maxCount+12
			}
			if count := first.dialCount.Load(); count < minCount || count > maxCount {
				t.Errorf("%d handshakes in a minute with hasPass %v, expected %d to %d", count, hasPass, minCount, maxCount)
			}
			second.isRefusing.Store(false)
			time.Sleep(maxHandshakeBackoff)
			expectSuccessAfter(t, transport, 0)
		})
	}
}

func TestHandshakeBackoffEndsBeforeTheResumeDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		front := network.addFront("a.front.example", "h2")
		front.isRefusing.Store(true)
		transport := network.newTransport(NewClient, "")
		for front.dialCount.Load() < 6 { // The backoff is then at least 15 s.
			_ = postNonce(t.Context(), transport)
			time.Sleep(100 * time.Millisecond)
		}
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			_ = postNonceWith(t.Context(), transport, signaling.Request{ResumeDeadline: deadline})
		}
		expectCount(t, "handshakes", &front.dialCount, 7)
	})
}

func TestLatePingKeepsConnectionThatCannotBeReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		front := network.addFront("a.front.example", "h2")
		transport := network.newTransport(NewClient, "")
		expectSuccessAfter(t, transport, 0)
		front.isRefusing.Store(true)
		front.resumeTime.Store(time.Now().Add(2 * time.Second).UnixNano())
		// This request starts while the connection's PING is late.
		time.AfterFunc(time.Second, func() { expectSuccessAfter(t, transport, time.Second) })
		expectSuccessAfter(t, transport, 2*time.Second)
		synctest.Wait()
		expectSuccessAfter(t, transport, 0)
		expectCount(t, "connections", &front.dialCount, 2)
	})
}
