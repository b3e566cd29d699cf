package native

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// silentConn is an established connection that delivers nothing.
type silentConn struct {
	net.Conn
	remote net.IP
}

func (c silentConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.remote} }

func TestRelayLeavesAFamilyThatConnectsAndStaysSilent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			if hop, err := ws.Accept(writer, request); err == nil {
				_ = hop.Close()
			}
		}
	}))
	defer server.Close()
	p := &platform{store: clustertest.New(t, clustertest.Options{Bridges: 1}).NewStore()}
	var isIPv4Silent atomic.Bool
	p.families.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isIPv4 := network == "tcp4"; isIPv4 == isIPv4Silent.Load() {
			conn, _ := net.Pipe()
			return silentConn{conn, map[bool]net.IP{false: net.IPv6loopback, true: net.IPv4(127, 0, 0, 1)}[isIPv4]}, nil
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	dialBridge := func(ctx context.Context) error {
		conn, err := p.DialBridge(ctx, directory.Endpoint{URL: strings.Replace(server.URL, "http", "ws", 1)})
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
	for _, isSilent := range []bool{false, true} {
		isIPv4Silent.Store(isSilent)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if dialBridge(ctx) == nil {
			t.Errorf("isIPv4Silent %t: the dial over the silent family succeeded", isSilent)
		}
		cancel()
		ctx, cancel = context.WithTimeout(t.Context(), 20*time.Second)
		require.NoError(t, dialBridge(ctx))
		_, err := p.PostToProbe(ctx, directory.Endpoint{URL: server.URL}, "/", nil)
		cancel()
		require.NoError(t, err)
	}
}
