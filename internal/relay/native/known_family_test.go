package native

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestDialLeavesAPreferredIPv4RouteThatConnectsAndStaysSilent(t *testing.T) {
	fulltier.Require(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if hop, err := ws.Accept(writer, request); err == nil {
			_ = hop.Close()
		}
	}))
	defer server.Close()
	p := &platform{store: clustertest.New(t, clustertest.Options{Bridges: 1}).NewStore()}
	p.families.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "tcp4" {
			conn, _ := net.Pipe()
			return silentConn{conn, net.IPv4(127, 0, 0, 1)}, nil
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	dialBridge := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		conn, err := p.DialBridge(ctx, directory.Endpoint{URL: strings.Replace(server.URL, "http", "ws", 1)})
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
	require.NoError(t, dialBridge(time.Minute))
	p.families.prefersIPv4.Store(true) // As after a bridge's restart during a handshake over IPv6.
	knownbug.ExpectFailure(t, "idle-relay-checks-a-silent-ipv4-route", func() error { return dialBridge(3 * ipv4Timeout) })
}
