package proxy

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/filelimit"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// silentFlow blocks its reader until Close.
type silentFlow struct {
	net.PacketConn
	ctx    context.Context
	cancel context.CancelFunc
}

func (f silentFlow) ReadFrom([]byte) (int, net.Addr, error) {
	<-f.ctx.Done()
	return 0, nil, net.ErrClosed
}

func (f silentFlow) Close() error { f.cancel(); return nil }

func TestConnectionsAndAssociationsLeaveDescriptorsToTheTunnel(t *testing.T) {
	const greeting, associate = "\x05\x01\x00", "\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00"
	t.Run("connections", func(t *testing.T) { expectFreeDescriptors(t, greeting, 2) })
	t.Run("associations", func(t *testing.T) { expectFreeDescriptors(t, greeting+associate, 4) })
}

// expectFreeDescriptors sends request on more connections than the limit allows, and awaits replySize bytes or a reset on each.
func expectFreeDescriptors(t *testing.T, request string, replySize int) {
	const applicationCount, limit, expectedFreeCount = 100, 210, 60
	listener := listenLoopback(t)
	var applications []net.Conn
	for range applicationCount {
		application, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer application.Close()
		require.NoError(t, application.SetDeadline(time.Now().Add(waitTimeout)))
		_, err = io.WriteString(application, request)
		require.NoError(t, err)
		applications = append(applications, application)
	}
	filelimit.Lower(t, limit)
	tunnel := Tunnel{ListenPacket: func(context.Context) (net.PacketConn, error) {
		ctx, cancel := context.WithCancel(t.Context())
		return silentFlow{ctx: ctx, cancel: cancel}, nil
	}}
	var server sync.WaitGroup
	server.Go(func() { Serve(t.Context(), listener, tunnel, slog.New(slog.DiscardHandler)) })
	t.Cleanup(server.Wait)
	for index, application := range applications {
		if _, err := io.ReadFull(application, make([]byte, replySize)); os.IsTimeout(err) {
			t.Fatalf("application %d got neither a reply nor a reset", index)
		}
	}
	require.WaitUntil(t, waitTimeout, "the reserved descriptors are free", func() bool { return filelimit.CountFree() >= expectedFreeCount })
}
