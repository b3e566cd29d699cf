package app

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// Copies of 4 KiB, which a phone's budget would allow beside these downloads, have a quarter of the rate.
func TestPausedDirectDownloadsLeaveLargeBuffersForAnother(t *testing.T) {
	const pausedCount, smallBufferSize, responseSize = 64, 4 << 10, 16 << 10
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	config := Config{DirectDestinations: []string{"127.0.0.1"}}
	config.StateDirectory = t.TempDir()
	routes, err := loadDirectRoutes(config, &net.Dialer{}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer routes.Router.Run(ctx)
	defer cancel()
	var stream proxy.Stream
	var origin net.Conn
	for range pausedCount + 1 {
		stream, err = routes.Router.Dial(ctx, udp.FromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort()))
		require.NoError(t, err)
		defer stream.Reset(session.CodeAborted)
		origin, err = listener.Accept()
		require.NoError(t, err)
		defer origin.Close()
		_, err = origin.Write(make([]byte, responseSize))
		require.NoError(t, err)
		_, err = io.ReadFull(stream, make([]byte, 1))
		require.NoError(t, err)
	}
	if size, err := stream.Read(make([]byte, responseSize)); size <= smallBufferSize {
		t.Errorf("beside %d paused downloads a read returned %d bytes and error %v, expected over %d", pausedCount, size, err, smallBufferSize)
	}
}
