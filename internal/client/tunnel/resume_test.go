package tunnel

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// runFrontOutage gives each front one of faults, beside a session that has only its standby. After duration, the front at
// recoveredIndex works again. The stream must then resume within maxDelay. Until then the fronts must get few carriers and handshakes.
func runFrontOutage(t *testing.T, faults []frontFault, recoveredIndex int, duration, maxDelay time.Duration) {
	t.Logf("the faults are %v, and front %d recovers after %v", faults, recoveredIndex, duration)
	runWithNetwork(t, false, func(n *testNetwork) {
		n.isFull.Store(true)
		fronts, stop := n.startFronts(len(faults))
		defer stop()
		n.manager.RetryNow()
		stream := n.openStream("bridge-1", 2*unavailableStandbyDelay)
		n.runChat(stream, 5*time.Second)
		for index, front := range fronts {
			front.openingCount.Store(0)
			front.setFault(faults[index])
		}
		_, err := io.WriteString(stream, "late")
		require.NoError(n.t, err)
		time.Sleep(duration)
		for index, front := range fronts {
			if openingCount, dialCount := front.openingCount.Load(), front.dialCount.Load(); openingCount > int32(4+duration/time.Second) || dialCount > 2 {
				n.t.Errorf("front %d got %d openings and %d handshakes in %v", index, openingCount, dialCount, duration)
			}
		}
		fronts[recoveredIndex].setFault(faultNone)
		n.expectText(stream, "late", maxDelay)
		n.runChat(stream, 15*time.Second)
	})
}

func TestBriefErrorPageCostsFewSeconds(t *testing.T) {
	for _, fault := range []frontFault{faultForbidden, faultBlockPage} {
		runFrontOutage(t, []frontFault{fault}, 0, 3*time.Second, 4*time.Second)
		runFrontOutage(t, []frontFault{fault, faultBlocked}, 0, 3*time.Second, 4*time.Second)
	}
}

func TestHintOfAFrontDoesNotOutlastTheResumeWindow(t *testing.T) {
	for _, fault := range []frontFault{faultIsolated, faultSpent, faultUnavailable} {
		runFrontOutage(t, []frontFault{fault}, 0, session.ResumeWindow-5*time.Second, 4*time.Second)
	}
}

func TestThirdFrontIsAskedBesideTwoConnectedOnes(t *testing.T) {
	for _, fault := range []frontFault{faultUnavailable, faultBridgeUnreachable} {
		runFrontOutage(t, []frontFault{fault, faultBridgeUnreachable, faultBadGateway}, 2, 0, 4*time.Second)
	}
}

func TestLossOfTheLastRelayEndsTheHintOfAFront(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		fronts, stop := n.startFronts(1)
		defer stop()
		fronts[0].setFault(faultSpent)
		n.manager.RetryNow()
		stream := n.openStream("bridge-1", 2*time.Second)
		n.runChat(stream, 5*time.Second)
		fronts[0].setFault(faultNone)
		n.isFull.Store(true)
		n.silenceRelays()
		n.expectEcho(stream, 3*time.Second)
	})
}

// The real policy, driver, session and signaling transport run together. If any front works for the last 5 s
// of the resume window, the session survives.
func TestRandomFaultsOfFrontsBreakNoStream(t *testing.T) {
	fulltier.Require(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			faults := make([]frontFault, 1+random.IntN(5))
			for index := range faults {
				faults[index] = faultNone + 1 + frontFault(random.IntN(int(frontFaultCount-1)))
			}
			duration := min(time.Duration(random.IntN(70))*time.Second, session.ResumeWindow-5*time.Second)
			// A hint counts for a quarter of the window, and an unreachable bridge costs each front one backoff.
			runFrontOutage(t, faults, random.IntN(len(faults)), duration, 20*time.Second)
		})
	}
}
