package cluster_test

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// slowListener emulates a link of 30 kB/s that adds 700 ms to each reply.
type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &slowConn{Conn: conn}, err
}

type slowConn struct {
	net.Conn
	isReplyDue atomic.Bool
}

const timePerByte = time.Second / 30_000

func (c *slowConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.isReplyDue.Store(true)
	time.Sleep(time.Duration(count) * timePerByte)
	return count, err
}

func (c *slowConn) Write(data []byte) (int, error) {
	if c.isReplyDue.Swap(false) {
		time.Sleep(700 * time.Millisecond)
	}
	time.Sleep(time.Duration(len(data)) * timePerByte)
	return c.Conn.Write(data)
}

func TestDistantNodeFetchesALargeManifestThatItMissed(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	c := clustertest.New(t, clustertest.Options{Brokers: 1, Bridges: 1})
	for _, node := range c.Nodes {
		node.Listener = slowListener{node.Listener}
	}
	serveNodes(t, c)
	broker, bridge := c.Nodes["broker-1"], c.Nodes["bridge-1"]
	require.WaitUntil(t, time.Minute, "the nodes have caught up", func() bool { return broker.Member.IsCaughtUp() && bridge.Member.IsCaughtUp() })
	c.SetSettings(cluster.RoleBridge, "# "+strings.Repeat("x", 300<<10))
	c.Sign(t)
	require.NoError(t, broker.Member.Update(c.Manifest.Signed))
	waitForSavedManifest(t, bridge, c.Manifest)
}
