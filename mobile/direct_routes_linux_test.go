package mobile

import (
	"context"
	"net"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestDirectRouteWithSpoolMemoryReadsAheadOfABlockedReader(t *testing.T) {
	fulltier.Require(t)
	// responseSize exceeds what the sockets and the copy buffers take.
	const responseSize, sendBufferSize = 400_000, 4 << 10
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	tunnel := &Tunnel{routes: direct.NewRouter(&net.Dialer{})}
	require.NoError(t, tunnel.SetDirectRoutes("127.0.0.1"))
	setDirectMemory(tunnel.routes, 128<<20)
	ctx, cancel := context.WithCancel(t.Context())
	defer tunnel.routes.Run(ctx)
	defer cancel()
	stream, err := tunnel.routes.Dial(ctx, udp.FromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort()))
	require.NoError(t, err)
	defer stream.Reset(session.CodeAborted)
	origin, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer origin.Close()
	require.NoError(t, origin.SetWriteBuffer(sendBufferSize))
	require.NoError(t, origin.SetWriteDeadline(time.Now().Add(time.Minute)))
	if size, err := origin.Write(make([]byte, responseSize)); err != nil {
		t.Errorf("the origin wrote %d bytes before the error %v, expected %d", size, err, responseSize)
	}
}
