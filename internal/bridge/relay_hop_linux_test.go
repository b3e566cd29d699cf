package bridge

import (
	"net"
	"testing"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestChannelKnowsItsHopOnlyWhileItHasTheRelaysSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)

	var direct, forwarded session.HopMonitor = &ownedChannel{relayHop: relayHop{&batch.Conn{Conn: socket}}}, &ownedChannel{}
	if state := direct.GetHopState(); state.RoundTrip <= 0 || state.AckTimeout < state.RoundTrip+minHopMargin {
		t.Errorf("the state of an open socket is %+v, expected a round trip and a timeout at least %v above it", state, minHopMargin)
	}
	require.NoError(t, socket.Close())
	for name, monitor := range map[string]session.HopMonitor{"closed": direct, "forwarded": forwarded} {
		if state := monitor.GetHopState(); state != (session.HopState{}) {
			t.Errorf("the state of a %s channel is %+v, expected none", name, state)
		}
	}
}
