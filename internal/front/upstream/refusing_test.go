package upstream

import (
	"net/http"
	"testing"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestRevokedBrokerDoesNotCountAsServing(t *testing.T) {
	balancer, nodes := startCluster(t, 2)
	for _, step := range []struct{ status, expectedCount int }{{http.StatusServiceUnavailable, 1}, {http.StatusOK, 2}} {
		nodes[0].status.Store(int64(step.status))
		for previousCount := nodes[0].requestCount.Load(); nodes[0].requestCount.Load() == previousCount; {
			expectEcho(t, balancer, signaling.RelayPath)
		}
		require.WaitUntil(t, testTimeout, "the count follows the node's status", func() bool { return balancer.CountServingNodes() == step.expectedCount })
	}
}
