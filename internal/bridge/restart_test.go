package bridge

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// No node knows which will stop next, so the operator first closes all that will.
func TestRollingRestartResetsAUserOnce(t *testing.T) {
	c := startCluster(t, 3, func(settings *Config) { settings.DrainTimeout = config.Duration(100 * time.Millisecond) })
	restarted := []string{"bridge-1", "bridge-2"}
	first := c.newClient()
	first.addPath("bridge-1")
	stream := first.openStream()
	startEcho(t, stream, 1000)()
	for _, name := range restarted {
		c.SetNodeSettings(name, "accept_sessions = false")
	}
	c.Publish(t)
	require.WaitUntil(t, waitTimeout, "bridge-2 takes no sessions", func() bool { return !c.nodes["bridge-2"].owner.canOwnSession() })
	c.nodes["bridge-1"].drain()
	c.requireReset(stream)

	second := c.newClient()
	second.addPath("bridge-2", "bridge-1")
	stream = second.openStream()
	startEcho(t, stream, 1000)()
	c.nodes["bridge-2"].drain()
	<-c.nodes["bridge-2"].done
	second.addPath("bridge-3")
	startEcho(t, stream, 1000)()
	c.requireCleanEnd(stream)
}
