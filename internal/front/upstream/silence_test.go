package upstream

import (
	"context"
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestClientGetsATimelyResultWhileNoBrokerIsScheduled(t *testing.T) {
	fulltier.Require(t)
	const refusalTimeout = 3500 * time.Millisecond // P6.
	balancer, nodes := startCluster(t, 1)
	expectEcho(t, balancer, signaling.ClientPath)
	nodes[0].isPaused.Store(true)
	for _, expectedErr := range []error{ErrNodeFailed, ErrUnavailable} {
		ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
		defer cancel()
		if _, err := balancer.Send(ctx, Request{Path: signaling.ClientPath, Body: []byte("sealed")}); !errors.Is(err, expectedErr) {
			t.Fatalf("the error is %v, expected %v", err, expectedErr)
		}
	}
	nodes[0].isPaused.Store(false)
	require.WaitUntil(t, testTimeout, "the node is back", func() bool { return balancer.CountResponsiveNodes() == 1 })
	expectEcho(t, balancer, signaling.ClientPath)
	if count := nodes[0].requestCount.Load(); count != 3 {
		t.Errorf("the node got %d requests, expected 3: none is written to a silent node", count)
	}
}
