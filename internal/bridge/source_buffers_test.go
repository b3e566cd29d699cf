package bridge

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/bridgetest"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestOneSourceCannotFillTheBuffersOfANode(t *testing.T) {
	fulltier.Require(t)
	c := newCluster(t, 1)
	c.bufferLimit = 1 << 20
	node, listener, keys := c.startNode("bridge-1"), c.listenAsOrigin(), token.NewKeys(c.Secrets.BridgeSecret)
	createSession := func(source token.SourceTag) (*testClient, error) {
		match, _ := bridgetest.IssueToken(keys)
		match.Source = source
		client := c.newClient()
		_, err := client.connect(path.NewMux(c.dialHop("bridge-1", keys.IssueMatchToken(token.SignedMatch{Match: match}, time.Now()))))
		return client, err
	}
	// The destination reads nothing, and the blocks that these sessions are guaranteed exceed the limit.
	var streams []*session.Stream
	for range 64 {
		client, err := createSession(token.SourceTag{1})
		require.NoError(t, err)
		stream, origin := client.openStreamTo(listener)
		require.NoError(t, origin.SetReadBuffer(4096))
		streams = append(streams, stream)
	}
	for _, stream := range streams {
		go func() { _, _ = io.Copy(stream, rand.Reader) }()
	}
	require.WaitUntil(t, waitTimeout, "the buffers are full", func() bool { return node.owner.bufferBudget.UsedBytes() >= c.bufferLimit })
	knownbug.ExpectFailure(t, "few-prefixes-fill-a-bridge", func() error {
		// The node samples its buffers in each maintenanceInterval.
		for range 10 {
			time.Sleep(maintenanceInterval)
			client, err := createSession(token.SourceTag{2})
			if errors.Is(err, path.ErrOverloaded) {
				return fmt.Errorf("a session of another source was refused: %w", err)
			}
			require.NoError(t, err)
			require.NoError(t, client.Close())
		}
		return nil
	})
}
