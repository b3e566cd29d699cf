package matching

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/signaling"
)

func TestNodeShedsWhileItReadsHeartbeatsLate(t *testing.T) {
	n := newSimNetwork(rand.New(rand.NewPCG(1, 1)), 3)
	engine := n.nodes[0].engine
	var tag signaling.OfferTag
	for membership.FindPreferredNode(n.names, tag) != n.names[0] {
		tag++
	}
	checkExcessCount := func(at time.Duration, expectedCount int) {
		t.Helper()
		n.runUntil(func() bool { return n.now.Sub(0) >= at })
		for range 2 * minBacklogRequests {
			engine.RouteRequest(&Request{Tag: tag})
		}
		excessCount := 0
		for _, request := range engine.output.LocalRequests {
			if request.IsExcess && request.ExclusiveDuration > time.Second {
				excessCount++
			}
		}
		if engine.output.LocalRequests = nil; excessCount != expectedCount {
			t.Errorf("at %s, %d requests were marked for a final refusal, expected %d", at, excessCount, expectedCount)
		}
	}
	checkExcessCount(5*time.Second, 0)
	n.slowLink(1, 0, 400*time.Millisecond, 2*time.Second)
	checkExcessCount(6500*time.Millisecond, minBacklogRequests)
	checkExcessCount(9*time.Second, 0)
}
