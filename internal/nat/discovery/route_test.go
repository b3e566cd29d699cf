package discovery

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

// routedNetwork only has routes. Its IPv4 address is fixed, and an empty ipv6Address means no route.
type routedNetwork struct {
	stunsocket.Network
	ipv6Address atomic.Value
}

type routedConn struct {
	net.Conn
	source string
}

func (c routedConn) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.ParseIP(c.source)} }
func (routedConn) Close() error          { return nil }

func (n *routedNetwork) Dial(_, address string) (net.Conn, error) {
	if netip.MustParseAddrPort(address).Addr().Is4() {
		return routedConn{source: "192.168.1.2"}, nil
	}
	if source, _ := n.ipv6Address.Load().(string); source != "" {
		return routedConn{source: source}, nil
	}
	return nil, syscall.ENETUNREACH
}

func TestOnlyAnotherIPv6PrefixIsANewNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, events := &routedNetwork{}, make(chan string, 10)
		d := New(Config{Network: network, GetServers: func() []string { return nil }, Logger: slog.New(slog.DiscardHandler)})
		go d.watch(t.Context(), func(hasRoute bool) { events <- map[bool]string{true: "added", false: "removed"}[hasRoute] }, func(bool) { events <- "new network" })
		synctest.Wait()
		for _, address := range []string{"2001:db8:1::1", "", "2001:db8:1::2", "", "2001:db8:2::1"} {
			network.ipv6Address.Store(address)
			time.Sleep(2 * routePollInterval)
			synctest.Wait()
		}
		var actual []string
		for len(events) > 0 {
			actual = append(actual, <-events)
		}
		if expected := []string{"added", "removed", "added", "removed", "new network"}; !slices.Equal(actual, expected) {
			t.Errorf("the events are %q, expected %q", actual, expected)
		}
	})
}
