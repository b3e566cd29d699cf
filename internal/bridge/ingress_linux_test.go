package bridge

import (
	"bytes"
	"testing"

	websocket "github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// messageBuffer collects a relay's WebSocket messages for one write.
type messageBuffer struct{ encoded bytes.Buffer }

func (b *messageBuffer) WriteDatagrams(datagrams [][]byte) error {
	return wsutil.WriteClientBinary(&b.encoded, carrier.AppendToBatch(nil, datagrams[0]))
}

func TestQueuedMessagesOfACarrierAreAnsweredInOneSegment(t *testing.T) {
	const pingCount = 30
	c := startCluster(t, 1, nil)
	node := c.nodes["bridge-1"]
	conn, _, _, err := websocket.Dial(t.Context(), node.url+ws.Path)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, wsutil.WriteClientBinary(conn, c.issueToken()))
	countSegments := func(pingCount int) uint32 {
		var messages messageBuffer
		for range pingCount {
			carrier.WriteHopSignal(&messages, carrier.SignalPing)
		}
		_, err := messages.encoded.WriteTo(conn)
		require.NoError(t, err)
		for range pingCount {
			_, err := wsutil.ReadServerBinary(conn)
			require.NoError(t, err)
		}
		counters, _ := tcpinfo.ReadCounters(node.ingress.carriers.listCarriers()[0].socket)
		return counters.SegmentCount - counters.RetransmitCount
	}
	// The turn that answered the first ping may take some of the others.
	if previousCount := countSegments(1); countSegments(pingCount) > previousCount+2 {
		t.Errorf("the replies to %d queued pings took over two segments", pingCount)
	}
}
