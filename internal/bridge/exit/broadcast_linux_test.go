package exit

import (
	"net"
	"testing"

	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The broadcast address of the bridge's subnet looks public, but reaches the bridge itself
// and all of its neighbours. That of the loopback interface stands in for it.
func TestFlowSendsNoBroadcast(t *testing.T) {
	listener, err := net.ListenPacket("udp4", "127.255.255.255:0")
	require.NoError(t, err)
	defer listener.Close()
	f, unicastPeer := startFlow(t, newLoopbackExit(), true), listenUDP(t)
	if outcome := f.send(listener.LocalAddr().String(), "request"); outcome != egress.OutcomeUnreachable {
		t.Errorf("the outcome of a broadcast is %s, expected %s", outcome, egress.OutcomeUnreachable)
	}
	f.exchange(unicastPeer, unicastPeer.LocalAddr().String())
}
