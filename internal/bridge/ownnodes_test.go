package bridge

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// newIdleNode returns a node that does not serve. Its exit gets every connection refused, and sends no packet.
func (c *testCluster) newIdleNode(settings Config) *node {
	n, err := newNode(settings, c.Nodes["bridge-1"].Member, telemetry.New(slog.New(slog.DiscardHandler)), exit.Config{}, c.openFileLimit)
	require.NoError(c.t, err)
	n.owner.exit = exit.New(exit.Config{
		IsTestNetwork: true, AllowedPrefixes: settings.AllowDestinations,
		Connect: func(context.Context, netip.AddrPort) (*net.TCPConn, error) { return nil, syscall.ECONNREFUSED },
	})
	n.resolve = func(context.Context, string) ([]netip.Addr, error) { return nil, nil }
	return n
}

func requireDialError(t *testing.T, n *node, expected error, destinations ...string) {
	t.Helper()
	for _, destination := range destinations {
		if _, err := n.owner.exit.Dial(t.Context(), 0, destination); !errors.Is(err, expected) {
			t.Errorf("%s: error is %v, expected %v", destination, err, expected)
		}
	}
}

func TestOwnPortsStayDeniedWhenInterfacesCannotBeListed(t *testing.T) {
	c, settings := newCluster(t, 1), DefaultConfig()
	settings.LinkListen, settings.MetricsListen = ":7000", ":9100"
	settings.AllowDestinations = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	n := c.newIdleNode(settings)
	watcher := newOwnNodesWatcher(n)
	failListing := func() ([]net.Addr, error) { return nil, syscall.EMFILE }
	watcher.listInterfaceAddresses = failListing
	if watcher.initializePolicy(t.Context()) == nil {
		t.Error("a node that does not know its addresses starts")
	}
	watcher.listInterfaceAddresses = func() ([]net.Addr, error) {
		return []net.Addr{&net.IPNet{IP: net.IPv4(198, 18, 7, 7), Mask: net.CIDRMask(24, 32)}}, nil
	}
	require.NoError(t, watcher.initializePolicy(t.Context()))
	watcher.listInterfaceAddresses = failListing
	if watcher.updateLocalAddresses() == nil {
		t.Error("the failure is not reported")
	}
	_, brokerPort, _ := net.SplitHostPort(c.Nodes["broker-1"].LinkAddress)
	requireDialError(t, n, exit.ErrDenied, "198.18.7.7:443", "198.18.7.7:9100", "127.0.0.2:9100", "127.0.0.2:7000", "198.18.8.8:"+brokerPort)
	requireDialError(t, n, exit.ErrRefused, "198.18.8.8:9100", "127.0.0.2:443")
}

func TestNodeAddressesAreDeniedAfterSlowOrFailedLookups(t *testing.T) {
	fulltier.Require(t)
	c := newCluster(t, 1)
	n := c.newIdleNode(DefaultConfig())
	var lookupCount atomic.Int32
	n.resolve = func(ctx context.Context, _ string) ([]netip.Addr, error) {
		if lookupCount.Add(1) <= 2 {
			return nil, errors.New("server failure")
		}
		if err := backoff.Sleep(ctx, 5*time.Second); err != nil { // The first name server is silent.
			return nil, err
		}
		return []netip.Addr{netip.MustParseAddr("198.18.9.9")}, nil
	}
	watcher := newOwnNodesWatcher(n)
	require.NoError(t, watcher.initializePolicy(t.Context()))
	go watcher.run(t.Context())
	require.WaitUntil(t, waitTimeout, "the bridge's address is denied", func() bool {
		_, err := n.owner.exit.Dial(t.Context(), 0, "198.18.9.9:9100")
		return errors.Is(err, exit.ErrDenied)
	})
}

func TestDenyFileIsAppliedWhateverItsMetadata(t *testing.T) {
	c, settings := newCluster(t, 1), DefaultConfig()
	settings.DenyListFile = filepath.Join(t.TempDir(), "deny.txt")
	n := c.newIdleNode(settings)
	watcher := &exitPolicyWatcher{node: n, local: settings}
	if watcher.reloadDenyList() == nil || watcher.reloadDenyList() != nil {
		t.Error("expected one error for a file that cannot be read")
	}
	for _, address := range []string{"198.18.0.1", "198.18.0.2"} {
		require.NoError(t, errors.Join(os.WriteFile(settings.DenyListFile, []byte(address), 0o600), os.Chtimes(settings.DenyListFile, time.Time{}, time.Unix(1e9, 0))))
		require.NoError(t, watcher.reloadDenyList())
		requireDialError(t, n, exit.ErrDenied, address+":80")
	}
}
