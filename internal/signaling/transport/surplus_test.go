package transport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const manyFrontCount = 20

func (n *testNetwork) addManyFronts() (fronts []*testFront) {
	for index := range manyFrontCount {
		fronts = append(fronts, n.addFront(fmt.Sprintf("%d.front.example", index), "h2"))
	}
	return fronts
}

func countWork(fronts []*testFront) (dialCount, requestCount int64) {
	for _, front := range fronts {
		dialCount, requestCount = dialCount+front.dialCount.Load(), requestCount+front.requestCount.Load()
	}
	return dialCount, requestCount
}

func (t *Transport) countConnections() (count int) {
	for _, target := range t.getFronts() {
		target.mutex.Lock()
		count += len(slices.DeleteFunc(slices.Clone(target.connections), (*connection).isClosed))
		target.mutex.Unlock()
	}
	return count
}

func TestSlowFrontsCauseFewHandshakesAndLeaveTwoConnections(t *testing.T) {
	const postCount, maxDialCount = 40, 8
	for _, meanDelay := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		t.Run(meanDelay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, random := newTestNetwork(t, time.Now()), rand.New(rand.NewPCG(1, 2))
				network.roundTrip = 100 * time.Millisecond
				fronts, maxConnectionCount, totalDuration := network.addManyFronts(), 0, time.Duration(0)
				transport := network.newTransport(NewClient, "")
				for range postCount {
					startTime := time.Now()
					for _, front := range fronts {
						front.resumeTime.Store(startTime.Add(time.Duration(random.ExpFloat64() * float64(meanDelay))).UnixNano())
					}
					require.NoError(t, postNonce(t.Context(), transport))
					totalDuration += time.Since(startTime)
					time.Sleep(2 * time.Minute)
					maxConnectionCount = max(maxConnectionCount, transport.countConnections())
				}
				dialCount, requestCount := countWork(fronts)
				t.Logf("%d dials, %d requests, at most %d connections, %v for each Post", dialCount, requestCount, maxConnectionCount, totalDuration/postCount)
				if dialCount > maxDialCount || maxConnectionCount > 2 {
					t.Errorf("expected at most %d dials and 2 connections", maxDialCount)
				}
			})
		})
	}
}

func TestRequestThatNoBrokerAnswersIsHeldByTwoFrontsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replyDelay = clientReplyTimeout - time.Second
		network := newTestNetwork(t, time.Now())
		fronts := network.addManyFronts()
		for _, front := range fronts {
			front.setHandler(delayEcho(replyDelay))
		}
		transport := network.newTransport(NewClient, "")
		for range 5 {
			expectSuccessAfter(t, transport, replyDelay)
		}
		if dialCount, requestCount := countWork(fronts); dialCount != 2 || requestCount != 10 {
			t.Errorf("%d dials and %d requests, expected 2 and 10", dialCount, requestCount)
		}
	})
}

func TestSecondConnectedFrontIsTriedBeforeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		fronts := network.addManyFronts()
		transport := network.newTransport(NewClient, "")
		for index := range 10 {
			fronts[index%2].setHandler(delayEcho(time.Hour))
			fronts[1-index%2].setHandler(echoBody)
			expectSuccessAfter(t, transport, signaling.ClientHedgeDelay)
		}
		if dialCount, _ := countWork(fronts); dialCount != 2 {
			t.Errorf("%d dials, expected 2", dialCount)
		}
	})
}

func TestRefusedStandbyDoesNotDialEveryFront(t *testing.T) {
	for name, hasRelay := range map[string]bool{"precaution": true, "lost relay": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(t, time.Now())
				fronts := network.addManyFronts()
				transport := network.newTransport(NewClient, "")
				for openCount := int64(1); openCount <= 3; openCount++ {
					selector := &standbySelector{transport: transport, request: standby.Request{Owner: "bridge-1", HasRelay: func() bool { return hasRelay }}}
					selected, err := selector.selectFront(t.Context())
					for ; err == nil; selected, err = selector.selectFront(t.Context()) {
						selected.ReportError(&standby.RefusedError{RetryAfter: time.Hour, IsOnlyWithRelay: hasRelay})
					}
					// A session without a relay tries again soon, since another front may have room.
					expectedCount, expectedHint := maxConnectedFronts+openCount-1, furtherFrontDelay
					if hasRelay {
						expectedCount, expectedHint = maxConnectedFronts, time.Hour
					}
					refused, isRefused := errors.AsType[*standby.RefusedError](err)
					if dialCount, _ := countWork(fronts); dialCount != expectedCount || !isRefused || refused.RetryAfter != expectedHint {
						t.Fatalf("open %d ended with %v after %d dials in all, expected a hint of %v after %d", openCount, err, dialCount, expectedHint, expectedCount)
					}
				}
			})
		})
	}
}
