package transport

import (
	"crypto/ed25519"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestFreshLinkComesBeforeTheLastWorkingFrontThatItLacks(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, removed, added *testFront, _ bool) {
		rootKey, _, _ := ed25519.GenerateKey(nil)
		previous, fresh := network.directory, network.directory
		previous.Fronts, fresh.Fronts = previous.Fronts[:1], fresh.Fronts[1:]
		store := directory.NewStore(&directory.Link{RootKey: rootKey, Bootstrap: &previous}, nil, nil)
		transport := NewClient(store, network.getOptions(""))
		defer transport.Close()
		expectSuccessAfter(t, transport, 0)
		require.NoError(t, store.SetLink(&directory.Link{RootKey: rootKey, MinVersion: 1, Bootstrap: &fresh}))
		expectSuccessAfter(t, transport, 0)
		expectCount(t, "requests to the removed front", &removed.requestCount, 1)
		expectCount(t, "requests to the link's front", &added.requestCount, 1)

		added.isRefusing.Store(true)
		transport.ResetConnections()
		expectSuccessAfter(t, transport, 0)
	})
}

func TestKnownAddressIsDistrustedOnlyWhileNoFrontReplies(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		network.directory.Hosts = []directory.Host{
			{Name: "a.front.example", Addresses: []netip.Addr{first.address}}, {Name: "b.front.example", Addresses: []netip.Addr{second.address}},
		}
		transport := network.newTransport(NewClient, "")
		first.isRefusing.Store(true)
		expectSuccessAfter(t, transport, 0)
		second.isRefusing.Store(true)
		for _, expectsLookup := range []bool{false, true} {
			time.Sleep(time.Hour) // The second front closes the idle connection.
			if err := postNonce(t.Context(), transport); err == nil || (network.lookupCount.Load() > 0) != expectsLookup {
				t.Errorf("the error is %v after %d lookups, expected an error and a lookup: %t", err, network.lookupCount.Load(), expectsLookup)
			}
		}
	})
}

func TestFrontThatConnectsAndFailsEachRequestStopsNoLookupOfAnother(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, moved, failing *testFront, _ bool) {
		network.directory.Hosts = []directory.Host{
			{Name: "a.front.example", Addresses: []netip.Addr{moved.address}}, {Name: "b.front.example", Addresses: []netip.Addr{failing.address}},
		}
		transport := network.newTransport(NewClient, "")
		moved.isRefusing.Store(true)
		failing.setHandler(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(http.StatusServiceUnavailable)
		})
		for range 12 {
			if err := postNonce(t.Context(), transport); err == nil {
				t.Fatal("a front has replied")
			}
			time.Sleep(10 * time.Second)
		}
		if network.lookupCount.Load() == 0 {
			t.Errorf("no lookup in 2 minutes with %d dials of the failing front, expected one", failing.dialCount.Load())
		}
	})
}
