package session

import (
	"io"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/wire"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestReaderLevelReachesThePeerAndLeavesTheStreamIntact(t *testing.T) {
	runWithPair(t, Config{}, Config{}, func(t *testing.T, pair *sessionPair, _ *Path) {
		client, server := pair.openStream(t)
		for level, expected := range []int{0, 1, 2, 3, 4, 5, 6, wire.MaxReaderLevel, wire.MaxReaderLevel} {
			client.SetReaderLevel(level)
			time.Sleep(time.Second)
			if actual, _ := server.GetPeerReader(); actual != expected {
				t.Errorf("after level %d the peer has %d, expected %d", level, actual, expected)
			}
		}
		client.SetReaderLevel(0)
		go func() { _, _ = server.Write(generateBytes(2 * InitialWindow)) }()
		_, err := io.CopyN(io.Discard, client, 2*InitialWindow)
		require.NoError(t, err)
		if level, _ := server.GetPeerReader(); level != 0 {
			t.Errorf("after a window update the peer has level %d, expected 0", level)
		}
	})
}
