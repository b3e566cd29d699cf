package upstream

import (
	"context"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestClientGetsATimelyResultWhileNoBrokerIsScheduled(t *testing.T) {
	fulltier.Require(t)
	const refusalTimeout = 3500 * time.Millisecond // P6.
	balancer, nodes := startCluster(t, 1)
	expectEcho(t, balancer, signaling.ClientPath)
	nodes[0].isPaused.Store(true)
	knownbug.ExpectFailure(t, "starved-nodes-refuse-late", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
		defer cancel()
		// Any result will do: the front turns an error into a response.
		_, _ = balancer.Send(ctx, Request{Path: signaling.ClientPath, Body: []byte("sealed")})
		return ctx.Err()
	})
}
