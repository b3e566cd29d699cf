package rendezvous

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// switchedIPv6Network adds an IPv6 default route to an IPv4 network while hasRoute is set.
type switchedIPv6Network struct {
	stunsocket.Network
	hasRoute atomic.Bool
}

// ipv6RouteConn only has a source address.
type ipv6RouteConn struct{ net.Conn }

func (ipv6RouteConn) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.ParseIP("2001:db8::1")} }
func (ipv6RouteConn) Close() error        { return nil }

func (n *switchedIPv6Network) Dial(network, address string) (net.Conn, error) {
	switch {
	case netip.MustParseAddrPort(address).Addr().Is4():
		return n.Network.Dial(network, address)
	case n.hasRoute.Load():
		return ipv6RouteConn{}, nil
	}
	return nil, syscall.ENETUNREACH
}

func TestNewIPv6RouteKeepsTheIPv4ConnectionToAFront(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet := nattest.New(t, 100*time.Millisecond)
		bootstrap := &directory.Directory{
			IsTestNetwork: true, STUNServers: internet.AddProbe(false).ListSTUNServers(), Fronts: []directory.Front{{URL: "http://192.0.2.1"}},
		}
		network := &switchedIPv6Network{Network: internet.AddHost(nat.PortRestricted)}
		var isClosed atomic.Bool
		dialer := NewDialer(Config{
			Store: directory.NewStore(&directory.Link{Bootstrap: bootstrap}, nil, nil), Logger: slog.New(slog.DiscardHandler), Network: network,
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				clientEnd, frontEnd := net.Pipe()
				go func() {
					_, _ = io.Copy(io.Discard, frontEnd)
					isClosed.Store(true)
				}()
				return clientEnd, nil
			},
		})
		internet.Start()
		t.Cleanup(dialer.Close)
		var runner sync.WaitGroup
		runner.Go(func() { dialer.Run(t.Context(), func() {}) })
		t.Cleanup(runner.Wait)
		require.NoError(t, dialer.fronts.Preconnect(t.Context(), time.Time{}))
		if time.Sleep(5 * time.Second); isClosed.Load() {
			t.Fatal("the connection was closed on an unchanged network")
		}
		network.hasRoute.Store(true)
		time.Sleep(5 * time.Second)
		if isClosed.Load() {
			t.Error("the client closed its connection over IPv4")
		}
	})
}
