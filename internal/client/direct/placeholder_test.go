package direct

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestPlaceholderStandsForOneName(t *testing.T) {
	table := newPlaceholderTable()
	used, unused := netip.AddrPortFrom(table.AssignAddress("used.test"), 1), netip.AddrPortFrom(table.AssignAddress("unused.test"), 1)
	for index := range maxPlaceholders {
		table.AssignAddress(fmt.Sprint("name", index))
		if target, _ := table.TranslateDestination(used); target.Name != "used.test" {
			t.Fatalf("after %d other names the placeholder stands for %v, expected used.test", index, target)
		}
	}
	if target, _ := table.TranslateDestination(unused); target.Name == "unused.test" || target.IP.IsValid() || len(table.addresses) != maxPlaceholders {
		t.Errorf("an evicted placeholder stands for %v among %d names, expected neither its name nor an address among %d", target, len(table.addresses), maxPlaceholders)
	}
}

func TestProxyTakesThePlaceholdersOfTheDevice(t *testing.T) {
	router, listener := newTestRouter(t, ".localhost\n127.0.0.1"), listenLoopback(t)
	listed, unlisted := router.OpenPlaceholders().AssignAddress("localhost"), router.OpenPlaceholders().AssignAddress("unlisted.test")
	if _, statusLine := requestConnect(t, router, fmt.Sprint(listed, ":", listener.Addr().(*net.TCPAddr).Port)); !strings.Contains(statusLine, "200") {
		t.Errorf("the placeholder of a listed name got %q, expected status 200", statusLine)
	}
	var dialed []string
	dial := func(_ context.Context, destination string) (proxy.Stream, error) {
		dialed = append(dialed, destination)
		return nil, syscall.ECONNREFUSED
	}
	tunnel := router.RouteProxy(proxy.Tunnel{
		Dial: dial, DialWithHello: func(ctx context.Context, destination string, _ []byte) (proxy.Stream, error) {
			return dial(ctx, destination)
		},
		ListenPacket: func(context.Context) (net.PacketConn, error) { return listenUDP(t), nil },
	})
	_, _ = tunnel.Dial(t.Context(), fmt.Sprint(unlisted, ":80"))
	_, _ = tunnel.DialWithHello(t.Context(), fmt.Sprint(unlisted, ":443"), nil)
	if expected := []string{"unlisted.test:80", "unlisted.test:443"}; !slices.Equal(dialed, expected) {
		t.Errorf("the tunnel dialed %v, expected %v", dialed, expected)
	}

	flow, err := tunnel.ListenPacket(t.Context())
	require.NoError(t, err)
	defer flow.Close()
	server, buffer := listenUDP(t), make([]byte, 100)
	port := uint16(server.LocalAddr().(*net.UDPAddr).Port)
	for _, destination := range []udp.Address{{IP: listed, Port: port}, {Name: "localhost", Port: port}} {
		_, _ = flow.WriteTo([]byte("request"), destination)
		_, source, err := server.ReadFrom(buffer)
		require.NoError(t, err)
		_, _ = server.WriteTo([]byte("reply"), source)
		if _, source, err := flow.ReadFrom(buffer); err != nil || source != destination {
			t.Errorf("the reply is from %v with error %v, expected %v", source, err, destination)
		}
	}
}
