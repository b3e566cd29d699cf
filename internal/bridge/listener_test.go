package bridge

import (
	"net"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// The gate cannot tell a resume before its handshake. The standing links of fronts and bridges need none.
func TestResumingClientPassesTheGateBehindOthers(t *testing.T) {
	const otherCount = 120
	c := startCluster(t, 2, nil)
	links, client := c.newFrontLinks(c.issueCredential), c.newClient()
	lost := client.addPath("bridge-1")
	stream := client.openStream()
	startEcho(t, stream, 1000)()
	c.isStarved.Store(true)
	for range otherCount {
		other, err := net.Dial("tcp", strings.TrimPrefix(c.nodes["bridge-1"].url, "ws://"))
		require.NoError(t, err)
		defer other.Close()
	}
	lost.Fail(net.ErrClosed)
	standbyCarrier := client.addStandbyPath(links)
	startEcho(t, stream, 1000)()
	require.NoError(t, standbyCarrier.Close())
	client.addPath("bridge-2")
	startEcho(t, stream, 1000)()
	c.requireCleanEnd(stream)
}
