package health

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// checkRelayQueues gives a bridge six relays that queue for 0.5 s and deliver all they are offered, and one reference without a queue.
func checkRelayQueues(referenceRoundTrip time.Duration) error {
	counters := tcpinfo.Counters{RoundTrip: referenceRoundTrip}
	monitor := NewMonitor(Options{ReadCounters: func(net.Conn) (tcpinfo.Counters, bool) { return counters, true }})
	monitor.references = []*reference{{conn: new(net.TCPConn)}}
	hops := slices.Repeat([]overload.Hop{{QueueDelay: 500 * time.Millisecond, OfferedRate: 1e5, DeliveredRate: 1e5}}, 6)
	var controller overload.Controller
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 100 * time.Millisecond {
		counters.DeliveredCount += 4
		controller.AddLinkSample(time.Unix(0, 0).Add(elapsed), hops, monitor.SampleQueueDelays())
	}
	if limit := controller.GetLimit(); limit != (overload.Limit{}) {
		return fmt.Errorf("with a reference round trip of %v the limit is %+v, expected none", referenceRoundTrip, limit)
	}
	return nil
}

func TestRelayQueuesDoNotOverloadABridgeOnASingleHost(t *testing.T) {
	require.NoError(t, checkRelayQueues(10*time.Millisecond))
	knownbug.ExpectFailure(t, "relay-queues-overload-bridge", func() error { return checkRelayQueues(50 * time.Microsecond) })
}
